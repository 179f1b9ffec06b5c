package simulator

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/overlap"
	"ringlet/internal/protocol/audit"
	"ringlet/internal/protocol/command"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/request"
	"ringlet/internal/testing/simulator/clock"
	"ringlet/internal/testing/simulator/disk"
	"ringlet/internal/testing/simulator/network"
)

type hostState uint8

const (
	stopped hostState = iota
	running
	// abandoned means that the data directory is gone but its containers still run.
	abandoned
	destroyed
)

// Host is one data directory on one machine, with its daemon and its containers.
// Faults must be injected between events: from the script, from
// Cluster.AfterFunc or from Cluster.AfterHostEvent.
type Host struct {
	// MayDiscardIntactDisk exempts the host from the check that only a restored disk is found stale.
	MayDiscardIntactDisk bool
	// MayRepeatVersions exempts the host's records from the agreement check, for an old disk that no peer can detect.
	MayRepeatVersions bool
	// Config and ClockRate apply from the next start. Nil Config.Seeds selects Cluster.Seeds.
	Config    node.Config
	ClockRate float64
	// Node and Commands belong to the newest process. They are nil before the first start.
	Node     *node.Node
	Commands *command.Runner
	Machine  *network.Machine
	Disk     *disk.Disk
	Kernel   Kernel
	// HasImported means that `ringlet import` has succeeded.
	HasImported bool
	// LacksToken means that the host has no founding token. A new host has one.
	LacksToken bool
	// Refusals lists the dialers that a script says have failed to authenticate.
	Refusals []audit.Refusal
	// Counters accumulates over all processes.
	Counters env.Counters
	// Successor is the host that replaced this one on its machine, if any.
	Successor *Host

	cluster    *Cluster
	state      hostState
	loop       *clock.Loop
	transport  *network.Transport
	requests   *request.Path
	log        *env.Log
	pauseCount int
	boot       bootState
	files      stateFiles
	// isRolledBack is true from a rollback of the disk until the host serves.
	isRolledBack bool
	isExcluded   bool
	destroyedAt  time.Duration
	// inherited holds the allocations of the stale predecessor until the log has them.
	inherited []node.InheritedAllocation
	// passed holds the allocations that the Successor has inherited.
	passed        []node.InheritedAllocation
	passedOffsets block.Set

	// containers holds the acknowledged allocations that no release has been requested for.
	containers map[string]block.Offset
	// lastHolders maps an offset to the last container that got it.
	lastHolders map[block.Offset]string
	// released holds the IDs whose last request was an acknowledged release.
	released map[string]bool
	// lastRequests maps an ID to the number of its newest unfinished request.
	lastRequests map[string]int
	requestCount int

	adopted, held       *block.Set
	checkedReplicaHash  uint64
	checkedAppendCount  uint64
	pendingObservations []observation
	capturedState       *replicaState
}

func (c *Cluster) addHostOnMachine(machine *network.Machine, config node.Config) *Host {
	h := &Host{
		Config: config, ClockRate: 1, Machine: machine, Counters: make(env.Counters), cluster: c,
		Disk:       &disk.Disk{SyncLatency: c.Options.SyncLatency},
		Kernel:     Kernel{FlowDeletionTime: c.Options.FlowDeletionTime},
		containers: make(map[string]block.Offset), released: make(map[string]bool), lastRequests: make(map[string]int),
		lastHolders: make(map[block.Offset]string), adopted: new(block.Set), held: new(block.Set),
	}
	c.Hosts = append(c.Hosts, h)
	c.AfterFunc(0, h.Start)
	return h
}

// String returns the host's name.
func (h *Host) String() string { return h.Config.Name }

// ID returns the identity of the newest process, which is zero until it is admitted.
func (h *Host) ID() hostid.ID {
	if h.Node == nil {
		return hostid.ID{}
	}
	return h.Node.Membership.Self()
}

// IsRunning reports whether a daemon process exists, paused or not.
func (h *Host) IsRunning() bool { return h.state == running }

// IsPaused reports whether the daemon is paused.
func (h *Host) IsPaused() bool { return h.IsRunning() && h.loop.IsPaused() }

