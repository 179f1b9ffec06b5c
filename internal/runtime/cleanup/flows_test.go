package cleanup

import (
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/platform/conntrack"
	"ringlet/internal/platform/eventloop"
	"ringlet/internal/platform/wakeup"
	"ringlet/internal/testing/knownbug"
)

type discardingAppender struct{}

func (discardingAppender) Append(env.EntryKind, []byte) uint64 { return 0 }

// newFlowFixture has freeCount free addresses, of which offset 2 has the flows of the ID "old".
func newFlowFixture(t *testing.T, freeCount block.Offset) (*Queue, *allocator.Allocator) {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	loop := eventloop.Start()
	t.Cleanup(loop.Stop)
	local := allocator.New(addresses, 0, loop, discardingAppender{})
	local.SetMode(allocator.Open)
	local.Adopt(block.NewSpan(2, 2+freeCount))
	queue := &Queue{local: local, config: Config{OwnsNetworkNamespace: true}}
	queue.flows.local = local
	local.SetFlowDeleter(queue.flows.deleteBeforeTransfer)
	queue.flows.addOwner(2, "old")
	return queue, local
}

func TestFlowsEndEarlyOnlyOnANearlyFullHost(t *testing.T) {
	for freeCount, expectedRetention := range map[block.Offset]time.Duration{1: 4 * time.Second, 100: 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			queue, local := newFlowFixture(t, freeCount)
			flows := &queue.flows
			time.Sleep(expectedRetention)
			require.Empty(t, flows.selectDueOwners(local))
			time.Sleep(flowCheckInterval)
			require.Len(t, flows.selectDueOwners(local), 1)
		})
	}
}

func TestAddressWithoutFlowsDoesNotWaitForTheBackgroundWork(t *testing.T) {
	queue, _ := newFlowFixture(t, 100)
	queue.flows.mutex.Lock()
	defer queue.flows.mutex.Unlock()
	returned := make(chan struct{})
	go func() {
		queue.AwaitFlowDeletion(allocator.Allocation{ID: "new", Offset: 3}, time.Now().Add(time.Minute))
		close(returned)
	}()
	require.Eventually(t, func() bool { return wakeup.IsClosed(returned) }, 10*time.Second, time.Millisecond)
}

// dumpDuration is that of a table with 100,000 flows.
const dumpDuration = 200 * time.Millisecond

// simulatedTable has the flows of one address.
type simulatedTable struct {
	mutex     sync.Mutex
	flows     []string
	dumpCount int
}

// startSimulatedTable runs the deletions of queue against a table with the flow "old".
func startSimulatedTable(t *testing.T, queue *Queue) *simulatedTable {
	table := &simulatedTable{flows: []string{"old"}}
	queue.flows.table, queue.flows.wakeups = flowTable{table.listFlows, table.deleteFlows}, make(chan struct{}, 1)
	queue.flows.requestCheck()
	var worker sync.WaitGroup
	worker.Go(func() { queue.flows.runDeletions(t.Context(), queue.local) })
	t.Cleanup(worker.Wait)
	return table
}

func (s *simulatedTable) listFlows(addresses []netip.Addr) (map[netip.Addr][]conntrack.Flow, error) {
	time.Sleep(dumpDuration)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dumpCount++
	listed := map[netip.Addr][]conntrack.Flow{}
	for _, flow := range s.flows {
		listed[addresses[0]] = append(listed[addresses[0]], conntrack.Flow(flow))
	}
	return listed, nil
}

func (s *simulatedTable) deleteFlows(flows []conntrack.Flow) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, deleted := range flows {
		s.flows = slices.DeleteFunc(s.flows, func(flow string) bool { return flow == string(deleted) })
	}
	return nil
}

// addFlows returns the table's flows, and the number of its dumps.
func (s *simulatedTable) addFlows(flows ...string) (_ []string, dumpCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.flows = append(s.flows, flows...)
	return slices.Clone(s.flows), s.dumpCount
}

func measureFlowWait(t *testing.T, queue *Queue, id string) time.Duration {
	allocation, err := queue.local.Allocate(allocator.Request{ID: id})
	require.NoError(t, err)
	require.EqualValues(t, 2, allocation.Offset)
	startTime := time.Now()
	queue.AwaitFlowDeletion(allocation, startTime.Add(FlowDeletionTimeout))
	return time.Since(startTime)
}

func TestReuseWaitsOnlyForTheRestOfTheDumpThatFollowsTheScan(t *testing.T) {
	for reuseDelay, expectedWait := range map[time.Duration]time.Duration{
		dumpDuration / 4: 3 * dumpDuration / 4, dumpDuration + time.Millisecond: 0, time.Second: 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			queue, _ := newFlowFixture(t, 1)
			table := startSimulatedTable(t, queue)
			time.Sleep(reuseDelay)
			require.Equal(t, expectedWait, measureFlowWait(t, queue, "new"))
			flows, dumpCount := table.addFlows()
			require.Empty(t, flows)
			require.Equal(t, 1, dumpCount)
		})
	}
}

func TestListedFlowsStayWhenTheirOwnerGetsTheAddressAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, _ := newFlowFixture(t, 1)
		table := startSimulatedTable(t, queue)
		time.Sleep(time.Second)
		require.Zero(t, measureFlowWait(t, queue, "old"))
		time.Sleep(time.Minute)
		flows, _ := table.addFlows()
		require.Equal(t, []string{"old"}, flows)
	})
}

func TestDumpThatOutlastsAReuseSparesTheNextHoldersFlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, _ := newFlowFixture(t, 1)
		table := startSimulatedTable(t, queue)
		time.Sleep(2*shortFlowRetention + flowCheckInterval + dumpDuration/2)
		require.Zero(t, measureFlowWait(t, queue, "new"))
		table.addFlows("new")
		time.Sleep(time.Minute)
		flows, dumpCount := table.addFlows()
		require.Equal(t, []string{"new"}, flows)
		require.Equal(t, 2, dumpCount, "expected the listing, and the dump at the end of the retention")
	})
}

func TestHostWithSpaceListsFlowsForATenthOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, _ := newFlowFixture(t, 200)
		table := startSimulatedTable(t, queue)
		for offset := range block.Offset(90) {
			time.Sleep(100 * time.Millisecond)
			queue.flows.addOwner(3+offset, "old")
			queue.flows.requestCheck()
		}
		_, dumpCount := table.addFlows()
		require.Equal(t, 5, dumpCount)
	})
}

func TestImmediateReuseDoesNotWaitForAConntrackDump(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, _ := newFlowFixture(t, 1)
		startSimulatedTable(t, queue)
		var err error
		if elapsed := measureFlowWait(t, queue, "new"); elapsed > 10*time.Millisecond {
			err = fmt.Errorf("the request waited for %s, expected at most 10ms", elapsed)
		}
		knownbug.ExpectFailure(t, "N236", err, "the request waited for 200ms")
	})
}
