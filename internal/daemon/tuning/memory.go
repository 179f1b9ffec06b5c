package tuning

import (
	"os"
	"runtime"
	"runtime/debug"
	"time"
)

const (
	// releaseDelay is the time without a garbage collection that marks the end of a peak.
	releaseDelay = time.Second
	// maxUnusedBytes is Go's minimum heap, so a small daemon keeps Go's defaults.
	maxUnusedBytes                 = 4 << 20
	minGCPercent, defaultGCPercent = 50, 100
)

// releaseUnusedMemory returns the heap that a large merge, snapshot or query
// needed to the kernel. The runtime would keep it until later collections, which
// are minutes apart in an idle daemon. It also limits the growth of a large heap.
func releaseUnusedMemory() {
	timer := time.AfterFunc(releaseDelay, func() {
		liveBytes, unusedBytes := measureHeap()
		// The start, which has a deadline, precedes this.
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(min(max(100*maxUnusedBytes/max(liveBytes, 1), minGCPercent), defaultGCPercent))
		}
		if unusedBytes > maxUnusedBytes {
			debug.FreeOSMemory()
		}
	})
	for {
		waitForCollection()
		updateMemoryLimit()
		timer.Reset(releaseDelay)
	}
}

func waitForCollection() {
	collected := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(signal chan struct{}) { close(signal) }, collected)
	<-collected
}

func measureHeap() (liveBytes, unusedBytes int) {
	values := readMetrics("/gc/heap/live:bytes", "/memory/classes/heap/free:bytes", "/memory/classes/heap/objects:bytes")
	return values[0], values[1] + values[2] - values[0]
}