// IsServing reports whether the daemon runs and has joined.
func (h *Host) IsServing() bool { return h.IsRunning() && h.Node.State() == node.Serving }

// IsAlive reports whether the daemon runs or can start again.
func (h *Host) IsAlive() bool { return h.state == running || h.state == stopped }

// IsDestroyed reports whether the identity and its containers are gone for good.
func (h *Host) IsDestroyed() bool { return h.state == destroyed }

// Start powers the machine and starts the daemon, if the host is alive and stopped.
func (h *Host) Start() {
	if h.state != stopped {
		return
	}
	c := h.cluster
	if err := h.openState(); err != nil {
		h.Tracef("start refused: %v", err)
		return
	}
	h.Tracef("start")
	h.state = running
	h.loop = clock.NewLoop(&c.Scheduler, h.ClockRate, h.finishEvent)
	c.Network.SetPower(h.Machine, true)
	h.transport = c.Network.Listen(h.Machine, h.loop, h.Disk)
	h.log = env.NewLog(h.Disk)
	environment := &env.Environment{
		Loop:     h.loop,
		Random:   rand.New(rand.NewPCG(c.Random.Uint64(), c.Random.Uint64())),
		Log:      h.log,
		Logger:   h.newLogger(),
		Counters: h.Counters,
	}
	h.Node = node.New(h.completeConfig(), environment, h.transport)
	h.Node.Verifier.SetClocks(h.readClocks)
	h.Node.Founder.SetToken(foundingToken{h})
	h.Commands = command.NewRunner(environment, h.Node, command.Driver{ReadInterfaces: h.readInterfaces, GetState: h.getDriverState, RunInBackground: h.runInBackground})
	h.requests = request.NewPath(h.Node, requestDriver{h.loop, h.Disk})
	h.transport.Handler = h.Node.Overlay
	h.Node.Replica.Subscribe(h.observeChange)
	if c.Options.HasFenceHook {
		h.Node.Membership.SetFenceHook(h.runFenceHook)
	}
	err := h.Disk.Open(disk.Process{Loop: h.loop, Snapshot: h.Node.EmitSnapshot}, h.Node.Restore)
	if err == nil {
		err = h.Node.Start(h.loadProgress())
	}
	if err != nil {
		c.ReportViolation(Durability, "%s cannot start from its disk: %v", h, err)
	}
	if h.inherited != nil {
		h.Node.InheritAllocations(h.inherited, func() { h.inherited = nil })
	}
	if id := h.Node.Peer().Node; c.byNode[id] == nil {
		// A clone does not displace its original.
		c.byNode[id] = h
	}
	h.checkAllocator()
	h.checkContainers()
	h.checkReleases()
}

func (h *Host) completeConfig() node.Config {
	config := h.Config
	config.Scanner, config.Interfaces = h.scanKernel, interfaces{h}
	config.ReadNetwork = func(func(netip.Prefix) bool) overlap.Network { return h.Kernel.Network }
	if config.Seeds == nil {
		config.Seeds = h.cluster.Seeds
	}
	if !h.cluster.Options.IsLarge {
		config.WrapNetwork = h.wrapNetwork
	}
	config.SaveProgress, config.SyncLog = h.saveProgress, h.Disk.Sync
	config.HandleStale = func(reason string) {
		h.Tracef("stale: %s", reason)
		h.Counters.Increment("simulator.stale_state_detected")
		if !h.wasEverRolledBack() && !h.MayDiscardIntactDisk {
			h.cluster.ReportViolation(Durability, "%s discards an intact disk as stale: %s", h, reason)
		}
		inheritance := h.Node.BuildInheritance()
		h.requests.OmitRefused(&inheritance)
		h.cluster.AfterFunc(0, func() { h.replaceStaleState(inheritance) })
	}
	return config
}

func (h *Host) finishEvent() {
	h.Node.Membership.GetHealth().SetStorageFailed(h.Disk.Err() != nil)
	if h.isRolledBack || h.countAllocatorEntries() != h.checkedAppendCount {
		h.checkAllocator()
	}
	h.commitObservations()
	h.checkReplica()
	h.Disk.CompactIfLarge()
	if h.cluster.AfterHostEvent != nil {
		h.cluster.AfterHostEvent(h)
	}
}
