package routes

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netwatch"
	"ringlet/internal/platform/routetable"
)

func TestRoutesOfAnUnresolvedNameFollowItsAddresses(t *testing.T) {
	f := newFixture(t)
	f.installer = installer{config: Config{Mode: All}, table: f.table, names: f.names, getOwnership: f.getOwnership}
	f.peer.Endpoint, f.peer.CIDRs = "peer.test:6790", parsePrefixes("10.32.2.128/25")
	f.updateRoutes(netwatch.Changes{})
	f.requireRoutes(localRoute, "10.32.2.128/25 via 192.0.2.2")
	f.peer.CIDRs = parsePrefixes("10.32.3.0/24")
	f.applyChanges(netwatch.Changes{})
	f.requireRoutes(localRoute, "10.32.3.0/24 via 192.0.2.2")
	require.Contains(t, f.listProblems()[0], "has not resolved")
}

func (f *fixture) enableIPv6() {
	f.ownership.Blocks = append(f.ownership.Blocks, netip.MustParsePrefix("fd00::/64"))
	f.ownership.Hosts[0].CIDRs = append(f.ownership.Hosts[0].CIDRs, netip.MustParsePrefix("fd00::100/120"))
}

func (f *fixture) listNextHops() string {
	return f.runScript("ip -6 address | grep -o 'fe80::82:[^/]*' || true")
}

// awaitChanges returns what a watcher reports for script.
func (f *fixture) awaitChanges(script string) netwatch.Changes {
	notifications := make(chan struct{}, 100)
	watcher, err := netwatch.Start(routetable.Protocol, func() { notifications <- struct{}{} })
	require.NoError(f.t, err)
	defer watcher.Close()
	f.runScript(script)
	<-notifications
	return watcher.TakeChanges()
}

func TestNextHopOfAFormerAddressIsRemoved(t *testing.T) {
	f := newFixture(t)
	f.enableIPv6()
	f.applyChanges(netwatch.Changes{})
	f.ownership.Hosts[0].Endpoint = "192.0.2.9:6790"
	f.applyChanges(f.awaitChanges("ip address delete 192.0.2.1/24 dev uplink; ip address add 192.0.2.9/24 dev uplink"))
	require.Equal(t, "fe80::82:c000:209\n", f.listNextHops())
}

func TestDeletedNextHopReturnsAtOnce(t *testing.T) {
	f := newFixture(t)
	f.enableIPv6()
	f.applyChanges(netwatch.Changes{})
	f.applyChanges(f.awaitChanges("ip address delete fe80::82:c000:201/128 dev uplink"))
	require.Equal(t, "fe80::82:c000:201\n", f.listNextHops())
}

func TestHostWhoseNameIsALoopbackAddressHasANextHop(t *testing.T) {
	f := newFixture(t)
	f.enableIPv6()
	f.ownership.Hosts[0].Endpoint = "local.test:6790"
	f.names.entries["local.test:6790"] = &resolvedName{address: netip.MustParseAddr("127.0.1.1"), isUsed: true}
	f.applyChanges(netwatch.Changes{})
	require.Equal(t, "fe80::82:c000:201\n", f.listNextHops())
}

func TestForwardingReturnsOnlyOnInterfacesThatCarryContainersTraffic(t *testing.T) {
	f := newFixture(t)
	forwarding := forwarder{config: Config{Mode: All}, table: f.table}
	forwarding.updateForwarding(netwatch.Changes{}, f.blocks, nil)
	changes := f.awaitChanges("cd /proc/sys/net/ipv4/conf; echo 0 >uplink/forwarding; echo 0 >switch/forwarding")
	forwarding.schedule = schedule{dueTime: forwarding.schedule.dueTime}
	forwarding.updateForwarding(changes, f.blocks, nil)
	require.NoError(t, forwarding.err)
	require.Equal(t, "1\n0\n", f.runScript("cd /proc/sys/net/ipv4/conf; cat uplink/forwarding switch/forwarding"))
}
