package savedstate

import (
	"errors"

	"ringlet/internal/api"
	"ringlet/internal/platform/storage"
)

// ErrClosed answers a request that has reached a state after its shutdown.
var ErrClosed = &api.Error{
	Code: api.NotReady, Message: "the daemon is stopping, or rejoining under a new identity; retry shortly",
}

// ConvertError gives an error of package storage its API code and the operator's next step.
func ConvertError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, storage.ErrClosed):
		return ErrClosed
	case errors.Is(err, storage.ErrStalled):
		return api.NewError(api.StorageFailed, "%v; check the disk and the host's load, then retry: the daemon recovers without a restart", err)
	default:
		return api.NewError(api.StorageFailed, "%v; free space on the disk or repair it, then retry: the daemon recovers without a restart", err)
	}
}
