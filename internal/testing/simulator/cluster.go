// Package simulator runs the shipped node.Node on a virtual clock, network and
// disk, and checks the safety invariants after every event. One seed reproduces
// one run. A Cluster and its hosts belong to one goroutine.
//
//	cluster := simulator.NewForTest(t, simulator.Options{CIDR: "10.32.0.0/24"})
//	a, b := cluster.AddHosts("a", 3), cluster.AddHosts("b", 3)
//	cluster.Bootstrap()
//	cluster.Partition(a, b)
//	call := a[0].Allocate("web-1").Wait()
//	cluster.Heal()
//	cluster.RequireConvergence(30 * time.Second)
package simulator

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/node"
	"ringlet/internal/testing/simulator/clock"
	"ringlet/internal/testing/simulator/network"
)

// Options configures a Cluster. Zero values select the defaults.
type Options struct {
	Seed uint64
	// CIDR is the address block. The default is 10.32.0.0/24.
	CIDR string
	// SeedHostCount is how many of the first hosts are the --join list. The default is 3.
	SeedHostCount int
	// SiteDelay and InterSiteDelay are one-way. The defaults are 250 µs and 25 ms.
	SiteDelay, InterSiteDelay time.Duration
	// SyncLatency is the duration of one fsync. The default is 300 µs.
	SyncLatency time.Duration
	// FlowDeletionTime is each host's first Kernel.FlowDeletionTime.
	FlowDeletionTime time.Duration
	// HasFastBoot makes a machine report an uptime of 0 to the first process of a boot, instead of verification.RelayTimeout.
	HasFastBoot bool
	// FoundingVersion is the first cluster version. The default is replica.MaxVersion.
	FoundingVersion replica.Version
	// IsMigrated makes init require an import, which Bootstrap finishes.
	IsMigrated bool
	// MaxVoterCount limits the voters of a domain. The default is epoch.MaxVoterCount.
	MaxVoterCount int
	// LargeSiteMemberCount is that of node.Config.
	LargeSiteMemberCount int
	// HasFenceHook gives each host a hook that reports destroyed hosts, from
	// EvidenceDelay after their destruction.
	HasFenceHook  bool
	EvidenceDelay time.Duration
	// IsLarge omits what is too slow for hundreds of hosts: message interception
	// and the checks of causal delivery, epochs and records. Uniqueness and
	// durability are still checked. Byte counts are exact only with IsLarge,
	// because interception adds an ID to each message.
	IsLarge bool
	// AllowsLateReplies omits the check of ReplyTimeout, for a run that measures the latency under overload.
	AllowsLateReplies bool
	// Trace, if not nil, receives one line per fault, message, change and log record.
	Trace io.Writer
	// HandleViolation receives the first violation and must not return. The
	// default panics with it.
	HandleViolation func(*Violation)
}

// Cluster is one simulation.
type Cluster struct {
	clock.Scheduler
	Options Options
	Block   block.Block
	Random  *rand.Rand
	Network *network.Network
	// Hosts lists every host that was ever added, in order.
	Hosts []*Host
	// duplicateOf maps a container to the connected one that had its address when an owner inspected it.
	duplicateOf map[containerKey]containerKey
	// Seeds is the --join list of the hosts that start from now on.
	Seeds []string
	// ReportedMachineIDs holds the machine IDs that the fence hook reports as destroyed, whichever host has them.
	ReportedMachineIDs map[string]bool
	// InterceptMessage, if not nil, receives each message at its destination, and
	// may call Message.Deliver at once, later, repeatedly or never.
	InterceptMessage func(*Message)
	// SharedGateways holds the reserved addresses of hosts' interfaces. Only SharedGatewayID may have one.
	SharedGateways block.Set
	// AfterHostEvent, if not nil, runs after each event of a host's process. It may inject faults.
	AfterHostEvent func(*Host)

	siteSizes map[string]int
	byNode    map[hostid.Node]*Host
	cuts      []cut
	ledger    ledger
	// donations holds the last grant of each offset.
	donations map[block.Offset]donation
	// reservationCommands holds every call of ChangePlan on a reservation.
	// poolPeriods are those of the plan with poolRevision, which is the newest.
	poolPeriods         []*poolPeriod
	poolRevision        uint32
	reservationCommands []*reservationCommand
	history             history
	messages            []sentMessage
}

