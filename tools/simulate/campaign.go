package main

import (
	"bufio"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"ringlet/internal/testing/simulator/schedule"
)

const progressInterval = 50_000

func newCampaignCommand() *cobra.Command {
	var campaign schedule.Campaign
	var showsCounters bool
	command := &cobra.Command{
		Use: "campaign", Short: "Run random fault schedules on all cores", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return runCampaign(campaign, showsCounters) },
	}
	command.Flags().Uint64Var(&campaign.FirstSeed, "first-seed", 1, "first seed")
	command.Flags().Uint64Var(&campaign.SeedCount, "count", 1_000_000, "number of consecutive seeds")
	command.Flags().IntVar(&campaign.MaxFailureCount, "max-failures", 20, "stop after this many failed schedules")
	command.Flags().BoolVar(&showsCounters, "counters", false, "print how many schedules reached each counted path")
	return command
}

func runCampaign(campaign schedule.Campaign, showsCounters bool) error {
	if campaign.SeedCount == 0 || campaign.MaxFailureCount <= 0 {
		return errors.New("--count and --max-failures must be positive")
	}
	pool := make(workerPool, runtime.GOMAXPROCS(0))
	campaign.RunSchedule = pool.runSchedule
	startedAt := time.Now()
	campaign.HandleResult = func(result schedule.Result, summary *schedule.Summary) {
		if result.Err != nil {
			fmt.Println(result.Err)
		}
		if summary.ScheduleCount%progressInterval == 0 {
			fmt.Printf("%d of %d schedules\n", summary.ScheduleCount, campaign.SeedCount)
		}
	}
	summary := campaign.Run()
	stopErr := pool.stopWorkers()
	if showsCounters {
		for _, name := range slices.Sorted(maps.Keys(summary.ScheduleCounts)) {
			fmt.Printf("%10d  %s\n", summary.ScheduleCounts[name], name)
		}
	}
	fmt.Printf("%d schedules from seed %d, %d failed: %d events and %.0f virtual hours in %v\n", summary.ScheduleCount, campaign.FirstSeed,
		len(summary.Failures), summary.StepCount, summary.VirtualTime.Hours(), time.Since(startedAt).Round(time.Second/10))
	fmt.Printf("%d of them stalled at the known bug N218 until `recover`\n", summary.ScheduleCounts[schedule.GapStallCounter])
	if len(summary.Failures) > 0 {
		return errors.New("some schedules failed; `go run ./tools/simulate trace SEED` replays one")
	}
	return stopErr
}

func newTraceCommand() *cobra.Command {
	return &cobra.Command{
		Use: "trace SEED", Short: "Replay one schedule and print its trace", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			seed, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return fmt.Errorf("SEED: %w", err)
			}
			output := bufio.NewWriter(os.Stdout)
			return errors.Join(schedule.Run(seed, output).Err, output.Flush())
		},
	}
}
