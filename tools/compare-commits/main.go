// Command compare-commits measures the late share of several ways to make a small
// record durable, under an open loop of 500 records a second. The strategies take
// turns in slices that start at the same wall-clock time on every machine.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	flag "github.com/spf13/pflag"
	"golang.org/x/sys/unix"
)

const (
	requestCount    = 500
	arrivalInterval = 2 * time.Millisecond
	slicePeriod     = 1200 * time.Millisecond
	lateThreshold   = 10 * time.Millisecond
)

// sliceResult is one line of output. Times are in microseconds.
type sliceResult struct {
	Directory, Strategy string
	Slice               int64
	// TimerLateCount counts the requests that were late before they were sent.
	LateCount, TimerLateCount int
	Median, P99, Maximum      int64
	Stalls                    []stall `json:",omitempty"`
}

func main() {
	directories := flag.StringSlice("directories", []string{"/var/tmp"}, "`directories` on the disks to measure")
	names := flag.StringSlice("strategies", listStrategyNames(), "`names` of the strategies")
	duration := flag.Duration("duration", time.Minute, "total `time`")
	flag.Parse()
	// A thread in a system call must not hold the only free processor.
	runtime.GOMAXPROCS(16)
	type candidate struct {
		directory, name string
		*committer
	}
	var candidates []candidate
	for _, directory := range *directories {
		for _, name := range *names {
			if strategies[name] == nil {
				log.Fatalf("strategy is %q, expected one of %s", name, strings.Join(listStrategyNames(), ", "))
			}
			candidates = append(candidates, candidate{directory, name, strategies[name](directory)})
		}
	}
	for end := time.Now().Add(*duration); time.Now().Before(end); {
		slice := time.Now().UnixNano()/int64(slicePeriod) + 1
		chosen := candidates[slice%int64(len(candidates))]
		result := runSlice(chosen.committer, time.Now().Add(time.Until(time.Unix(0, slice*int64(slicePeriod)))))
		result.Directory, result.Strategy, result.Slice, result.Stalls = chosen.directory, chosen.name, slice, chosen.takeStalls()
		line, err := json.Marshal(result)
		exitOnError(err)
		fmt.Fprintf(os.Stdout, "%s\n", line)
	}
}

func runSlice(target *committer, origin time.Time) (result sliceResult) {
	if target.isSpinning {
		for range runtime.NumCPU() {
			go spinUntil(origin.Add(requestCount * arrivalInterval))
		}
	}
	latencies := make([]time.Duration, requestCount)
	var requests sync.WaitGroup
	requests.Add(requestCount)
	for index := range latencies {
		arrival := origin.Add(time.Duration(index) * arrivalInterval)
		for time.Now().Before(arrival) {
			remaining := unix.NsecToTimespec(time.Until(arrival).Nanoseconds())
			_ = unix.Nanosleep(&remaining, nil) // The loop handles an interruption.
		}
		if time.Since(arrival) > lateThreshold {
			result.TimerLateCount++
		}
		target.submitRequest(func() {
			latencies[index] = time.Since(arrival)
			requests.Done()
		})
	}
	requests.Wait()
	slices.Sort(latencies)
	timelyCount, _ := slices.BinarySearch(latencies, lateThreshold)
	result.LateCount = requestCount - timelyCount
	result.Median, result.P99 = latencies[requestCount/2].Microseconds(), latencies[requestCount*99/100].Microseconds()
	result.Maximum = latencies[requestCount-1].Microseconds()
	return result
}

// spinUntil runs at idle priority, on a thread that ends with it.
func spinUntil(deadline time.Time) {
	runtime.LockOSThread()
	exitOnError(unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0))
	for time.Now().Before(deadline) {
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
