package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"
)

// sliceCount is the number of times that the rows of a table alternate.
const sliceCount = 5

const lateThreshold = 10 * time.Millisecond

// operation runs once and returns the latency of its timed part.
type operation func() (time.Duration, error)

// timeCall returns an operation that times all of call.
func timeCall(call func() error) operation {
	return func() (time.Duration, error) {
		startTime := time.Now()
		err := call()
		return time.Since(startTime), err
	}
}

// row is one line of a table.
type row struct {
	name string
	// runSlice generates load for about duration and returns the latencies.
	runSlice func(duration time.Duration) ([]time.Duration, error)
	// requestsPerSample, if not 0, adds the request rate to the report.
	requestsPerSample int
	// processID, if not 0, adds that process's usage per request to the report.
	processID int

	latencies []time.Duration
	elapsed   time.Duration
	usage     usage
}

// newRow returns a closed loop with one caller per operation.
func newRow(name string, callers ...operation) *row {
	return &row{name: name, runSlice: func(duration time.Duration) ([]time.Duration, error) {
		return runClosedLoop(callers, duration)
	}}
}

// runClosedLoop runs each of callers at least once, concurrently.
func runClosedLoop(callers []operation, duration time.Duration) ([]time.Duration, error) {
	deadline := time.Now().Add(duration)
	latencies := make([][]time.Duration, len(callers))
	var group errgroup.Group
	for index, run := range callers {
		group.Go(func() error {
			for {
				latency, err := run()
				latencies[index] = append(latencies[index], latency)
				if err != nil || !time.Now().Before(deadline) {
					return err
				}
			}
		})
	}
	err := group.Wait()
	return slices.Concat(latencies...), err
}

// measureRows runs rows alternately and prints them.
func (f *fixture) measureRows(rows ...*row) (err error) {
	if f.isDiskBusy {
		stop := runInBackground(f.writeImageLayer)
		defer func() { err = cmp.Or(err, stop()) }()
	}
	for range sliceCount {
		for _, current := range rows {
			if err := cmp.Or(f.measureSlice(current), f.ctx.Err()); err != nil {
				return fmt.Errorf("%s: %w", current.name, err)
			}
		}
	}
	return printRows(rows...)
}

func (f *fixture) measureSlice(current *row) error {
	before, beforeErr := readUsage(current.processID, f.diskRoot)
	startTime := time.Now()
	latencies, err := current.runSlice(f.duration / sliceCount)
	current.elapsed += time.Since(startTime)
	after, afterErr := readUsage(current.processID, f.diskRoot)
	current.latencies = append(current.latencies, latencies...)
	current.usage.addInterval(before, after)
	return cmp.Or(err, beforeErr, afterErr)
}

// runInBackground repeats step until it fails or stop is called.
func runInBackground(step func() error) (stop func() error) {
	stopped := make(chan struct{})
	var group errgroup.Group
	group.Go(func() error {
		for {
			if err := step(); err != nil {
				return err
			}
			select {
			case <-stopped:
				return nil
			default:
			}
		}
	})
	return func() error {
		close(stopped)
		return group.Wait()
	}
}

func printRows(rows ...*row) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, "µs\tp50\tp99\tmax\tlate\t")
	for _, current := range rows {
		slices.Sort(current.latencies)
		count := len(current.latencies)
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t", current.name, current.latencies[count/2].Microseconds(),
			current.latencies[count*99/100].Microseconds(), current.latencies[count-1].Microseconds())
		timelyCount, _ := slices.BinarySearch(current.latencies, lateThreshold)
		fmt.Fprintf(table, "%.3f%%\t", 100*float64(count-timelyCount)/float64(count))
		if current.requestsPerSample != 0 {
			fmt.Fprintf(table, "%.0f/s ", float64(count*current.requestsPerSample)/current.elapsed.Seconds())
		}
		if current.processID != 0 {
			fmt.Fprint(table, current.usage.formatMean(count*max(1, current.requestsPerSample)))
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}
