package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"syscall"
	"time"

	"ringlet/internal/api"
)

// readServiceCIDRs returns no prefix unless a Kubernetes agent listens in the runtime directory.
func (i *instance) readServiceCIDRs() ([]netip.Prefix, error) {
	connection, err := net.Dial("unix", api.GetServiceCIDRSocketPath(i.config.Storage.RuntimeDirectory))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer connection.Close()
	defer context.AfterFunc(i.lifetime, func() { _ = connection.Close() })()
	var reply api.ServiceCIDRReply
	if err := errors.Join(connection.SetDeadline(time.Now().Add(api.ServiceCIDRTimeout+time.Second)), json.NewDecoder(connection).Decode(&reply)); err != nil {
		return nil, err
	}
	if reply.Error != "" {
		return nil, errors.New(reply.Error)
	}
	prefixes := make([]netip.Prefix, len(reply.CIDRs))
	for index, cidr := range reply.CIDRs {
		if prefixes[index], err = netip.ParsePrefix(cidr); err != nil {
			return nil, err
		}
	}
	return prefixes, nil
}
