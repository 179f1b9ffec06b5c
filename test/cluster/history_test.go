package cluster_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/localapi"
)

// observedAllocation is what a client knows: the container had the address at least from granted to
// releasing, and at most from requested to released.
type observedAllocation struct {
	container
	address                                 netip.Addr
	requested, granted, releasing, released time.Time
}

// runChurn starts and ends containers on hosts for duration, a third of them at addresses of other hosts.
func runChurn(f *fixture, random *rand.Rand, duration time.Duration, hosts ...*cluster.Host) (observed []*observedAllocation) {
	var running []*observedAllocation
	releaseOldest := func() {
		oldest := running[0]
		oldest.releasing, running = time.Now(), running[1:]
		require.Equal(f.t, localapi.OK, oldest.host.Release(oldest.id).Outcome)
		oldest.released = time.Now()
	}
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		next := &observedAllocation{container: container{hosts[random.IntN(len(hosts))], fmt.Sprint("churn-", f.startCount.Add(1))}}
		var claimed netip.Addr
		if endedCount := len(observed) - len(running); endedCount > 0 && random.IntN(3) == 0 {
			claimed = observed[random.IntN(endedCount)].address
		}
		next.requested = time.Now()
		reply := next.host.ClaimAddress(next.id, claimed)
		if reply.Outcome != localapi.OK {
			continue
		}
		next.address, next.granted = reply.Address, time.Now()
		observed, running = append(observed, next), append(running, next)
		if len(running) > 30 {
			releaseOldest()
		}
	}
	for len(running) > 0 {
		releaseOldest()
	}
	return observed
}

