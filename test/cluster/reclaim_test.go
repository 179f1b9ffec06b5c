package cluster_test

import (
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/localapi"
)

// The same reclaim goes to every host at once, on both sides of a split.
// It takes effect in the dead host's own site before healing.
func TestConcurrentReclaimsDuringSplit(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 4, 3)
	dead := f.FindHost("a4")
	f.isolateHosts("a")
	require.NoError(t, dead.EraseState())

	var group sync.WaitGroup
	for _, host := range f.listRunningHosts() {
		group.Go(func() {
			_, err := host.RunCommand(f.newContext(), "reclaim", dead.Identities()[0], "--destroyed")
			assert.Equal(t, host.Site == dead.Site, err == nil, "reclaim on %s: %v", host.Name, err)
		})
	}
	group.Wait()
	f.waitForReclaim(f.FindHost("a1"), dead)
	f.exhaustSpace(f.listRunningHosts()...)

	require.NoError(t, f.Heal())
	f.requireWholeBlockUsable(f.FindHost("b1"))
	for _, host := range f.listRunningHosts() {
		// A repeat may report that the host is gone, but must change nothing.
		_, _ = host.RunCommand(f.newContext(), "reclaim", dead.Identities()[0], "--destroyed")
		f.requireAllocationsKept(host)
	}
	f.requireWholeBlockUsable(f.FindHost("a1"))
}

// A live host behind a split is declared destroyed. Both sides refuse.
func TestLiveHostIsNotReclaimed(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 3, 3)
	live := f.FindHost("a3")
	f.isolateHosts("a")
	f.startContainers(live, 20)
	for name, expectedReason := range map[string]string{"a1": "answer", "b1": `site "a"`} {
		_, err := f.FindHost(name).RunCommand(f.newContext(), "reclaim", live.Identities()[0], "--destroyed")
		require.ErrorContains(t, err, expectedReason)
	}
	f.exhaustSpace(f.FindHost("b1"))
	f.startContainers(live, 20)

	require.NoError(t, f.Heal())
	f.requireWholeBlockUsable(f.FindHost("b1"))
	f.requireAllocationsKept(live)
	require.Len(t, live.Identities(), 1)
}

// A grant reaches only its recipient, then the donor is destroyed while the
// recipient is cut off. Reclaim waits for the recipient, and names it.
func TestUnreportedGrantSurvivesReclaim(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 5, 3)
	donor, recipient, observer := f.FindHost("a4"), f.FindHost("a5"), f.FindHost("a1")
	f.isolateHosts(donor.Name, recipient.Name)
	f.startContainers(recipient, f.getStatus(recipient).FreeCount+10)
	f.destroyHost(donor)
	_, err := observer.RunCommand(f.newContext(), "reclaim", donor.Identities()[0], "--destroyed")
	require.NoError(t, err)
	f.waitUntil(func(t *assert.CollectT) {
		output, _ := observer.RunCommand(f.newContext(), "reclaim", donor.Name)
		require.Contains(t, output, strconv.Quote(recipient.Name))
	})
	f.exhaustSpace(observer, recipient)
	require.NotEmpty(t, listOwnedRanges(t, observer, donor))

	require.NoError(t, f.Heal())
	f.waitForReclaim(observer, donor)
	f.requireWholeBlockUsable(observer)
	f.requireAllocationsKept(recipient)
}

// Between sites: the recipient's site is cut off after the grant. The rest
// of the donor's space is reclaimed without it.
func TestExportSurvivesReclaim(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 4, 3)
	donor, recipient, observer := f.FindHost("a4"), f.FindHost("b1"), f.FindHost("a1")
	exported := listOwnedRanges(t, donor, donor)[0].First.Next().Next()
	reply := f.startContainer(recipient, exported)
	require.Equal(t, localapi.OK, reply.Outcome, reply.Message)
	f.isolateHosts("b")
	f.destroyHost(donor)
	f.waitForReclaim(observer, donor)
	f.exhaustSpace(observer, recipient)

	require.NoError(t, f.Heal())
	f.requireWholeBlockUsable(observer)
	f.requireAllocationsKept(recipient)
}

// A destroyed host's space becomes usable during an inter-site split, although
// another host of its site has long been down without evidence.
func TestReclaimDuringSplitWithAnotherHostDown(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 6, 3)
	inRepair, destroyed, observer := f.FindHost("a5"), f.FindHost("a6"), f.FindHost("a1")
	f.isolateHosts("a")
	f.startContainers(inRepair, 10)
	f.startContainers(destroyed, 30)
	require.NoError(t, inRepair.Kill())
	f.waitUntil(func(t *assert.CollectT) {
		output, err := observer.RunCommand(f.newContext(), "members")
		require.NoError(t, err)
		require.Contains(t, output, "suspended")
	})
	f.exhaustSpace(observer)
	// A join ends with a round, which proves that the host to be destroyed has
	// reported every grant that it could have made to the host in repair.
	f.startServing(f.addHost("a7"))
	f.waitUntil(func(t *assert.CollectT) {
		status, err := observer.GetStatus()
		require.NoError(t, err)
		require.Equal(t, len(f.Hosts()), status.MemberCount)
	})

	f.destroyHost(destroyed)
	f.waitForReclaim(observer, destroyed)
	f.startContainers(observer, 30)

	require.NoError(t, f.Heal())
	f.requireAllocationsKept(f.startServing(inRepair))
	f.requireWholeBlockUsable(observer)
}
