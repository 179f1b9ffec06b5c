package routes

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/platform/netwatch"
)

func TestScheduleSpacesUpdatesByTheirDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			duration, spacing, delay time.Duration
			needsRetry               bool
		}{
			{time.Millisecond, 20 * time.Millisecond, time.Second, true},
			{time.Millisecond, 20 * time.Millisecond, 30 * time.Second, false},
			{100 * time.Millisecond, 2 * time.Second, 5 * time.Second, true},
			{100 * time.Millisecond, 2 * time.Second, 50 * time.Second, false},
			{time.Hour, 30 * time.Second, 30 * time.Second, true},
		} {
			var s schedule
			s.recordUpdate(time.Now().Add(-test.duration), firewallSpacingFactor, test.needsRetry)
			require.Equal(t, test.delay, time.Until(s.dueTime))
			s.requestUpdate()
			require.Equal(t, test.spacing, time.Until(s.dueTime))
		}
	})
}

func TestOnlyALocalChangeIsAppliedWithoutBatching(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		closed := make(chan struct{})
		close(closed)
		measureWait := func(ownership Ownership, events <-chan struct{}) time.Duration {
			startTime := time.Now()
			waitForChange(t.Context(), ownership, events, time.Minute)
			return time.Since(startTime)
		}
		require.Zero(t, measureWait(Ownership{LocalChange: closed, FleetChange: closed}, nil))
		require.Equal(t, batchDelay, measureWait(Ownership{FleetChange: closed}, nil))
		require.Equal(t, batchDelay, measureWait(Ownership{}, closed))
		require.Equal(t, time.Minute, measureWait(Ownership{}, nil))
	})
}

func TestUnresolvedPeerKeepsItsRoutesAndIsReported(t *testing.T) {
	f := newFixture(t)
	f.peer.Endpoint = "peer.test:6790"
	f.applyChanges(netwatch.Changes{IsIncomplete: true})
	f.requireRoutes(localRoute, peerRoute)
	require.Contains(t, f.listProblems()[0], "has not resolved")
}

func TestPeerStaysUnroutedUntilItsLastPrefixIsReplaced(t *testing.T) {
	var i installer
	i.unrouted.recordPeer(api.HostRoutes{})
	require.Zero(t, i.unrouted.countPeers(), "a peer without addresses needs no route")
	i.unrouted.recordPeer(api.HostRoutes{CIDRs: parsePrefixes("10.32.2.0/24")})
	i.unrouted.recordPeer(api.HostRoutes{CIDRs: parsePrefixes("10.32.3.0/24")})
	i.unrouted.forgetPrefixes(parsePrefixes("10.32.3.0/24"))
	require.Equal(t, 1, i.unrouted.countPeers())
	i.unrouted.forgetPrefixes(parsePrefixes("10.32.2.0/24"))
	require.Zero(t, i.unrouted.countPeers())
}

func TestRouteThatCannotBeInstalledCausesAReload(t *testing.T) {
	f := newFixture(t)
	f.runScript("ip link set uplink down")
	f.applyChanges(netwatch.Changes{DeletedRoutes: f.peer.CIDRs})
	require.True(t, f.reload.isDue(), "the deleted route cannot return")

	f.peer.CIDRs, f.reload = parsePrefixes("10.32.3.0/24"), schedule{dueTime: time.Now().Add(time.Hour)}
	f.updateRoutes(netwatch.Changes{})
	require.Error(t, f.err)
	require.True(t, f.reload.isDue(), "the new route cannot be added")
	f.updateRoutes(netwatch.Changes{})
	require.NoError(t, f.err)
	require.Equal(t, 1, f.unrouted.countPeers())
}

func TestHostWithoutIPv6InstallsIPv4RoutesAndReportsIt(t *testing.T) {
	f := newFixture(t)
	f.runScript("echo 1 >/proc/sys/net/ipv6/conf/all/disable_ipv6")
	f.ownership.Blocks = append(f.ownership.Blocks, netip.MustParsePrefix("fd00::/64"))
	f.peer.CIDRs = append(f.peer.CIDRs, netip.MustParsePrefix("fd00::200/120"))
	f.applyChanges(netwatch.Changes{IsIncomplete: true})
	f.requireRoutes(localRoute, peerRoute)
	require.Equal(t, parsePrefixes("10.32.0.0/16"), f.blocks)
	require.Contains(t, f.listProblems()[0], "IPv6 disabled")
}

func TestForwardingReturnsAfterEachKindOfEvent(t *testing.T) {
	f := newFixture(t)
	forwarding := forwarder{table: f.table}
	update := func(changes netwatch.Changes, blocks []netip.Prefix) string {
		const paths = " /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding"
		f.runScript("echo 0 | tee" + paths)
		forwarding.schedule = schedule{dueTime: time.Now().Add(time.Hour)}
		forwarding.updateForwarding(changes, blocks, nil)
		require.NoError(t, forwarding.err)
		return f.runScript("cat" + paths)
	}
	require.Equal(t, "0\n0\n", update(netwatch.Changes{IsIncomplete: true}, nil), "the host has no cluster")
	require.Equal(t, "1\n0\n", update(netwatch.Changes{}, f.blocks), "the blocks are new")
	require.Equal(t, "0\n0\n", update(netwatch.Changes{}, f.blocks), "no update is due")
	for _, changes := range []netwatch.Changes{{HasForwardingChanged: true}, {HasFirewallChanged: true}, {IsIncomplete: true}} {
		require.Equal(t, "1\n0\n", update(changes, f.blocks), "%+v", changes)
	}
	require.Equal(t, "1\n1\n", update(netwatch.Changes{}, append(parsePrefixes("fd00::/64"), f.blocks...)))
}

func TestOnlyAFailureOrUnknownOwnershipSchedulesARetry(t *testing.T) {
	f := newFixture(t)
	f.applyChanges(netwatch.Changes{})
	require.False(t, f.reload.isDue())
	requireRetry := func() {
		f.reload = schedule{}
		f.updateRoutes(netwatch.Changes{})
		require.LessOrEqual(t, time.Until(f.reload.dueTime), auditInterval)
	}
	// After an update of this duration, an audit is due much later than any retry.
	f.getOwnership = func(Query) Ownership {
		time.Sleep(100 * time.Millisecond)
		return f.ownership
	}
	f.ownership.IsKnown = false
	requireRetry()
	// The kernel refuses a prefix with host bits.
	f.ownership.IsKnown, f.peer.CIDRs = true, parsePrefixes("10.32.2.1/24")
	requireRetry()
	require.Error(t, f.err)
	f.reload = schedule{dueTime: time.Now().Add(time.Hour)}
	f.updateRoutes(netwatch.Changes{})
	require.False(t, f.reload.isDue(), "a repeated failure keeps the retry's delay")
}

func TestOnlyAnIPv4EndpointHasADerivedNextHop(t *testing.T) {
	f := newFixture(t)
	f.runScript("ip address add 2001:db8::1/64 dev uplink nodad")
	local := &f.ownership.Hosts[0]
	local.CIDRs, f.peer.CIDRs, f.peer.Endpoint = parsePrefixes("fd00::100/120"), parsePrefixes("fd00::200/120"), "[2001:db8::2]:6790"
	for _, local.Endpoint = range []string{"[::1]:6790", "192.0.2.7:6790", "192.0.2.1:6790"} {
		f.applyChanges(netwatch.Changes{})
		require.Equal(t, local.Endpoint == "192.0.2.1:6790", f.hasNextHop, local.Endpoint)
	}
	require.Contains(t, f.runScript("ip -6 route"), "fd00::200/120 via 2001:db8::2")
}
