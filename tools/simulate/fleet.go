package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"ringlet/internal/simulator/fleet"
)

const minFleetHostCount = 30

func checkFleetFlags(hostCount int, duration time.Duration) error {
	if hostCount < minFleetHostCount || duration <= 0 {
		return fmt.Errorf("--hosts %d must be at least %d, and --duration %v must be positive", hostCount, minFleetHostCount, duration)
	}
	return nil
}

func newScaleCommand() *cobra.Command {
	command := &cobra.Command{Use: "scale", Short: "Measure simulated traffic and convergence time for large fleets", Args: cobra.NoArgs}
	seed := command.Flags().Uint64("seed", 1, "seed")
	hostCounts := command.Flags().IntSlice("hosts", []int{1800, 5000, 10000}, "fleet sizes")
	duration := command.Flags().Duration("duration", 30*time.Second, "virtual duration of each phase")
	command.RunE = func(*cobra.Command, []string) error {
		for _, hostCount := range *hostCounts {
			if err := checkFleetFlags(hostCount, *duration); err != nil {
				return err
			}
			printScaleResult(hostCount, fleet.RunScale(*seed, hostCount, *duration))
		}
		return nil
	}
	return command
}

func printScaleResult(hostCount int, result fleet.ScaleResult) {
	fmt.Printf("%d simulated hosts: cold start %.2f s, convergence after healing %.2f s, %d ranges; %d starts, %d late, %d refused\n",
		hostCount, result.ColdStart.Seconds(), result.Convergence.Seconds(), result.RangeCount, result.StartCount, result.LateCount, result.RefusalCount)
	for _, phase := range result.Phases {
		fmt.Printf("  %-5s  mean host %6.0f B/s, %.2f dials/s; busiest host %7.0f B/s; busiest site pair %7.0f B/s\n",
			phase.Name, phase.MeanHostRate, phase.MeanDialsPerSecond, phase.MaxHostRate, phase.MaxSitePairRate)
	}
}
