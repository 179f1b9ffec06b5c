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
	"ringlet/internal/testing/knownbug"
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
	var violation error
	if requestCount := min(countRequests(), countRequests(), countRequests()); requestCount < batchCount/2 {
		violation = fmt.Errorf("%d requests ran while a snapshot copied %d gated addresses", requestCount, batchCount*quarantine.BatchSize)
	}
	knownbug.ExpectFailure(t, "N381", violation, "requests ran while a snapshot copied")
}
