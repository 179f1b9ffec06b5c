package allocator

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
)

// With one processor, the other goroutine runs only when BeginScan yields.
func TestRequestsRunDuringBeginScanAndItsTicketDescribesOneInstant(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const count = 8 * scanBatchSize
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
		ticket := f.BeginScan()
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
	require.Len(t, snapshot.located, count)
	require.Less(t, atEnd.TotalAlloc-atCut.TotalAlloc, uint64(count*maxBytesPerAddress), "bytes allocated under the mutex")
}