// New returns a cluster without hosts. It panics if options.CIDR is invalid.
func New(options Options) *Cluster {
	options.CIDR = cmp.Or(options.CIDR, "10.32.0.0/24")
	options.SeedHostCount = cmp.Or(options.SeedHostCount, 3)
	options.SiteDelay = cmp.Or(options.SiteDelay, 250*time.Microsecond)
	options.InterSiteDelay = cmp.Or(options.InterSiteDelay, 25*time.Millisecond)
	options.SyncLatency = cmp.Or(options.SyncLatency, 300*time.Microsecond)
	addresses, err := block.New(netip.MustParsePrefix(options.CIDR), netip.Addr{}, nil)
	if err != nil {
		panic(err)
	}
	c := &Cluster{
		Options:   options,
		Block:     addresses,
		Random:    rand.New(rand.NewPCG(options.Seed, 0)),
		siteSizes: make(map[string]int),
		byNode:    make(map[hostid.Node]*Host),
		ledger:    newLedger(addresses.Size()),
		donations: make(map[block.Offset]donation),
		history:   newHistory(addresses.Size()),
	}
	c.ReportedMachineIDs = make(map[string]bool)
	c.Network = network.New(&c.Scheduler, c.Random, options.SiteDelay, options.InterSiteDelay)
	return c
}

// AddHost adds a machine named SITE-INDEX. Its daemon starts when the simulation
// next runs, so the caller can still change the host's fields.
func (c *Cluster) AddHost(site string) *Host {
	name := fmt.Sprintf("%s-%d", site, c.siteSizes[site])
	c.siteSizes[site]++
	endpoint := name + ":7946"
	if len(c.Hosts) < c.Options.SeedHostCount {
		c.Seeds = append(c.Seeds, endpoint)
	}
	return c.addHostOnMachine(c.Network.AddMachine(endpoint, site), node.Config{
		Name: name, Site: site, Endpoint: endpoint, MachineID: "machine-" + name,
		Block: c.Block, ReuseDelay: node.DefaultReuseDelay, FoundingVersion: c.Options.FoundingVersion, MaxVoterCount: c.Options.MaxVoterCount,
		LargeSiteMemberCount: c.Options.LargeSiteMemberCount,
	})
}

// AddHosts calls AddHost count times.
func (c *Cluster) AddHosts(site string, count int) []*Host {
	hosts := make([]*Host, count)
	for index := range hosts {
		hosts[index] = c.AddHost(site)
	}
	return hosts
}

// SetSeeds makes hosts the --join list of the hosts that start from now on.
func (c *Cluster) SetSeeds(hosts ...*Host) {
	c.Seeds = nil
	for _, host := range hosts {
		c.Seeds = append(c.Seeds, host.Config.Endpoint)
	}
}

// FindHost returns the host whose data directory has the given node ID, or nil.
func (c *Cluster) FindHost(id hostid.Node) *Host { return c.byNode[id] }

// FilterHosts returns the hosts for which isIncluded, such as (*Host).IsRunning, is true.
func (c *Cluster) FilterHosts(isIncluded func(*Host) bool) []*Host {
	return slices.DeleteFunc(slices.Clone(c.Hosts), func(host *Host) bool { return !isIncluded(host) })
}

// SumCounters returns the protocol counters of all hosts and all their processes.
func (c *Cluster) SumCounters() env.Counters {
	total := make(env.Counters)
	for _, host := range c.Hosts {
		for name, count := range host.Counters {
			total[name] += count
		}
	}
	return total
}

// RunFor advances the virtual time by duration.
func (c *Cluster) RunFor(duration time.Duration) {
	c.RunUntil(duration, func() bool { return false })
}

// RunUntil runs until isDone, which it evaluates after every event, or for
// timeout. It returns the last result of isDone.
func (c *Cluster) RunUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := c.Now() + timeout; !isDone(); {
		if !c.RunNext(deadline) {
			return isDone()
		}
	}
	return true
}

// PollUntil is RunUntil for an expensive condition. It evaluates isDone at most
// once per 10 ms of virtual time.
func (c *Cluster) PollUntil(timeout time.Duration, isDone func() bool) bool {
	const pollInterval = 10 * time.Millisecond
	for deadline := c.Now() + timeout; !isDone(); {
		if !c.RunNext(deadline) {
			return isDone()
		}
		c.RunFor(min(pollInterval, deadline-c.Now()))
	}
	return true
}

// Bootstrap lets the hosts find the seeds for a second, runs init on the first
// host, and waits until all hosts serve and agree.
func (c *Cluster) Bootstrap() {
	c.RunFor(time.Second)
	if call := c.Hosts[0].Init().Wait(); call.Err != nil {
		c.ReportViolation(Liveness, "init on %s failed: %v", c.Hosts[0], call.Err)
	}
	if c.Options.IsMigrated {
		c.Hosts[0].FinishImport().Wait()
	}
	c.RequireConvergence(time.Minute)
}
