package fleet

import (
	"math/rand/v2"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/testing/simulator/clock"
)

const (
	gossipDelay    = 10 * time.Millisecond
	detectionDelay = 3 * time.Second
	// Every exportInterval-th departure comes with an export of exportSize addresses.
	exportSize     = 16
	exportInterval = 10
)

// update is one change of a replica: a delta, or records.
type update struct {
	delta   *epoch.Delta
	records ring.Records
}

// idealSite is one site of an idealFleet. All changes of its replicas go through
// one log, which a host applies before each message. That makes delivery causal.
type idealSite struct {
	clock.Scheduler
	name    string
	domain  hostid.Domain
	genesis *replica.Genesis
	random  *rand.Rand
	// hosts and byNode hold the connected hosts.
	hosts       []*idealHost
	byNode      map[hostid.Node]*idealHost
	hasEvidence map[hostid.Node]bool
	// unexchanged holds the local updates that the other sites lack.
	updates, unexchanged []update
	departureCount       int
}

func (s *idealSite) publishUpdates(updates ...update) {
	s.updates = append(s.updates, updates...)
	s.AfterFunc(gossipDelay, func() {
		for _, host := range s.hosts {
			host.applyUpdates()
		}
	})
}

func (s *idealSite) connectHost(host *idealHost) {
	s.hosts, s.byNode[host.peer.Node] = append(s.hosts, host), host
	host.loop.Resume()
}

func (s *idealSite) disconnectHost(host *idealHost) {
	s.hosts = slices.DeleteFunc(slices.Clone(s.hosts), func(other *idealHost) bool { return other == host })
	delete(s.byNode, host.peer.Node)
	host.loop.Pause()
	s.reportUnreachable(host.membership.Self())
}

// reportUnreachable fails dials to a member until an epoch shows that.
func (s *idealSite) reportUnreachable(id hostid.ID) {
	s.AfterFunc(detectionDelay, func() {
		if dialer := s.drawHost(); dialer.replica.Epoch(s.domain).HasState(id, epoch.Active) {
			dialer.unreachable = append(dialer.ListUnreachable(), id.Node)
			dialer.observer.ReachabilityChanged(id.Node)
			s.reportUnreachable(id)
		}
	})
}

func (s *idealSite) destroyHost(host *idealHost) {
	s.disconnectHost(host)
	s.AfterFunc(evidenceDelay, func() { s.hasEvidence[host.peer.Node] = true })
}

func (s *idealSite) drawHost() *idealHost { return s.hosts[s.random.IntN(len(s.hosts))] }

func (s *idealSite) scheduleChurn(meanInterval, end time.Duration) {
	s.AfterFunc(drawInterval(s.random, meanInterval), func() {
		if s.Now() <= end {
			s.removeHost()
			s.joinHost()
			s.scheduleChurn(meanInterval, end)
		}
	})
}

// removeHost leaves all of the host's space to a takeover, even if it leaves.
func (s *idealSite) removeHost() {
	s.departureCount++
	if host := s.drawHost(); s.departureCount%2 == 0 {
		s.destroyHost(host)
	} else {
		host.membership.Leave(nil, func(error) { s.destroyHost(host) })
	}
	if s.departureCount%exportInterval == 0 {
		s.exportSpace()
	}
}

// exportSpace names any member of another site. During a split it may have departed long ago.
func (s *idealSite) exportSpace() {
	donor := s.drawHost()
	others := slices.DeleteFunc(slices.Clone(donor.replica.Epochs()), func(newest *epoch.Epoch) bool { return newest.Domain == s.domain })
	members := others[s.random.IntN(len(others))].Members
	donor.transferSpace(ownership.Recipient{ID: members[s.random.IntN(len(members))].ID}, exportSize)
}

// joinHost adds a host, which later gets half of the largest span of the donor, among eight, with the most free addresses.
func (s *idealSite) joinHost() {
	source, joiner := s.hosts[0], s.addHost()
	joiner.appliedCount = source.appliedCount
	records := slices.Collect(source.replica.Ring().Ranges(block.NewSpan(0, s.genesis.Block.Size())))
	joiner.startProcess(source.replica.Plan(), source.replica.Epochs(), records)
	s.AfterFunc(10*time.Second, func() {
		donor := s.drawHost()
		for range 7 {
			if other := s.drawHost(); other.allocator.Counts().Free > donor.allocator.Counts().Free {
				donor = other
			}
		}
		recipient, _ := joiner.ownership.DescribeSelf()
		donor.transferSpace(recipient, maxContainerCount)
	})
}
