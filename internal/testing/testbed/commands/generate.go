package commands

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ringlet/internal/testing/testbed/trace"
	"ringlet/internal/testing/testbed/workload"
)

// newWorkloadFlags binds flags to p, with its current values as their defaults.
func newWorkloadFlags(p *workload.Parameters) *pflag.FlagSet {
	scaled := fmt.Sprintf(", per %d hosts", workload.FleetHostCount)
	flags := pflag.NewFlagSet("workload", pflag.ContinueOnError)
	flags.Uint64Var(&p.Seed, "seed", p.Seed, "random seed")
	flags.IntVar(&p.HostCount, "hosts", p.HostCount, "number of founding hosts")
	flags.Float64SliceVar(&p.SiteWeights, "site-weights", p.SiteWeights, "relative sizes of the sites a, b, c...")
	flags.IntVar(&p.DepotCount, "depots", p.DepotCount, "small sites that reach only those sites; their hosts count toward --hosts"+scaled)
	flags.IntVar(&p.MaxDepotHostCount, "max-depot-hosts", p.MaxDepotHostCount, "size of the largest depot")
	flags.IntVar(&p.DepotKilobitsPerSecond, "depot-kbit", p.DepotKilobitsPerSecond, "rate of each direction of a depot's link, in kbit/s")
	flags.Float64Var(&p.StableShare, "stable-share", p.StableShare, "share of the block and of the starts whose address moves between hosts, in a large fleet's preset")
	flags.Float64Var(&p.JoinShare, "join-share", p.JoinShare, "size of the mass join of a large fleet's preset, as a share of --hosts")
	flags.TextVar(&p.CIDR, "cidr", p.CIDR, "address `BLOCK` (default: from --addresses-per-host)")
	flags.IntVar(&p.AddressesPerHost, "addresses-per-host", p.AddressesPerHost, "approximate size of the default block, per host")
	flags.Float64Var(&p.PeakFill, "peak-fill", p.PeakFill, "fill after 70% of the measured phase, which may exceed 1; 0 keeps --fill")
	flags.Float64Var(&p.StartHostShare, "start-host-share", p.StartHostShare, "share of the hosts that gets all steady starts, while releases hit any host; 0 follows each host's demand")
	flags.DurationVar(&p.StartHostInterval, "start-host-interval", p.StartHostInterval, "time after which --start-host-share selects other hosts")
	flags.StringVar(&p.StartSite, "start-site", p.StartSite, "site from which --start-host-share selects (default: all)")
	flags.DurationVar(&p.UpgradeDuration, "upgrade-duration", p.UpgradeDuration, "time in which every founder is upgraded from --old-ringlet; 0 upgrades none")
	flags.DurationVar(&p.GrowthTime, "growth-time", p.GrowthTime, "when a second block is added, before a reservation and IPv6; 0 omits all three")
	flags.IntVar(&p.BurstCount, "bursts", p.BurstCount, "number of successive bursts, each on other hosts")
	flags.BoolVar(&p.HasFloors, "floors", p.HasFloors, "repeat each burst against a minimal fdatasync server, then against one that does not sync")
	flags.Float64Var(&p.Fill, "fill", p.Fill, "share of the block in use, 0 to 1")
	flags.Float64Var(&p.HotSiteShare, "hot-site-share", p.HotSiteShare, "share of all containers that run in the last site")
	flags.DurationVar(&p.Duration, "duration", p.Duration, "length of the measured phase")
	flags.Float64Var(&p.StartsPerMinute, "starts-per-minute", p.StartsPerMinute, "steady start rate"+scaled)
	flags.Float64Var(&p.WarmUpPerSecond, "warm-up-per-second", p.WarmUpPerSecond, "start rate that fills the block"+scaled)
	flags.DurationVar(&p.RestTime, "rest-time", p.RestTime, "unmeasured steady load after the warm-up")
	flags.Float64Var(&p.DeparturesPerHour, "departures-per-hour", p.DeparturesPerHour, "hosts replaced per hour, alternately by destroy and leave")
	flags.IntVar(&p.KillCount, "kills", p.KillCount, "number of daemons killed and restarted")
	flags.IntVar(&p.PauseCount, "pauses", p.PauseCount, "number of daemons paused and resumed")
	flags.IntVar(&p.RebootCount, "reboots", p.RebootCount, "number of reboots")
	flags.IntVar(&p.DiskFaultCount, "disk-faults", p.DiskFaultCount, "number of data directories wiped or rolled back")
	flags.StringSliceVar(&p.Splits, "splits", p.Splits, "partitions, in order: "+strings.Join(workload.SplitKinds, ", "))
	flags.DurationVar(&p.SplitDuration, "split-duration", p.SplitDuration, "length of each partition")
	flags.DurationVar(&p.SplitShift, "split-shift", p.SplitShift, "time by which each partition is moved from the middle of its period")
	flags.DurationVar(&p.QuietAfterHeal, "quiet-after-heal", p.QuietAfterHeal, "suspend the load after each heal, to time convergence exactly")
	flags.DurationVar(&p.BurstDuration, "burst-duration", p.BurstDuration, "length of the deploy burst; 0 omits it")
	flags.IntVar(&p.BurstHostCount, "burst-hosts", p.BurstHostCount, "number of bursting hosts"+scaled)
	flags.IntVar(&p.BurstContainerCount, "burst-containers", p.BurstContainerCount, "starts on each bursting host")
	flags.IntVar(&p.BurstFreeLimit, "burst-free-limit", p.BurstFreeLimit, "bursting hosts begin with fewer free addresses than this")
	flags.StringVar(&p.DonorFault, "donor-fault", p.DonorFault, "pause or kill the likely donors at the peak of the burst")
	flags.IntVar(&p.DonorFaultCount, "donor-faults", p.DonorFaultCount, "number of donors that --donor-fault hits"+scaled)
	flags.IntVar(&p.FragmentCount, "fragments", p.FragmentCount, "scattered addresses claimed first, each adding two ranges"+scaled)
	flags.BoolVar(&p.ShouldReleaseFragments, "release-fragments", p.ShouldReleaseFragments, "release those addresses in the measured phase")
	flags.BoolVar(&p.ShouldOmitMassFailure, "without-mass-failure", p.ShouldOmitMassFailure, "omit the mass failure of a preset, for comparison")
	flags.BoolVar(&p.HasExternalPowerLoss, "external-power-loss", p.HasExternalPowerLoss, "omit the kills and reboots of a preset's power losses, to inject real ones")
	return flags
}

