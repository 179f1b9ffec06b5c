package allocator

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/quarantine"
)

// With one processor, the other goroutine runs only when BeginScan yields.
func TestRequestsRunDuringBeginScanAndItsTicketDescribesOneInstant(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const count = 8 * quarantine.BatchSize
	const oldestOffset, heldOffset = block.Offset(10 + count - 1), block.Offset(10)
	for _, claimsOldest := range []bool{false, true} {
		f := newReleasedFixture(t, count)
		f.applyAssign("held", heldOffset)
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			if f.applyRelease(heldOffset); claimsOldest {
				f.applyAssign("imported", oldestOffset)
			}
		}()
		ticket := f.Quarantine.BeginScan()
		<-finished
		require.True(t, ticket.Gated.Contains(heldOffset))
		require.Equal(t, !claimsOldest, ticket.Gated.Contains(oldestOffset))
		require.ElementsMatch(t, ticket.Gated.ToArray(), ticket.Unlocated)
	}
}

func TestSnapshotReservesMemoryForGatedAddressesBeforeItsCut(t *testing.T) {
	const count, maxBytesPerAddress = 10000, 64
	f := newReleasedFixture(t, count)
	var atCut, atEnd runtime.MemStats
	snapshot := f.CaptureSnapshot(func() { runtime.ReadMemStats(&atCut) })
	runtime.ReadMemStats(&atEnd)
	require.Len(t, snapshot.releases, count)
	require.Less(t, atEnd.TotalAlloc-atCut.TotalAlloc, uint64(count*maxBytesPerAddress), "bytes allocated under the mutex")
}

// With one processor, the other goroutine makes about one request each time that CaptureSnapshot yields.
func TestRequestsRunWhileASnapshotCopiesGatedAddresses(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const batchCount = 64
	f := newReleasedFixture(t, batchCount*quarantine.BatchSize)
	countRequests := func() int64 {
		var requestCount atomic.Int64
		var requester sync.WaitGroup
		defer requester.Wait()
		f.CaptureSnapshot(func() {
			requester.Go(func() {
				for range batchCount {
					f.LookupID("held")
					requestCount.Add(1)
					runtime.Gosched()
				}
			})
		})
		return requestCount.Load()
	}
	// A preemption just after CaptureSnapshot can raise one count.
	requestCount := min(countRequests(), countRequests(), countRequests())
	require.GreaterOrEqual(t, requestCount, int64(batchCount/2), "requests that ran while a snapshot copied the gated addresses")
}

// With one processor, the other goroutine makes its changes when CaptureSnapshot first yields.
func TestSnapshotHasTheReleasesOfItsCutDespiteLaterRequests(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const count = 8 * quarantine.BatchSize
	f := newReleasedFixture(t, count)
	expected := f.CaptureSnapshot(func() {}).releases
	require.Len(t, expected, count)
	var requester sync.WaitGroup
	var hasChanged atomic.Bool
	captured := f.CaptureSnapshot(func() {
		requester.Go(func() {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			for offset := block.Offset(10); offset < 10+count; offset += 2 {
				f.applyAssign(fmt.Sprint("claimant", offset), offset)
				if offset%4 == 0 {
					f.applyRelease(offset)
				}
			}
			hasChanged.Store(true)
		})
	})
	require.True(t, hasChanged.Load())
	requester.Wait()
	require.Equal(t, expected, captured.releases)
}

func TestReleaseOfAStaticAddressRequestsAnUrgentScan(t *testing.T) {
	for _, isStatic := range []bool{false, true} {
		f := newFixture(t, block.NewSpan(10, 100))
		var urgencies []bool
		f.Quarantine.EnableGate(func(isUrgent bool) { urgencies = append(urgencies, isUrgent) })
		_, err := f.Allocate(Request{ID: "database", IsClaim: true, Offset: 20, IsStatic: isStatic})
		require.NoError(t, err)
		f.Release("database")
		require.Equal(t, isStatic, urgencies[len(urgencies)-1])
	}
}
