package tuning

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// releaseDelay is the time without a garbage collection that marks the end of a peak.
	releaseDelay = time.Second
	// maxUnusedBytes exceeds Go's minimum heap, so a small daemon never releases.
	maxUnusedBytes = 6 << 20
)

// releaseUnusedMemory returns the heap that a large merge, snapshot or query
// needed to the kernel. The runtime would keep it until later collections, which
// are minutes apart in an idle daemon.
func releaseUnusedMemory() {
	timer := time.AfterFunc(releaseDelay, func() {
		if countUnusedBytes() > maxUnusedBytes {
			debug.FreeOSMemory()
		}
	})
	for {
		waitForCollection()
		timer.Reset(releaseDelay)
	}
}

func waitForCollection() {
	collected := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(signal chan struct{}) { close(signal) }, collected)
	<-collected
}

func countUnusedBytes() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() + samples[1].Value.Uint64() - samples[2].Value.Uint64())
}
