package routes

import (
	"net/netip"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/platform/netwatch"
	"ringlet/internal/platform/routetable"
)

const localRoute, peerRoute = "blackhole 10.32.1.0/24", "10.32.2.0/24 via 192.0.2.2"

// fixture is an installer in a network namespace of its own. It has installed localRoute and peerRoute.
type fixture struct {
	installer
	t         testing.TB
	ownership Ownership
	peer      *api.HostRoutes
}

func parsePrefixes(text string) []netip.Prefix { return []netip.Prefix{netip.MustParsePrefix(text)} }

func newFixture(t testing.TB) *fixture {
	netnstest.IsolateThread(t)
	f := &fixture{t: t, ownership: Ownership{IsKnown: true, SelfID: "local", Blocks: parsePrefixes("10.32.0.0/16"), Scope: routetable.Everything, Hosts: []api.HostRoutes{
		{Host: api.Host{ID: "local"}, Endpoint: "192.0.2.1:6790", CIDRs: parsePrefixes("10.32.1.0/24")},
		{Host: api.Host{ID: "peer"}, Endpoint: "192.0.2.2:6790", CIDRs: parsePrefixes("10.32.2.0/24")},
	}}}
	f.peer = &f.ownership.Hosts[1]
	f.runScript("ip link set lo up; ip link add uplink up type veth peer name switch; ip link set switch up; ip address add 192.0.2.1/24 dev uplink")
	table, err := routetable.Open()
	require.NoError(t, err)
	f.installer = installer{config: Config{Mode: All}, table: table, names: newResolver(t.Context(), func() {}), getOwnership: func(Query) Ownership { return f.ownership }}
	t.Cleanup(table.Close)
	// A lookup would run on another thread, outside the namespace.
	f.names.stopLookups()
	f.updateRoutes(netwatch.Changes{})
	f.requireRoutes(localRoute, peerRoute)
	return f
}

func (f *fixture) runScript(script string) string {
	output, err := exec.Command("sh", "-ec", script).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
	return string(output)
}

// applyChanges runs an update at a time when a reload is allowed but not due.
func (f *fixture) applyChanges(changes netwatch.Changes) {
	f.reload = schedule{dueTime: time.Now().Add(time.Hour)}
	f.updateRoutes(changes)
	require.NoError(f.t, f.err)
}

func (f *fixture) requireRoutes(expected ...string) {
	f.t.Helper()
	pattern := "^"
	for _, route := range expected {
		pattern += route + " .*\n"
	}
	require.Regexp(f.t, pattern+"$", f.runScript("ip route show proto 82"))
}

func TestDeletedRouteReturnsAfterEachKindOfEvent(t *testing.T) {
	f := newFixture(t)
	for _, changes := range []netwatch.Changes{
		{DeletedRoutes: f.peer.CIDRs}, {IsIncomplete: true}, {Networks: parsePrefixes("192.0.2.0/24")}, {Networks: parsePrefixes("10.32.9.0/24")},
	} {
		f.runScript("ip route delete " + peerRoute)
		f.applyChanges(netwatch.Changes{Networks: parsePrefixes("198.51.100.0/24")})
		f.requireRoutes(localRoute)
		f.applyChanges(changes)
		f.requireRoutes(localRoute, peerRoute)
	}
}

func TestRoutesStayWhileOwnershipIsUnknownAndEndWithALeave(t *testing.T) {
	f := newFixture(t)
	known := f.ownership
	f.ownership = Ownership{Scope: routetable.Everything}
	f.applyChanges(netwatch.Changes{IsIncomplete: true})
	f.requireRoutes(localRoute, peerRoute)
	known.HasLeft = true
	f.ownership = known
	f.applyChanges(netwatch.Changes{})
	f.requireRoutes(peerRoute)
}

func TestOnlyAPeerOutsideTheLinksIsAProblem(t *testing.T) {
	f := newFixture(t)
	for endpoint, problemCount := range map[string]int{"": 0, "192.0.2.1:6790": 0, "198.51.100.1:6790": 1} {
		f.peer.Endpoint = endpoint
		f.applyChanges(netwatch.Changes{})
		f.requireRoutes(localRoute)
		require.Len(t, f.listProblems(), problemCount, endpoint)
		f.peer.Endpoint = "192.0.2.2:6790"
		f.applyChanges(netwatch.Changes{})
		f.requireRoutes(localRoute, peerRoute)
		require.Empty(t, f.listProblems())
	}
}

func TestOnlyAReloadExpiresResolvedNames(t *testing.T) {
	f := newFixture(t)
	entry := &resolvedName{address: netip.MustParseAddr("192.0.2.3"), isUsed: true}
	f.names.entries["peer.test:6790"] = entry
	f.applyChanges(netwatch.Changes{})
	require.True(t, entry.isUsed)
	f.applyChanges(netwatch.Changes{IsIncomplete: true})
	require.False(t, entry.isUsed, "the next getAddress repeats the lookup")
	f.applyChanges(netwatch.Changes{IsIncomplete: true})
	require.Empty(t, f.names.entries)
}
