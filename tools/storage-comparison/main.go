// Command storage-comparison times durable 80-byte writes through the store,
// bbolt, Pebble and bare system calls. Engines take turns in short slices, so
// that all of them see the same background load.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const sliceCount = 20

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

type measurement struct {
	name      string
	engine    engine
	elapsed   time.Duration
	latencies []time.Duration
}

func (m *measurement) runSlice(callerCount, callCount int) {
	base := len(m.latencies)
	m.latencies = append(m.latencies, make([]time.Duration, callCount)...)
	var next atomic.Int64
	var callers sync.WaitGroup
	sliceStart := time.Now()
	for range callerCount {
		callers.Go(func() {
			for index := int(next.Add(1) - 1); index < callCount; index = int(next.Add(1) - 1) {
				start := time.Now()
				exitOnError(m.engine.saveEntry(base + index))
				m.latencies[base+index] = time.Since(start)
			}
		})
	}
	callers.Wait()
	m.elapsed += time.Since(sliceStart)
}

func main() {
	callerCount := flag.Int("callers", 1, "concurrent callers")
	callCount := flag.Int("calls", 4000, "calls per engine")
	pattern := flag.String("engines", ".", "regular expression that selects engines")
	flag.Parse()
	root, err := os.MkdirTemp("", "storage-comparison-")
	exitOnError(err)
	var measurements []*measurement
	for _, candidate := range candidates {
		if regexp.MustCompile(*pattern).MatchString(candidate.name) && (candidate.isConcurrent || *callerCount == 1) {
			measurements = append(measurements, &measurement{name: candidate.name, engine: candidate.openEngine(filepath.Join(root, candidate.name))})
		}
	}
	for range sliceCount {
		for _, m := range measurements {
			m.runSlice(*callerCount, *callCount/sliceCount)
		}
	}
	for _, m := range measurements {
		exitOnError(m.engine.closeEngine())
		slices.Sort(m.latencies)
		count := len(m.latencies)
		fmt.Printf("%-26s callers=%-2d %7.0f ops/s p50=%6d µs p99=%6d µs\n", m.name, *callerCount,
			float64(count)/m.elapsed.Seconds(), m.latencies[count/2].Microseconds(), m.latencies[count*99/100].Microseconds())
	}
	exitOnError(os.RemoveAll(root))
}
