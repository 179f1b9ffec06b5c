// Command simulate-space replays a workload of ringlet-testbed on the simulator,
// and reports how free space moved: starved starts, grants, ring size and traffic.
// It runs all of the shipped protocol code in virtual time, where only frames and
// handshakes take processor time. Each host defragments at the rate that it has among 1,800,
// or in the larger fleet of its preset.
//
//	go run ./tools/simulate-space -preset week -hosts 113
//	go run ./tools/simulate-space -preset herd-1s -hosts 450 -fill 0.7
package main

import (
	"flag"
	"fmt"
	"io"
	"os"
	"time"

	"ringlet/internal/testing/testbed/workload"
)

// weekDeployInterval is the time between two deploy bursts of the week preset.
const weekDeployInterval = 6 * time.Hour

type options struct {
	parameters workload.Parameters
	// presetHostCount is the size of the fleet that the run is a model of.
	presetHostCount int
	// tracePath, if not empty, replaces the events that parameters define.
	tracePath string
	// deployInterval, if positive, adds recurring bursts whose containers end again.
	deployInterval time.Duration
	syncLatency    time.Duration
	siteDelay      time.Duration
	cpuShare       float64
	stealShare     float64
	sampleCount    int
	showsCounters  bool
}

func main() {
	if err := runCommand(os.Args[1:], os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "simulate-space:", err)
		os.Exit(1)
	}
}

func runCommand(arguments []string, output io.Writer) error {
	var selected options
	flags := flag.NewFlagSet("simulate-space", flag.ExitOnError)
	presetName := flags.String("preset", "week", "week, or a preset of ringlet-testbed without disk faults")
	hostCount := flags.Int("hosts", 113, "number of hosts; the block and the load scale with it")
	siteCount := flags.Int("sites", 0, "use only this many of the sites of the preset, so that few hosts make large sites")
	seed := flags.Uint64("seed", 1, "random seed")
	fill := flags.Float64("fill", 0, "share of the block in use (default: that of the preset)")
	duration := flags.Duration("duration", 0, "length of the measured phase (default: that of the preset)")
	flags.StringVar(&selected.tracePath, "trace", "", "a trace file to replay instead of the preset")
	flags.DurationVar(&selected.syncLatency, "fsync", 300*time.Microsecond, "duration of one fsync in the measured phase")
	flags.DurationVar(&selected.siteDelay, "delay", time.Millisecond, "one-way delay inside a site")
	flags.Float64Var(&selected.cpuShare, "cpu", 1, "each host's share of a core in the measured phase; 0 makes computation free")
	flags.Float64Var(&selected.stealShare, "steal", 0, "mean share of the measured phase in which a host has no processor")
	flags.IntVar(&selected.sampleCount, "samples", 14, "number of intervals to print")
	flags.BoolVar(&selected.showsCounters, "counters", false, "print the protocol counters of the measured phase")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if err := selected.applyPreset(*presetName, *hostCount); err != nil {
		return err
	}
	selected.presetHostCount = selected.parameters.HostCount
	selected.parameters.Seed, selected.parameters.HostCount = *seed, *hostCount
	if weights := selected.parameters.SiteWeights; *siteCount > 0 {
		selected.parameters.SiteWeights = weights[:min(*siteCount, len(weights))]
	}
	if *fill != 0 {
		selected.parameters.Fill = *fill
	}
	if *duration != 0 {
		selected.parameters.Duration = *duration
	}
	return replayWorkload(selected, output)
}

func (o *options) applyPreset(name string, hostCount int) error {
	if name == "week" {
		o.parameters, o.deployInterval = workload.NewFleetParameters(), weekDeployInterval
		o.parameters.Duration = 7 * 24 * time.Hour
		o.parameters.DeparturesPerHour *= float64(hostCount) / workload.FleetHostCount
		return nil
	}
	for _, preset := range workload.ListPresets() {
		if preset.Name == name {
			o.parameters = preset.Parameters
			return nil
		}
	}
	return fmt.Errorf("unknown preset %q: expected week, or one that `ringlet-testbed generate --help` lists", name)
}