func TestLookupAtAgreesWithTheClientsThroughChurnAndASplit(t *testing.T) {
	t.Parallel()
	f, random := startCluster(t, 5, 4), rand.New(rand.NewPCG(1, 1))
	siteA, destroyed, leaving, killed := f.Hosts()[:5], f.FindHost("a5"), f.FindHost("a4"), f.FindHost("b4")
	startTime := time.Now()
	observed := runChurn(f, random, 3*time.Second, f.Hosts()...)
	f.isolateHosts("a")
	observed = append(observed, runChurn(f, random, 3*time.Second, siteA...)...)
	observed = append(observed, runChurn(f, random, 3*time.Second, f.Hosts()[5:]...)...)
	require.NoError(t, f.Heal())
	require.NoError(t, killed.Kill())
	f.startServing(killed)
	// The destroyed host has then copied all of the above, but not its last events.
	observed = append(observed, runChurn(f, random, 15*time.Second, f.Hosts()...)...)
	f.destroyHost(destroyed)
	require.NoError(t, leaving.Leave(f.newContext()))
	joiner := f.startServing(f.addHost("a6"))
	f.waitForReclaim(joiner, destroyed)
	observed = append(observed, runChurn(f, random, 2*time.Second, joiner, siteA[0], killed)...)
	duration := time.Since(startTime)

	askers := []*cluster.Host{joiner, siteA[0], siteA[1], killed}
	var group errgroup.Group
	group.SetLimit(16)
	var incompleteCount, heldCount, departedCount atomic.Int64
	for index := range 1000 {
		sample := observed[random.IntN(len(observed))]
		at := startTime.Add(time.Duration(random.Int64N(int64(duration))))
		if index%2 == 0 {
			at = sample.granted.Add(time.Duration(random.Int64N(int64(sample.released.Sub(sample.granted)))))
		}
		group.Go(func() error {
			asker := client.New(askers[index%len(askers)].RuntimeDirectory)
			result, err := client.Post[api.History](t.Context(), asker, api.HistoryPath, api.HistoryRequest{Address: sample.address, At: at})
			checkLookup(t, observed, sample.address, at, result)
			heldCount.Add(int64(len(result.Allocations)))
			if len(result.Allocations) > 0 && result.Allocations[0].Host.Name == destroyed.Name {
				departedCount.Add(1)
			}
			if !result.IsComplete {
				incompleteCount.Add(1)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d allocations; of 1,000 lookups, %d found a holder, %d on the destroyed host, and %d a gap",
		len(observed), heldCount.Load(), departedCount.Load(), incompleteCount.Load())
	require.Positive(t, departedCount.Load())
	// Only the destroyed and the killed host, two of nine, may have gaps.
	require.Less(t, incompleteCount.Load(), int64(220))

	first := observed[0]
	output, err := joiner.RunCommand(f.newContext(), "history", first.id)
	require.NoError(t, err)
	require.Contains(t, output, first.address.String())
}

// N463: the ring names a donor as the author of a range that it no longer owns.
func TestRestartedDonorReportsAGapForAnUnreachableOwner(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 3)
	donor, recipient := f.FindHost("a1"), f.FindHost("a2")
	address := donor.ClaimAddress("first", netip.Addr{}).Address
	require.Equal(t, localapi.OK, donor.Release("first").Outcome)
	require.Equal(t, localapi.OK, recipient.ClaimAddress("second", address).Outcome)
	require.Equal(t, localapi.OK, recipient.Release("second").Outcome)
	f.waitForAgreement()
	require.NoError(t, donor.Kill())
	f.startServing(donor)
	f.isolateHosts(recipient.Name)
	require.Equal(t, localapi.OK, recipient.ClaimAddress("third", address).Outcome)
	time.Sleep(time.Second)

	request := api.HistoryRequest{Address: address, At: time.Now().Add(-500 * time.Millisecond)}
	result, err := client.Post[api.History](t.Context(), client.New(donor.RuntimeDirectory), api.HistoryPath, request)
	require.NoError(t, err)
	require.Empty(t, result.Allocations)
	require.False(t, result.IsComplete)
}

func TestHistoryCrossesAnUpgradeAndARollback(t *testing.T) {
	t.Parallel()
	f := startReleasedCluster(t, 3)
	host, upgradedPeer, oldPeer := f.FindHost("a1"), f.FindHost("a2"), f.FindHost("a3")
	f.upgradeHost(upgradedPeer)
	address, heldAt := host.ClaimAddress("old", netip.Addr{}).Address, map[string]time.Time{}
	replaceHolder := func(previous, next string) {
		time.Sleep(50 * time.Millisecond)
		heldAt[previous] = time.Now().Add(-25 * time.Millisecond)
		require.Equal(t, localapi.OK, host.Release(previous).Outcome)
		require.Equal(t, localapi.OK, host.ClaimAddress(next, address).Outcome)
		// A search makes the host write its events before it is killed.
		_, err := client.Post[api.History](t.Context(), client.New(host.RuntimeDirectory), api.HistoryPath, api.HistoryRequest{Name: next})
		require.NoError(t, err)
	}
	replaceHolder("old", "upgraded")
	f.upgradeHost(host)
	replaceHolder("upgraded", "restarted")
	require.NoError(t, host.Kill())
	time.Sleep(50 * time.Millisecond)
	downAt := time.Now()
	f.startServing(host)
	replaceHolder("restarted", "rolled-back")
	heldAt["restarted"] = downAt
	host.RollBack()
	f.startServing(host)
	replaceHolder("rolled-back", "last")
	f.upgradeHost(host)

	for _, asker := range []*cluster.Host{host, upgradedPeer, oldPeer} {
		for id, at := range heldAt {
			request := api.HistoryRequest{Address: address, At: at}
			result, err := client.Post[api.History](t.Context(), client.New(asker.RuntimeDirectory), api.HistoryPath, request)
			require.NoError(t, err)
			require.True(t, result.IsComplete, "%s on %s: %+v", id, asker.Name, result)
			require.Len(t, result.Allocations, 1, "%s on %s", id, asker.Name)
			require.Equal(t, id, result.Allocations[0].ID)
		}
	}
}

// checkLookup allows for the rounding of times to milliseconds.
func checkLookup(t *testing.T, observed []*observedAllocation, address netip.Addr, at time.Time, result api.History) {
	const tolerance = 2 * time.Millisecond
	for _, found := range result.Allocations {
		assert.True(t, slices.ContainsFunc(observed, func(known *observedAllocation) bool {
			isSame := known.address == address && known.id == found.ID && known.host.Name == found.Host.Name
			return isSame && at.After(known.requested.Add(-tolerance)) && at.Before(known.released.Add(tolerance))
		}), "no client observed %+v at %s", found, at)
	}
	for _, known := range observed {
		isHeld := known.address == address && at.After(known.granted.Add(tolerance)) && at.Before(known.releasing.Add(-tolerance))
		if isHeld && result.IsComplete {
			assert.True(t, slices.ContainsFunc(result.Allocations, func(found api.PastAllocation) bool { return found.ID == known.id }),
				"a complete answer omits %s on %s at %s: %+v", known.id, known.host.Name, at, result)
		}
	}
}
