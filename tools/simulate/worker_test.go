package main

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator/schedule"
)

const (
	failingSeed  = 101
	crashingSeed = 103
)

// TestMain also serves as the worker, because startWorker runs the current executable.
func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] != workerCommandName {
		os.Exit(m.Run())
	}
	err := serveSeeds(os.Stdin, os.Stdout, func(seed uint64) schedule.Result {
		switch seed {
		case failingSeed:
			return schedule.Result{Err: errors.New("uniqueness violation")}
		case crashingSeed:
			os.Exit(3)
		}
		return schedule.Run(seed, nil)
	})
	if err != nil {
		os.Exit(1)
	}
}

func runInWorkers(t *testing.T, campaign schedule.Campaign) schedule.Summary {
	t.Helper()
	pool := make(workerPool, campaign.SeedCount)
	campaign.RunSchedule = pool.runSchedule
	summary := campaign.Run()
	require.NoError(t, pool.stopWorkers())
	return summary
}

func TestWorkersGiveTheSummaryOfOneProcess(t *testing.T) {
	campaign := schedule.Campaign{FirstSeed: 0, SeedCount: 8, MaxFailureCount: 1}
	require.Equal(t, campaign.Run(), runInWorkers(t, campaign))
}

func TestViolationsAndCrashesOfWorkersAreFailures(t *testing.T) {
	summary := runInWorkers(t, schedule.Campaign{FirstSeed: 100, SeedCount: 8, MaxFailureCount: 3})
	require.EqualValues(t, 8, summary.ScheduleCount)
	require.Len(t, summary.Failures, 2)
	require.EqualError(t, summary.Failures[0], "uniqueness violation")
	require.EqualError(t, summary.Failures[1], "seed 103: the worker ended: exit status 3")
}
