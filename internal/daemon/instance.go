package daemon

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/daemon/metrics"
	"ringlet/internal/platform/advertise"
	"ringlet/internal/platform/clusterkey"
	"ringlet/internal/platform/eventloop"
	"ringlet/internal/platform/machineload"
	"ringlet/internal/platform/transport"
	"ringlet/internal/protocol/command"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/request"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/runtime/fencing"
	"ringlet/internal/runtime/history"
	"ringlet/internal/runtime/importer"
	"ringlet/internal/runtime/isolation"
	"ringlet/internal/runtime/rejections"
	"ringlet/internal/runtime/routes"
	"ringlet/internal/runtime/savedstate"
	"ringlet/internal/runtime/scan"
	"ringlet/internal/runtime/servicecidrs"
)

// repeatedLogInterval is the minimum time between logs of one recurring failure.
const repeatedLogInterval = 10 * time.Second

// instance is one node with its event loop, store and transport. The daemon
// replaces it as a whole when its state proves stale, so a request must use one
// instance throughout.
type instance struct {
	config      *Config
	logger      *slog.Logger
	metrics     *metrics.Requests
	loop        *eventloop.Loop
	environment *env.Environment
	store       *savedstate.State
	transport   *transport.Transport
	keys        atomic.Pointer[clusterkey.Keyring]
	advertised  advertise.Selector
	node        *node.Node
	requests    *request.Service
	commands    *command.Runner
	routeWatch  routeWatch
	runtimes    runtimes
	fenceHook   *fencing.Runner
	history     *history.Service

	routeInstaller routes.Reconciler

	importHost   *importer.Host
	rejections   rejections.List
	rejectionLog rate.Sometimes

	// verified is closed when the node is past node.Verifying, left when the host
	// has left the cluster, and stale after staleness is set.
	verified, left, stale chan struct{}
	staleness             savedstate.Staleness
	startLastAlive        sync.Once
	// allocationUpdates tells recordLastAlive whether the host may allocate.
	allocationUpdates chan bool

	// siteConflict is closed by node.Config.HandleSiteConflict.
	siteConflict chan struct{}
	// moved is closed, after nextSeedRoute is set, when the host's address has changed.
	moved         chan struct{}
	nextSeedRoute advertise.SeedRoute

	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

func startInstance(config *Config, logger *slog.Logger, requestMetrics *metrics.Requests, keys clusterkey.Keyring, route advertise.SeedRoute) (*instance, error) {
	store, err := savedstate.Open(config.Storage, logger)
	if err != nil {
		return nil, err
	}
	i := &instance{
		config: config, logger: logger, metrics: requestMetrics, loop: eventloop.Start(), store: store,
		rejectionLog: rate.Sometimes{Interval: repeatedLogInterval},
		verified:     make(chan struct{}), left: make(chan struct{}), stale: make(chan struct{}),
		moved: make(chan struct{}), siteConflict: make(chan struct{}), allocationUpdates: make(chan bool, maxPhaseChangeCount),
		advertised: advertise.Selector{
			Configured: config.Advertise, Seeds: config.Seeds, DataDirectory: config.Storage.DataDirectory, Route: route,
		},
	}
	i.keys.Store(&keys)
	i.lifetime, i.cancel = context.WithCancel(context.Background())
	i.environment = newEnvironment(i.loop, store, logger)
	if err := i.startComponents(keys); err != nil {
		return nil, errors.Join(err, i.shutDown(""))
	}
	return i, nil
}

func newEnvironment(loop env.Loop, log env.Appender, logger *slog.Logger) *env.Environment {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	return &env.Environment{Loop: loop, Random: rand.New(rand.NewChaCha8(seed)), Log: env.NewLog(log), Logger: logger, Counters: env.Counters{}}
}

func (i *instance) startComponents(keys clusterkey.Keyring) (err error) {
	progress := i.store.LoadProgress()
	i.transport, err = transport.Listen(transport.Config{
		ListenAddress: i.config.Listen, Keys: keys, Loop: i.loop, SyncLog: i.store.SyncPromise, ReportRejection: i.recordRejection,
		FormatDialerLabel: func() string { return i.node.Overlay.FormatDialerLabel() },
	})
	if err != nil {
		return err
	}
	if err := i.advertised.SelectEndpoint(i.lifetime, i.transport.Address()); err != nil {
		return err
	}
	i.goroutines.Go(func() {
		i.nextSeedRoute = i.advertised.AwaitMove(i.lifetime, i.logger)
		if i.nextSeedRoute.Source != nil {
			close(i.moved)
		}
	})
	started := make(chan error)
	i.loop.Post(func() { started <- i.startNode(progress) })
	if err := <-started; err != nil {
		return err
	}
	i.startStorageTasks()
	i.goroutines.Go(i.installRoutes)
	i.goroutines.Go(i.watchCompanions)
	return i.startRuntimes()
}

func (i *instance) startNode(progress verification.Progress) error {
	scanMode, err := scan.ParseMode(i.config.Runtimes.Scan)
	if err != nil {
		return err
	}
	i.runtimes.scanMode = scanMode
	i.node = node.New(node.Config{
		Scanner: i.startScan, ReadNetwork: i.newNetworkReader(), Boot: i.config.getBoot(),
		Name: i.config.Name, Site: i.config.Site, KeepsStoredSite: i.config.KeepsStoredSite, Endpoint: i.advertised.Endpoint, MachineID: i.config.MachineID,
		Seeds: i.config.Seeds, Block: i.config.Block, ReuseDelay: i.config.ReuseDelay,
		ClusterID: i.config.ClusterID, InitListenDuration: i.config.InitListenDuration,
		SaveProgress: i.saveProgress, SyncLog: i.syncLog, SyncOutput: i.syncOutput, IsMachineBusy: machineload.IsBusy, UrgentLoop: i.loop.WithUrgentTimers(),
		Interfaces: isolation.NewInterfaces(i.loop.Post, func(offset block.Offset) error { return i.runtimes.cleanup.RemoveMappings(offset) }),
		HandleStale: func(reason string) {
			i.staleness = savedstate.CaptureStaleness(i.node, reason)
			close(i.stale)
		},
		HandleSiteConflict: func() { close(i.siteConflict) },
	}, i.environment, i.transport)
	if err := i.transport.ListenForDatagrams(i.node.Overlay, i.config.VXLANPort); err != nil {
		i.logger.Info("continuing without datagrams, so a request for another host's address needs a connection", "reason", err)
	}
	i.node.Allocator.Quarantine.SetHostNamespace(scan.IdentifyHostNamespace())
	i.node.Verifier.SetAliasCheck(i.advertised.IsAlias)
	i.node.Verifier.SetClocks(readClocks)
	i.node.Founder.SetToken(foundingToken{i})
	i.requests = i.newRequestService()
	i.importHost = i.newImportHost(i.config.Storage.DataDirectory)
	if err := i.store.Replay(i.node.Restore); err != nil {
		return err
	}
	i.markEarlierBoot(progress)
	i.fenceHook = fencing.NewRunner(i.lifetime, i.config.FenceHook, i.environment, i.node, i.runInBackground)
	i.commands = command.NewRunner(i.environment, i.node, command.Driver{
		ReadInterfaces: readHostInterfaces, GetState: i.getDriverState, RunInBackground: i.runInBackground,
		ReadServiceCIDRs: func() ([]netip.Prefix, error) {
			return servicecidrs.ReadFromAgent(i.lifetime, i.config.Storage.RuntimeDirectory)
		},
	})
	i.watchRoutes()
	i.openCleanupQueue()
	i.startScanner()
	i.startAllocationLog()
	history.LogRingChanges(i.lifetime, i.node.Replica, i.logger)
	if err = i.node.Start(i.store.VerifyRestore(progress, i.node.CountMembers() > 1)); err == nil {
		err = i.store.LoadInheritance(i.node)
	}
	if err != nil {
		return err
	}
	for _, notice := range servicecidrs.DescribeOverlaps(i.node.Replica, i.config.ServiceCIDRs) {
		i.logger.Error(notice)
	}
	historyStore := history.NewStore(i.config.Storage.DataDirectory, i.config.History)
	i.history = history.StartService(i.environment, i.node, historyStore, i.runInBackground)
	i.importHost.LoadState()
	i.resumeLeave()
	return nil
}

// connectToPeers follows the start of the local servers. On a saturated machine, handshakes
// and pulls would otherwise take the processor at each of the start's system calls.
func (i *instance) connectToPeers() { i.transport.Start(i.node.Overlay, i.node.Overlay.LinkSite) }

// shutDown releases all resources, and archives the state if archiveReason is
// not empty. Further calls do nothing.
func (i *instance) shutDown(archiveReason string) error {
	if i.lifetime.Err() != nil {
		return nil
	}
	i.cancel()
	i.stopRuntimes()
	i.loop.Stop()
	if i.transport != nil {
		i.transport.Shutdown()
	}
	i.goroutines.Wait()
	if i.history != nil {
		i.history.Close()
	}
	if archiveReason != "" {
		return i.store.ArchiveState(archiveReason)
	}
	return i.store.Close()
}

// recordRejection ignores handshakes that merely timed out or were cancelled.
func (i *instance) recordRejection(remote net.Addr, cause error) {
	if errors.Is(cause, clusterkey.ErrUnknownKey) {
		i.rejections.Add(remote, cause)
		i.rejectionLog.Do(func() { i.logger.Warn("refused a peer", "address", remote.String(), "error", cause) })
		i.loop.Post(func() { i.node.Overlay.RecordUnknownKey(remote.String(), transport.GetDialerLabel(cause)) })
	}
}
