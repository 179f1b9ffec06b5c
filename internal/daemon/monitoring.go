package daemon

import (
	"log/slog"

	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
	"ringlet/internal/api/server"
	"ringlet/internal/protocol/node"
	"ringlet/internal/runtime/history"
)

// maxMonitoringConnectionCount limits the --metrics-listen server, which is unauthenticated.
const maxMonitoringConnectionCount = 64

func (d *Daemon) newMonitoringServer() *server.Server {
	server := server.New(d.logger, maxMonitoringConnectionCount)
	d.addMonitoringRoutes(server)
	return server
}

func (d *Daemon) addMonitoringRoutes(server *server.Server) {
	server.AddRoute(fasthttp.MethodGet, "/metrics", d.serveMetrics)
	server.AddRoute(fasthttp.MethodGet, "/healthz", newQueryHandler(d, func(*instance) api.Empty { return api.Empty{} }))
	server.AddRoute(fasthttp.MethodGet, "/readyz", newOperationHandler(d, (*instance).checkReadiness))
}

// checkReadiness does not depend on peers or on free space, so that a split or a
// full block never stalls a rolling upgrade.
func (i *instance) checkReadiness(api.Empty) (api.Empty, error) {
	status, err := queryLoop(i, i.buildStatus)
	switch {
	case err != nil:
	case status.StorageError != "":
		err = &api.Error{Code: api.StorageFailed, Message: status.StorageError}
	case status.State != string(node.Serving):
		err = &api.Error{Code: api.NotReady, Message: status.Explanation}
	}
	return api.Empty{}, err
}

func (d *Daemon) serveMetrics(request *fasthttp.RequestCtx) error {
	i := d.current.Load()
	overview, err := queryLoop(i, i.buildOverview)
	if err == nil {
		request.SetContentType("text/plain; version=0.0.4; charset=utf-8")
		d.metrics.WriteText(request, &overview)
	}
	return err
}

// startAllocationLog must precede the first request.
func (i *instance) startAllocationLog() {
	handler := i.config.HistoryHandler
	if handler == nil || !handler.Enabled(i.lifetime, slog.LevelInfo) {
		return
	}
	writer := &history.Writer{
		Handler: handler, Flush: i.config.FlushHistory, Allocator: i.node.Allocator, Loop: i.loop,
		CountDropped: i.metrics.DroppedHistoryLines.Add,
	}
	isWritten := writer.Start()
	i.goroutines.Go(func() {
		<-i.loop.Stopped()
		history.AwaitLogOutput(isWritten)
	})
}
