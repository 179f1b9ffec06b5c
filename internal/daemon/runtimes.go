package daemon

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
	"ringlet/internal/api/server"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/container"
	"ringlet/internal/platform/netns"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/request"
	"ringlet/internal/protocol/view"
	"ringlet/internal/runtime/cleanup"
	"ringlet/internal/runtime/cni"
	"ringlet/internal/runtime/cni/spool"
	"ringlet/internal/runtime/docker"
	"ringlet/internal/runtime/gc"
	"ringlet/internal/runtime/release"
	"ringlet/internal/runtime/scan"
)

// RuntimesConfig configures the integration with container runtimes.
type RuntimesConfig struct {
	// Scan is "all", "peers" or "off". Empty means "off", for tests.
	Scan   string
	Docker DockerConfig
	GC     GCConfig
}

// runtimes is the state of the runtime integration of one instance.
type runtimes struct {
	releaser   *release.Releaser
	gcStore    *gc.LocalStore
	stopDocker func()
	// collector is nil until startRuntimes, while peers can already ask for a report.
	collector  atomic.Pointer[gc.Collector]
	dockerHost *docker.LocalHost
	// shortageEnd is the loop time until which api.Overview.HasRecentShortage is true.
	shortageEnd atomic.Int64
	cleanup     *cleanup.Queue
	scanMode    scan.Mode
	scanner     *scan.Scanner
}

// startRuntimes runs after the state is restored and before the instance serves requests.
func (i *instance) startRuntimes() (err error) {
	i.runtimes.gcStore = gc.NewLocalStore(i.requests, i.config.getBoot(), i.logger)
	i.runtimes.releaser = release.Open(i.requests, i.config.Storage.RuntimeDirectory, i.config.Storage.DataDirectory, i.config.getBoot(), i.logger)
	// A failing disk must not prevent the start: entries stay pending and are retried.
	if err := i.runtimes.releaser.ApplyPending(); err != nil {
		i.logger.Error("cannot apply the releases made while the daemon was down", "error", err)
	}
	i.goroutines.Go(func() { i.runtimes.releaser.Run(i.lifetime) })
	i.startKernelUpkeep()
	if err := i.startGC(); err != nil {
		return err
	}
	if err := i.startDockerDriver(); err != nil {
		return fmt.Errorf("--docker: %w", err)
	}
	return nil
}

// stopRuntimes runs once, even if startRuntimes failed or never ran.
func (i *instance) stopRuntimes() {
	if i.runtimes.stopDocker != nil {
		i.runtimes.stopDocker()
	}
	if i.runtimes.releaser == nil {
		return
	}
	if err := i.runtimes.cleanup.DeleteAllFlows(); err != nil {
		i.logger.Warn("cannot delete the conntrack entries of released addresses", "error", err)
	}
}

func (d *Daemon) addRuntimesRoutes(server *server.Server) {
	server.AddRoute(fasthttp.MethodPost, spool.NotificationPath, d.serveAttachmentRelease)
	server.AddRoute(fasthttp.MethodPost, spool.InspectionPath, newOperationHandler(d, inspectNamespace))
	server.AddRoute(fasthttp.MethodPost, spool.SpaceSearchPath, newOperationHandler(d, (*instance).searchForSpace))
	server.AddRoute(fasthttp.MethodGet, cni.ListenersPath, newOperationHandler(d, (*instance).listListeners))
	server.AddRoute(fasthttp.MethodPost, cni.PairDeletionPath, newOperationHandler(d, deletePair))
	server.AddRoute(fasthttp.MethodPost, cni.FlowDeletionPath, newOperationHandler(d, (*instance).queueFlowDeletion))
	server.AddRoute(fasthttp.MethodGet, gc.CandidatesPath, newOperationHandler(d, (*instance).listGCCandidates))
	server.AddRoute(fasthttp.MethodPost, gc.ReleasesPath, newOperationHandler(d, (*instance).releaseGCCandidates))
	server.AddRoute(fasthttp.MethodPost, gc.CollectionPath, newOperationHandler(d, (*instance).collectGarbage))
	server.AllowLargeBodies(gc.ReleasesPath)
}

// serveAttachmentRelease applies the spool, or else the DEL in the body, which the plugin could not spool.
func (d *Daemon) serveAttachmentRelease(exchange *fasthttp.RequestCtx) error {
	var body struct {
		ID        string        `json:"id"`
		Namespace api.Namespace `json:"netns"`
	}
	err := server.ReadJSON(exchange, &body)
	if err != nil {
		return err
	}
	if i := d.current.Load(); body.ID == "" {
		err = i.runtimes.releaser.ApplyPending()
	} else {
		err = i.requests.ReleaseAttachments([]request.Attachment{{ID: body.ID, Namespace: allocator.Namespace(body.Namespace), Caller: server.GetCaller(exchange)}})
	}
	if err != nil {
		return view.ConvertRequestError(err)
	}
	return server.WriteJSON(exchange, api.Empty{})
}

type listenerList struct {
	Listeners []string `json:"listeners"`
}

// listListeners reports a listener whose host is not an IP address as one on all addresses.
func (i *instance) listListeners(api.Empty) (list listenerList, _ error) {
	for _, listener := range []string{fmt.Sprint(i.transport.Address()), i.config.MetricsListen} {
		if host, port, err := net.SplitHostPort(listener); err == nil {
			if _, err := netip.ParseAddr(host); err != nil {
				host = "::"
			}
			list.Listeners = append(list.Listeners, net.JoinHostPort(host, port))
		}
	}
	return list, nil
}

type inspection struct {
	CanInspect bool `json:"can_inspect"`
}

func inspectNamespace(i *instance, namespace netns.Reference) (inspection, error) {
	return inspection{CanInspect: i.scansAllNamespaces() && namespace.CanInspect()}, nil
}

// allocateWithReplacement frees the static address of a container that is gone, if a
// new container asks for it.
func (i *instance) allocateWithReplacement(allocation request.Allocation) (request.Result, error) {
	isContainer := allocation.Namespace.IsKnown() || allocation.Kind == container.KindDocker
	if collector := i.runtimes.collector.Load(); allocation.IsClaim && isContainer && collector != nil {
		allocation.Replacer = replacer{i, collector, allocation.Attributes}
	}
	if allocation.Kind == container.KindCNI {
		allocation.Uptime = spool.ReadUptime()
	}
	deadline := time.Now().Add(cleanup.FlowDeletionTimeout)
	result, err := i.requests.Allocate(allocation)
	if err == nil {
		waitStart := time.Now()
		i.runtimes.cleanup.AwaitFlowDeletion(result.Allocation, deadline)
		result.Delays.AddGateWait(time.Since(waitStart))
	}
	i.history.Diagnoser.RecordStart(&allocation, result.Delays, view.ConvertRequestError(err))
	return result, err
}

// replacer implements request.Replacer for one claimant.
type replacer struct {
	instance  *instance
	collector *gc.Collector
	claimant  allocator.Attributes
}

func (r replacer) IsGone(holder allocator.Allocation, scan gate.Scan, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(r.instance.lifetime, timeout)
	defer cancel()
	return r.collector.IsReplaceable(ctx, holder, scan, r.claimant)
}

func (r replacer) RecordRelease(holder allocator.Allocation) {
	r.instance.runtimes.gcStore.LogRelease(holder.ID, r.instance.requests.Plan().ToAddress(holder.Offset))
	requestDriver{r.instance}.RecordRelease(holder.ID, nil)
}
