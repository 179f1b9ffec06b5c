package kubernetes

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net"
	"os"

	"ringlet/internal/api"
	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

// serveServiceCIDRs lets the daemon read the current ranges before a plan change, until stop is called.
// The caller holds the daemon's lock.
func (a *agent) serveServiceCIDRs(ctx context.Context) (stop func()) {
	path := api.GetServiceCIDRSocketPath(a.options.runtimeDirectory)
	_ = os.Remove(path) // Listen reports a socket that remains.
	listener, err := net.Listen("unix", path)
	if err != nil {
		a.LogWarning(err)
		return func() {}
	}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go replyWithServiceCIDRs(ctx, a.server, connection)
		}
	}()
	return func() { _ = listener.Close() }
}

// replyWithServiceCIDRs retries, because all nodes send this request at once, and the API server may throttle them.
func replyWithServiceCIDRs(ctx context.Context, server *kubeapi.Client, connection net.Conn) {
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, api.ServiceCIDRTimeout)
	defer cancel()
	cidrs, err := server.ListServiceCIDRs(ctx)
	for err != nil && supervisor.SleepFor(ctx, server.GetRetryDelay()+rand.N(2*kubeapi.MinInterval)) {
		cidrs, err = server.ListServiceCIDRs(ctx)
	}
	reply := api.ServiceCIDRReply{CIDRs: cidrs}
	if err != nil {
		reply.Error = err.Error()
	}
	_ = json.NewEncoder(connection).Encode(reply) // The daemon reports a missing reply.
}
