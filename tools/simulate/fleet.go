package main

import (
	"fmt"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"ringlet/internal/testing/simulator/fleet"
)

const (
	minFleetHostCount = 30
	weekGCPercent     = 400
)

func checkFleetFlags(hostCount int, duration time.Duration) error {
	if hostCount < minFleetHostCount || duration < time.Second {
		return fmt.Errorf("--hosts %d must be at least %d, and --duration %v at least 1s", hostCount, minFleetHostCount, duration)
	}
	return nil
}

func newWeekCommand() *cobra.Command {
	var options fleet.ChurnOptions
	command := &cobra.Command{
		Use: "week", Short: "Show that stranded space and member tables stay level under churn and a long split", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return runWeek(options) },
	}
	command.Flags().Uint64Var(&options.Seed, "seed", 1, "seed")
	command.Flags().IntVar(&options.HostCount, "hosts", 1800, "fleet size")
	command.Flags().DurationVar(&options.Duration, "duration", 7*24*time.Hour, "virtual duration")
	command.Flags().DurationVar(&options.SplitDuration, "split", 24*time.Hour, "virtual duration of the split")
	command.Flags().BoolVar(&options.UsesCompleteNodes, "complete", false, "also run the overlay and the refill; practical up to about 200 hosts")
	return command
}

func runWeek(options fleet.ChurnOptions) error {
	if err := checkFleetFlags(options.HostCount, options.Duration); err != nil {
		return err
	}
	debug.SetGCPercent(weekGCPercent)
	err := fleet.RunChurn(options, func(period fleet.Period) {
		fmt.Printf("simulated hour %5.1f, split %-5t: %5d departures, stranded addresses %5d-%5d, member rows %d-%d, ranges %d-%d\n",
			period.End.Hours(), period.IsSplit, period.DepartureCount, period.Stranded.Min, period.Stranded.Max,
			period.MemberRows.Min, period.MemberRows.Max, period.Ranges.Min, period.Ranges.Max)
	})
	if err != nil {
		return err
	}
	fmt.Println("the backlog stayed level, and all space returned")
	return nil
}
