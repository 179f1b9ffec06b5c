package tuning

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemoryIsReleasedAfterEachPeak(t *testing.T) {
	TuneRuntime()
	countForcedCollections := func() uint32 {
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return statistics.NumForcedGC
	}
	// The garbage is too small, beside live, for the runtime to collect it by itself.
	live := bytes.Repeat([]byte{1}, 32*maxUnusedBytes)
	for range 2 {
		runtime.GC()
		// Otherwise the limit of a small heap can still apply, and cause a collection that counts the garbage as live.
		updateMemoryLimit()
		previousCount := countForcedCollections()
		runtime.KeepAlive(bytes.Repeat([]byte{1}, 8*maxUnusedBytes))
		require.Eventually(t, func() bool {
			_, unusedBytes := measureHeap()
			// The runtime can keep several MB after a release, so the limit is the one that causes the next release.
			return countForcedCollections() > previousCount && unusedBytes <= maxUnusedBytes
		}, time.Minute, 100*time.Millisecond)
	}
	runtime.KeepAlive(live)
}

func TestMemoryLimitStaysAboveALargeHeap(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	live := bytes.Repeat([]byte{1}, 3*targetRuntimeBytes)
	runtime.GC()
	updateMemoryLimit()
	require.Greater(t, debug.SetMemoryLimit(-1), int64(4*targetRuntimeBytes))
	runtime.KeepAlive(live)
}
