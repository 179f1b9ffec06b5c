package daemon

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
	"ringlet/internal/api/server"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/platform/netns"
	"ringlet/internal/protocol/request"
	"ringlet/internal/runtime/cni/spool"
	"ringlet/internal/runtime/gc"
	"ringlet/internal/runtime/release"
)

// RuntimesConfig configures the integration with container runtimes.
type RuntimesConfig struct {
	Docker DockerConfig
	GC     GCConfig
}

// runtimes is the state of the runtime integration of one instance.
type runtimes struct {
	releaser   *release.Releaser
	gcStore    *gc.LocalStore
	stopDocker func()
}

// startRuntimes runs after the state is restored and before the instance serves requests.
func (i *instance) startRuntimes() (err error) {
	host := runtimeHost{i}
	i.runtimes.gcStore = gc.NewLocalStore(host, i.logger)
	i.runtimes.releaser = release.Open(host, i.config.Storage.RuntimeDirectory, i.config.Storage.DataDirectory, i.logger)
	// A failing disk must not prevent the start: entries stay pending and are retried.
	if err := i.runtimes.releaser.ApplyPending(); err != nil {
		i.logger.Error("cannot apply the releases made while the daemon was down", "error", err)
	}
	i.goroutines.Go(func() { i.runtimes.releaser.Run(i.lifetime) })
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
}

func (d *Daemon) addRuntimesRoutes(server *server.Server) {
	server.AddRoute(fasthttp.MethodPost, spool.NotificationPath, newOperationHandler(d, (*instance).applyPendingReleases))
	server.AddRoute(fasthttp.MethodPost, spool.InspectionPath, newOperationHandler(d, inspectNamespace))
	server.AddRoute(fasthttp.MethodGet, gc.CandidatesPath, newOperationHandler(d, (*instance).listGCCandidates))
	server.AddRoute(fasthttp.MethodPost, gc.ReleasesPath, newOperationHandler(d, (*instance).releaseGCCandidates))
	server.AllowLargeBodies(gc.ReleasesPath)
}

func (i *instance) applyPendingReleases(api.Empty) (api.Empty, error) {
	return api.Empty{}, i.runtimes.releaser.ApplyPending()
}

type inspection struct {
	CanInspect bool `json:"can_inspect"`
}

func inspectNamespace(_ *instance, namespace netns.Reference) (inspection, error) {
	_, err := namespace.ListAddresses()
	return inspection{CanInspect: err == nil}, nil
}

// runtimeHost adapts an instance to release.Host and docker.Host.
type runtimeHost struct{ *instance }

func (h runtimeHost) Allocator() *allocator.Allocator { return h.node.Allocator }

func (h runtimeHost) Block() block.Block { return h.config.Block }

func (h runtimeHost) Now() time.Duration { return h.loop.Now() }

func (h runtimeHost) RecordRelease(id string) {
	h.abandoned.removeAllocation(id)
	h.metrics.recordRelease(nil)
}

// Sync fails on a stale instance, so that its successor applies the spool again.
func (h runtimeHost) Sync(sequence uint64) error {
	return convertRequestError(h.requests.Commit(func(*allocator.Allocator) (uint64, error) { return sequence, nil }))
}

func (h runtimeHost) AllocateAddress(id string, requested netip.Addr, caller request.Caller) (netip.Addr, error) {
	var body api.AllocationRequest
	if requested.IsValid() {
		body.Address = &requested
	}
	allocation, err := h.allocateAddress(id, body, caller)
	return allocation.Address, err
}
