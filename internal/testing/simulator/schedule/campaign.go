package schedule

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"ringlet/internal/core/env"
)

// Campaign is a range of seeds.
type Campaign struct {
	FirstSeed, SeedCount uint64
	// MaxFailureCount ends the campaign early.
	MaxFailureCount int
	// RunSchedule, if not nil, replaces the function Run. It is called concurrently.
	RunSchedule func(seed uint64) Result
	// HandleResult, if not nil, is called after each schedule, one call at a time.
	HandleResult func(Result, *Summary)
}

// Summary is the sum of a campaign's results.
type Summary struct {
	ScheduleCount, StepCount uint64
	VirtualTime              time.Duration
	// ScheduleCounts maps each counter to the number of schedules that incremented it.
	ScheduleCounts env.Counters
	// Failures is sorted by seed.
	Failures []error
}

// Run runs the campaign on GOMAXPROCS goroutines.
func (c Campaign) Run() Summary {
	summary := Summary{ScheduleCounts: make(env.Counters)}
	if c.RunSchedule == nil {
		c.RunSchedule = func(seed uint64) Result { return Run(seed, nil) }
	}
	failures := make(map[uint64]error)
	var mutex sync.Mutex
	var workers sync.WaitGroup
	var startedCount uint64
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			mutex.Lock()
			defer mutex.Unlock()
			for startedCount < c.SeedCount && len(failures) < c.MaxFailureCount {
				seed := c.FirstSeed + startedCount
				startedCount++
				mutex.Unlock()
				result := c.RunSchedule(seed)
				mutex.Lock()
				summary.addResult(result)
				if result.Err != nil {
					failures[seed] = result.Err
				}
				if c.HandleResult != nil {
					c.HandleResult(result, &summary)
				}
			}
		})
	}
	workers.Wait()
	for _, seed := range slices.Sorted(maps.Keys(failures)) {
		summary.Failures = append(summary.Failures, failures[seed])
	}
	return summary
}

func (s *Summary) addResult(result Result) {
	s.ScheduleCount++
	s.StepCount += result.StepCount
	s.VirtualTime += result.VirtualTime
	for name := range result.Counters {
		s.ScheduleCounts.Increment(name)
	}
}
