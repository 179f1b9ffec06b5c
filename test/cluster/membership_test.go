package cluster_test

import (
	"fmt"
	"maps"
	"net/netip"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/localapi"
)

// Hosts that start before `init`, or cut off from the cluster, refuse and
// never found a cluster of their own.
func TestHostsOutsideClusterAreNotReady(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	reply := f.startContainer(f.FindHost("a1"), netip.Addr{})
	require.Equal(t, localapi.NotReady, reply.Outcome)
	require.Contains(t, reply.Message, "init")
	require.NoError(t, f.RunInit(f.newContext()))

	f.isolateHosts("b")
	joiners := []*cluster.Host{f.addHost("b1"), f.addHost("b2"), f.addHost("b3")}
	for _, joiner := range joiners {
		require.NoError(t, joiner.Start(f.newContext()))
	}
	_, err := joiners[2].RunCommand(f.newContext(), "init")
	require.Error(t, err)
	for _, joiner := range joiners {
		require.Equal(t, localapi.NotReady, f.startContainer(joiner, netip.Addr{}).Outcome)
	}

	require.NoError(t, f.Heal())
	require.NoError(t, f.WaitUntilServing(f.newContext()))
	f.requireWholeBlockUsable(joiners[0])
}

func (f *fixture) leaveTogether(names ...string) {
	var group errgroup.Group
	for _, name := range names {
		group.Go(func() error { return f.FindHost(name).Leave(f.newContext()) })
	}
	require.NoError(f.t, group.Wait())
}

// Every host, seeds included, is replaced, also in pairs and during a split.
func TestEveryHostIsReplaced(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 3, 3)
	for _, site := range []string{"a", "b"} {
		for number := 4; number <= 6; number++ {
			f.startContainers(f.startServing(f.addHost(fmt.Sprint(site, number))), 5)
		}
		f.leaveTogether(site+"1", site+"2")
		f.destroyHost(f.FindHost(site + "3"))
		f.isolateHosts("b")
	}
	require.NoError(t, f.Heal())
	// The seeds of a4 have all departed.
	f.requireAllocationsKept(f.startServing(f.FindHost("a4")))
	f.requireWholeBlockUsable(f.FindHost("a4"))
}

// A host with the wrong key, block, exclusions or cluster is refused with
// the reason, and keeps its saved state.
func TestMismatchedHostKeepsItsState(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 3)
	host := f.FindHost("a3")
	f.startContainers(host, 5)
	otherKey := t.TempDir() + "/other.key"
	_, err := f.RunRinglet(f.newContext(), "keygen", otherKey)
	require.NoError(t, err)

	// requireRefusal restarts host with one changed flag, then with its own again.
	requireRefusal := func(host *cluster.Host, flag, value, expectedReason string) {
		ownFlags := maps.Clone(host.Flags)
		host.Flags[flag] = value
		require.NoError(t, os.Truncate(host.LogPath, 0))
		_ = host.Start(f.newContext()) // the daemon may refuse to start at all
		f.waitUntil(func(t *assert.CollectT) {
			status, _ := host.RunCommand(f.newContext(), "status")
			require.Regexp(t, expectedReason, strings.ToLower(status+host.ReadLogTail()))
		})
		host.Flags = ownFlags
		f.requireAllocationsKept(f.startServing(host))
		require.Len(t, host.Identities(), 1)
	}
	requireRefusal(host, "cidr", "10.64.0.0/23", `10\.64\.0\.0/23.*10\.32\.0\.0/23|10\.32\.0\.0/23.*10\.64\.0\.0/23`)
	requireRefusal(host, "exclude", "10.32.1.0/28", "exclu")
	requireRefusal(host, "key-file", otherKey, "cluster key")

	foreign := f.addHost("b1")
	delete(foreign.Flags, "join")
	require.NoError(t, foreign.Start(f.newContext()))
	_, err = foreign.RunCommand(f.newContext(), "init", "--without-token")
	require.NoError(t, err)
	requireRefusal(foreign, "join", host.Flags["join"], "belongs to cluster")
	require.NoError(t, foreign.Kill())
	require.Equal(t, 3, f.getStatus(host).MemberCount)
	f.requireWholeBlockUsable(host)
}

// Leaving with containers is refused; no space is lost when two hosts leave
// at once, or when one leaves while it is cut off.
func TestLeaveLosesNoSpace(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 6)
	busy := f.FindHost("a4")
	f.startContainers(busy, 3)
	require.ErrorContains(t, busy.Leave(f.newContext()), "allocation")
	f.requireAllocationsKept(busy)
	f.releaseContainers(busy)
	f.leaveTogether("a4", "a5")

	f.isolateHosts("a6")
	var attempt errgroup.Group
	attempt.Go(func() error { return f.FindHost("a6").Leave(f.newContext()) })
	f.exhaustSpace(f.FindHost("a1"))
	require.NoError(t, f.Heal())
	if attempt.Wait() != nil {
		f.leaveTogether("a6")
	}
	f.requireWholeBlockUsable(f.FindHost("a1"))
}

// Two hosts that share a name are still two hosts.
func TestHostsShareName(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 3)
	original, sameName := f.FindHost("a1"), f.addHost("a4")
	sameName.Flags["name"] = original.Name
	f.startContainers(f.startServing(sameName), 5)
	require.NotEqual(t, original.Identities(), sameName.Identities())
	f.exhaustSpace(original, sameName)
	f.requireWholeBlockUsable(original)
}
