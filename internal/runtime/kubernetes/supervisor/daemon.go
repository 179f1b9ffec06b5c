package supervisor

import (
	"context"
	"fmt"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/platform/unixsocket"
)

const (
	// CheckInterval separates the checks of a daemon that is ready, and limits each.
	CheckInterval = 2 * time.Second
	// LivenessTimeout is how long a daemon may not answer before it is restarted.
	LivenessTimeout = time.Minute
)

// Daemon is one process of `ringlet daemon`.
type Daemon struct {
	*Process
	SocketPath string
	// AnswerTime is that of the last answer, or else StartTime.
	StartTime, AnswerTime time.Time
	// hasOwnSocket means that Process has been seen listening at SocketPath.
	hasOwnSocket bool
}

// GetStatus asks whichever daemon runs on the node. After an error the status is zero.
func GetStatus(ctx context.Context, daemonClient *client.Client) (api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, CheckInterval)
	defer cancel()
	return client.Get[api.Status](ctx, daemonClient, api.StatusPath)
}

// GetOwnStatus is GetStatus, but fails while another process than d listens at SocketPath.
func (d *Daemon) GetOwnStatus(ctx context.Context, daemonClient *client.Client) (api.Status, error) {
	if !d.hasOwnSocket {
		pid, err := unixsocket.ReadListenerPID(d.SocketPath)
		if err == nil && pid != d.Pid {
			err = fmt.Errorf("process %d listens on the API socket, but the daemon is process %d", pid, d.Pid)
		}
		if err != nil {
			return api.Status{}, err
		}
		d.hasOwnSocket = true
	}
	status, err := GetStatus(ctx, daemonClient)
	if err == nil {
		d.AnswerTime = time.Now()
	}
	return status, err
}

// IsServing reports whether a daemon with status can allocate.
func IsServing(status api.Status) bool { return status.State == "serving" && status.StorageError == "" }
