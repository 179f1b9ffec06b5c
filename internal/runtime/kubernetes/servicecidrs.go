package kubernetes

import (
	"context"
	"encoding/json"
	"net"
	"os"

	"ringlet/internal/api"
)

// serveServiceCIDRs lets the daemon read the current ranges before a plan change, until stop is called.
// The caller holds the daemon's lock.
func (a *agent) serveServiceCIDRs(ctx context.Context) (stop func()) {
	path := api.GetServiceCIDRSocketPath(a.options.runtimeDirectory)
	_ = os.Remove(path) // Listen reports a socket that remains.
	listener, err := net.Listen("unix", path)
	if err != nil {
		a.logWarning(err)
		return func() {}
	}
	server := *a.server // Its retryTime is not safe for concurrent use.
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			var reply api.ServiceCIDRReply
			if reply.CIDRs, err = server.listServiceCIDRs(ctx); err != nil {
				reply.Error = err.Error()
			}
			_ = json.NewEncoder(connection).Encode(reply) // The daemon reports a missing reply.
			_ = connection.Close()
		}
	}()
	return func() { _ = listener.Close() }
}
