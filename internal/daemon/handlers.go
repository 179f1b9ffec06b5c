package daemon

import (
	"iter"

	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
	"ringlet/internal/api/server"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/view"
)

func (d *Daemon) newLocalServer() *server.Server {
	localServer := server.New(d.logger, api.MaxConnectionCount)
	localServer.AllowLargeBodies(api.PlanChangePath, api.ReclaimPath, api.RecoverPath)
	localServer.AllowLongQueries(api.RoutesPath, api.ProfilePath)
	localServer.AddAllocationRoutes(d)
	for path, handler := range map[string]server.Handler{
		api.StatusPath:        newQueryHandler(d, (*instance).buildStatus),
		api.OverviewPath:      newQueryHandler(d, (*instance).buildOverview),
		api.MembersPath:       d.serveMembers,
		api.CheckProgressPath: newQueryHandler(d, func(i *instance) api.CheckProgress { return i.commands.Auditor.GetProgress() }),
		api.PlanPath:          newQueryHandler(d, func(i *instance) api.Plan { return view.DescribePlan(i.node.Replica) }),
		api.RingPath:          d.serveRing,
		api.RoutesPath:        d.serveRoutes,
		api.ProfilePath:       server.ServeProfile,
	} {
		localServer.AddRoute(fasthttp.MethodGet, path, handler)
	}
	for path, handler := range map[string]server.Handler{
		api.InitPath:           newOperationHandler(d, (*instance).initCluster),
		api.ConfirmStatePath:   newOperationHandler(d, (*instance).confirmState),
		api.LeavePath:          newOperationHandler(d, (*instance).leaveCluster),
		api.DrainPath:          newOperationHandler(d, (*instance).drainHost),
		api.ReclaimPath:        newOperationHandler(d, (*instance).reclaimHosts),
		api.RecoverPath:        newOperationHandler(d, (*instance).takeRecoveryStep),
		api.RecoverPollPath:    newOperationHandler(d, (*instance).pollForRecovery),
		api.LookupPath:         newOperationHandler(d, (*instance).lookupAddress),
		api.HistoryPath:        newOperationHandler(d, (*instance).searchHistory),
		api.KeyStatusPath:      newOperationHandler(d, (*instance).surveyKeys),
		api.CheckPath:          newOperationHandler(d, (*instance).checkFleet),
		api.ConnectivityPath:   newOperationHandler(d, (*instance).checkConnectivity),
		api.UsagePath:          newOperationHandler(d, (*instance).measureUsage),
		api.ClearConflictsPath: newOperationHandler(d, (*instance).clearConflicts),
		api.ImportStatePath:    newOperationHandler(d, (*instance).setImportState),
		api.ImportScanPath:     newOperationHandler(d, (*instance).scanForImport),
		api.ImportFinishPath:   newOperationHandler(d, (*instance).finishImport),
		api.ClusterVersionPath: newOperationHandler(d, (*instance).serveClusterVersion),
		api.PlanChangePath:     newOperationHandler(d, (*instance).changePlan),
		api.PoolAddPath:        newOperationHandler(d, (*instance).addPool),
		api.PoolRemovePath:     newOperationHandler(d, (*instance).removePool),
		api.PoolUsagePath:      newOperationHandler(d, (*instance).measurePools),
		api.KeysReloadPath:     d.serveKeyReload,
	} {
		localServer.AddRoute(fasthttp.MethodPost, path, handler)
	}
	d.addMonitoringRoutes(localServer)
	d.addRuntimesRoutes(localServer)
	return localServer
}

// newQueryHandler replies with the result of read, which runs on the event loop.
func newQueryHandler[Reply any](d *Daemon, read func(*instance) Reply) server.Handler {
	return newOperationHandler(d, func(i *instance, _ api.Empty) (Reply, error) {
		return queryLoop(i, func() Reply { return read(i) })
	})
}

// newOperationHandler replies with the result of operation, which receives the
// current instance and the decoded body on the connection's goroutine.
func newOperationHandler[Body, Reply any](d *Daemon, operation func(*instance, Body) (Reply, error)) server.Handler {
	return func(request *fasthttp.RequestCtx) error {
		var body Body
		if err := server.ReadJSON(request, &body); err != nil {
			return err
		}
		if cancelable, isCancelable := any(&body).(api.Cancelable); isCancelable {
			cancelable.SetCaller(server.GetCaller(request))
		}
		reply, err := operation(d.current.Load(), body)
		if err != nil {
			return err
		}
		return server.WriteJSON(request, reply)
	}
}

func (d *Daemon) serveMembers(request *fasthttp.RequestCtx) error {
	i := d.current.Load()
	members, err := queryLoop(i, func() iter.Seq[api.Member] { return view.CaptureMembers(i.node) })
	if err == nil {
		server.StreamJSONList(request, "members", members)
	}
	return err
}

func (d *Daemon) serveRing(request *fasthttp.RequestCtx) error {
	i := d.current.Load()
	snapshot, err := queryLoop(i, func() *ring.Ring { return i.node.Replica.Ring().Clone() })
	if err == nil {
		server.StreamJSONList(request, "ranges", view.IterateRanges(i.node.Allocator.Plan(), snapshot))
	}
	return err
}

func (d *Daemon) serveRoutes(request *fasthttp.RequestCtx) error {
	query := request.QueryArgs()
	routes, err := d.current.Load().getRoutes(query.GetBool("all"), string(query.Peek("after")), request.Done())
	if err != nil {
		return err
	}
	return server.WriteJSON(request, routes)
}

func (d *Daemon) serveKeyReload(request *fasthttp.RequestCtx) error {
	keys, err := d.ReloadKeys()
	if err != nil {
		return err
	}
	return server.WriteJSON(request, api.KeyList{Fingerprints: keys.ListFingerprints()})
}
