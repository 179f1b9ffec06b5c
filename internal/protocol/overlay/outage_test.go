package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/testing/simulator/disk"
	"ringlet/internal/testing/simulator/network"
)

// initListenDuration is bootstrap.DefaultListenDuration.
const initListenDuration = 5 * time.Second

// eraseHosts gives stopped hosts an empty disk and a new Node.
func (f *fleet) eraseHosts(hosts ...*host) {
	for _, current := range hosts {
		current.peer.Node, current.disk = hostid.Node(f.random.Uint64()), disk.Disk{}
	}
}

func (f *fleet) requireContactAfterEachReinstall(seed *host) {
	for range 10 {
		f.eraseHosts(seed)
		f.startHosts(seed)
		f.runUntil(initListenDuration, "a member has contacted the seed", func() bool { return seed.CheckFounding() != nil || seed.GetCluster() != 0 })
		f.runFor(time.Second)
		f.killHosts(seed)
	}
}

func TestMembersContactTheReinstalledSeedOfALostSiteWhileInitListens(t *testing.T) {
	t.Parallel()
	for _, cidr := range []string{smallCIDR, "10.32.0.0/19"} {
		f := newFleet(t, 1, smallCIDR, 600, 30)
		for _, current := range f.hosts {
			current.seedList = current.seedList[:1]
		}
		f.startHosts(f.hosts...)
		f.foundCluster(1, f.hosts, f.hosts...)
		f.runFor(settleTime)
		f.killHosts(f.listSite("a")...)
		f.hosts[0].block = parseBlock(t, cidr)
		f.requireContactAfterEachReinstall(f.hosts[0])
	}
}

func TestFewSurvivorsContactASeedThatIsNoMemberWhileInitListens(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, smallCIDR, 300)
	f.startHosts(f.hosts[1:]...)
	f.foundCluster(1, f.hosts[1:], f.hosts[1:]...)
	f.runFor(settleTime)
	f.killHosts(f.hosts[1:290]...)
	f.runFor(settleTime)
	f.requireContactAfterEachReinstall(f.hosts[0])
}

// Each site's member table is replaced during the split, so every known endpoint answers as an unknown host.
func TestSitesReconnectAfterTheirHostsWereReplacedAtTheSameEndpoints(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 4, 4)
	first := f.hosts[0].State.Epochs()
	f.network.SetFilter(func(from, to *network.Machine) bool { return from.Site != to.Site })
	f.killHosts(f.hosts...)
	for _, current := range f.hosts {
		current.peer.Node, current.seedList = hostid.Node(f.random.Uint64()), nil
	}
	f.startHosts(f.hosts...)
	for _, previous := range first {
		next := buildEpoch(&epoch.Epoch{Domain: previous.Domain, Site: previous.Site, Number: previous.Number}, f.listSite(previous.Site)...)
		for _, current := range f.listSite(previous.Site) {
			f.storeEpoch(current, next)
		}
	}
	f.runFor(time.Minute)
	f.healNetwork()
	f.runUntil(settleTime, "convergence after healing", f.isConverged)
	f.runFor(2 * settleTime)
	require.True(t, isConnected(f.hosts))
}

func TestOtherHostsLinkTheSitesIfOnlyTheGatewaysCannot(t *testing.T) {
	t.Parallel()
	for randomSeed := range uint64(5) {
		f := startCluster(t, randomSeed, smallCIDR, 40, 40)
		original, isGateway := f.listEdges(), map[*network.Machine]bool{}
		for _, current := range f.hosts {
			isGateway[current.machine] = len(link.Filter(current.links.Gossip, func(l *link.Link) bool { return !l.IsInbound && l.Peer.Site != current.peer.Site })) > 0
		}
		f.network.SetFilter(func(from, to *network.Machine) bool {
			return from.Site != to.Site && (isGateway[from] || isGateway[to])
		})
		f.runFor(detectionTime)
		f.writeRecords(f.pickHost(), 1)
		f.runUntil(2*settleTime, "convergence over a substitute", f.isConverged)
		for range 60 {
			f.runFor(time.Second)
			require.True(t, isConnected(f.hosts), "the substitute has closed its link")
		}
		f.healNetwork()
		f.runFor(3 * settleTime)
		require.Equal(t, original, f.listEdges())
	}
}

func TestSitesWithALongRoundTripReconnect(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{1100 * time.Millisecond, 2 * time.Second} {
		f := startCluster(t, 1, smallCIDR, 3, 3)
		f.network.Path("a", "b").Delay, f.network.Path("b", "a").Delay = roundTrip/2, roundTrip/2
		f.partitionHosts(f.listSite("b"))
		f.writeRecords(f.hosts[3], 1)
		f.runFor(2 * settleTime)
		f.healNetwork()
		f.runUntil(20*time.Second, "convergence after healing", f.isConverged)

		joiner := f.addHost("b")
		f.startHosts(joiner)
		f.runUntil(30*time.Second, "the joiner has the state", f.isConverged)
	}
}