// addWorkloadFlags adds the flags that buildGenerator reads, and lists the presets.
func addWorkloadFlags(command *cobra.Command) {
	defaults := workload.NewFleetParameters()
	command.Flags().AddFlagSet(newWorkloadFlags(&defaults))
	command.Long = command.Short + ".\nFlags override the preset; the defaults shown are those of \"fleet\".\n\nPresets:"
	for _, preset := range workload.ListPresets() {
		command.Long += fmt.Sprintf("\n  %-20s %s", preset.Name, preset.Description)
	}
}

// buildGenerator applies the workload flags that were set to the preset that
// arguments name, or to the first preset.
func buildGenerator(command *cobra.Command, arguments []string) (trace.Source, error) {
	var names []string
	for _, preset := range workload.ListPresets() {
		if len(arguments) > 0 && !strings.EqualFold(arguments[0], preset.Name) {
			names = append(names, preset.Name)
			continue
		}
		if err := copyChangedFlags(newWorkloadFlags(&preset.Parameters), command.Flags()); err != nil {
			return nil, err
		}
		return workload.NewGenerator(preset.Parameters)
	}
	return nil, fmt.Errorf("unknown preset %q: expected one of %s", arguments[0], strings.Join(names, ", "))
}

func copyChangedFlags(destination, source *pflag.FlagSet) (err error) {
	destination.VisitAll(func(flag *pflag.Flag) {
		given := source.Lookup(flag.Name)
		if !given.Changed {
			return
		}
		if slice, isSlice := given.Value.(pflag.SliceValue); isSlice {
			err = errors.Join(err, flag.Value.(pflag.SliceValue).Replace(slice.GetSlice()))
		} else {
			err = errors.Join(err, flag.Value.Set(given.Value.String()))
		}
	})
	return err
}

func newGenerateCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:   "generate [PRESET]",
		Short: "Write a workload as a trace",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			generator, err := buildGenerator(command, arguments)
			if err != nil {
				return err
			}
			if outputPath == "" {
				return trace.Write(command.OutOrStdout(), generator)
			}
			file, err := os.Create(outputPath)
			if err != nil {
				return err
			}
			return errors.Join(trace.Write(file, generator), file.Close())
		},
	}
	addWorkloadFlags(command)
	command.Flags().StringVarP(&outputPath, "output", "o", "", "write the trace to `FILE` (default: standard output)")
	return command
}
