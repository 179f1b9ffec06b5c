package tuning

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// targetRuntimeBytes is the soft limit on the runtime's memory. With the
	// executable's 15 MB it keeps a daemon under 40 MB; see journal/mass-failure.md.
	targetRuntimeBytes = 22 << 20
	// minGrowthBytes, or a third of the live heap, is the least allocation between two
	// collections. The limit rises to allow it, so a larger daemon does not collect continuously.
	minGrowthBytes = 4 << 20
)

// updateMemoryLimit runs after each collection, unless GOMEMLIMIT is set.
func updateMemoryLimit() {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	values := readMetrics("/gc/heap/live:bytes", "/memory/classes/total:bytes",
		"/memory/classes/heap/released:bytes", "/memory/classes/heap/free:bytes", "/memory/classes/heap/objects:bytes")
	liveBytes, otherBytes := values[0], values[1]-values[2]-values[3]-values[4]
	debug.SetMemoryLimit(int64(max(targetRuntimeBytes, otherBytes+liveBytes+max(minGrowthBytes, liveBytes/3))))
}

func readMetrics(names ...string) []int {
	samples, values := make([]metrics.Sample, len(names)), make([]int, len(names))
	for index, name := range names {
		samples[index].Name = name
	}
	metrics.Read(samples)
	for index, sample := range samples {
		values[index] = int(sample.Value.Uint64())
	}
	return values
}
