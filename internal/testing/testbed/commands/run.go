package commands

import (
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/network"
	"ringlet/internal/testing/testbed/replay"
	"ringlet/internal/testing/testbed/trace"
)

const (
	automaticMode network.Mode = "auto"
	// minProcessorCount keeps a scheduler slot free while an event loop and the
	// disk probe each block one in a system call.
	minProcessorCount = 4
	// driverGCPercent makes garbage collections, which delay requests, rare.
	driverGCPercent = 400
)

// runOptions are the flags of the commands that start daemons.
type runOptions struct {
	config          replay.Config
	report          reportOptions
	machines        machineOptions
	isVerbose       bool
	shouldKeepFiles bool
}

// attachToCommand adds the flags, and makes command select the network mode
// before it runs.
func (o *runOptions) attachToCommand(command *cobra.Command, defaultMode network.Mode) {
	flags, daemons := command.Flags(), &o.config.Cluster
	flags.StringVar(&o.config.HistoryPath, "history", "", "write the history to `FILE`, compressed if it ends in .zst (default: in the work directory)")
	flags.StringVar(&daemons.RingletPath, "ringlet", "", "`PATH` of the ringlet executable (default: beside this one, then on PATH)")
	flags.StringVar(&daemons.OldRingletPath, "old-ringlet", "", "`PATH` of the executable that each founder runs until its upgrade")
	flags.BoolVar(&o.config.TimesRecords, "time-records", true, "time each ring record through the daemons' debug logs; without it, a heal under load cannot pass")
	flags.Uint32Var(&o.config.TimedOffsetStride, "time-every", 1, "time only the ring records whose first offset is a multiple of `N`, which keeps a large run's history small")
	flags.StringVar((*string)(&daemons.NetworkMode), "network", string(defaultMode), "how partitions are applied: auto, nftables, proxy or direct")
	flags.DurationVar(&daemons.Delays.BetweenSites, "site-delay", 0, "one-way delay between sites; selects the proxy")
	flags.DurationVar(&daemons.Delays.InsideSite, "local-delay", 0, "one-way delay inside a site; selects the proxy")
	flags.UintVar(&o.config.ThrottledHostStride, "throttle-every", 0, "in the measured phase, every `N`th founder that does not burst runs for only 10 ms of each 50 ms")
	flags.StringVar(&daemons.WorkDirectory, "work-dir", "", "`DIRECTORY` for logs and the fence hook (default: temporary, removed after a clean run)")
	flags.StringVar(&daemons.DataRoot, "data-root", "", "`DIRECTORY` for the daemons' data directories (default: in the work directory)")
	flags.StringArrayVar(&daemons.DaemonArguments, "daemon-arg", nil, "extra `ARGUMENT` for every daemon; repeatable")
	flags.StringArrayVar(&daemons.DaemonEnvironment, "daemon-env", nil, "`NAME=VALUE` for every daemon's environment; repeatable")
	flags.DurationVar(&o.config.SampleInterval, "sample-interval", 0, "time between status samples of one host (default: 5 ms per host, at least 250 ms)")
	flags.DurationVar(&o.config.ColdStartTimeout, "cold-start-timeout", 2*time.Minute, "give up if the founders do not all serve by then")
	flags.DurationVar(&o.config.SettleTimeout, "settle-timeout", time.Minute, "wait after the trace for destroyed hosts' space; a multi-machine run always waits this long")
	flags.BoolVar(&o.shouldKeepFiles, "keep", false, "keep the temporary work directory")
	flags.BoolVarP(&o.isVerbose, "verbose", "v", o.isVerbose, "print each fault")
	o.report.addFlags(flags)
	o.machines.addFlags(flags, &o.config)
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if err := o.machines.applyToConfig(command.Context(), &o.config); err != nil {
			return err
		}
		return o.selectNetworkMode(command)
	}
}

// selectNetworkMode resolves the automatic mode. For nftables on one machine it runs the whole
// command again in a private network namespace, and returns its exitStatus.
func (o *runOptions) selectNetworkMode(command *cobra.Command) error {
	daemons := &o.config.Cluster
	if daemons.NetworkMode == automaticMode {
		switch {
		case daemons.Delays != network.Delays{}:
			daemons.NetworkMode = network.ModeProxy
		case daemons.IsMultiMachine():
			daemons.NetworkMode = network.ModeDirect
		case network.IsInNamespace() || network.ProbeNftables() == nil:
			daemons.NetworkMode = network.ModeNftables
		default:
			daemons.NetworkMode = network.ModeProxy
		}
	}
	if daemons.NetworkMode != network.ModeNftables || network.IsInNamespace() || daemons.IsMultiMachine() {
		return nil
	}
	exitCode, err := network.RunInNamespace(command.Context())
	if err != nil {
		return err
	}
	return exitStatus(exitCode)
}

// rejectOverwrite returns an error if an output flag names traceFile.
func (o *runOptions) rejectOverwrite(traceFile *os.File) error {
	traceInfo, err := traceFile.Stat()
	if err != nil {
		return err
	}
	for _, path := range []string{o.config.HistoryPath, o.report.plotPath} {
		if info, err := os.Stat(path); err == nil && os.SameFile(info, traceInfo) {
			return fmt.Errorf("output file %s is the trace itself: choose another", path)
		}
	}
	return nil
}

// runTrace replays source and, unless it wrote only a shard, checks the history.
func (o *runOptions) runTrace(command *cobra.Command, source trace.Source) error {
	runtime.GOMAXPROCS(max(minProcessorCount, runtime.GOMAXPROCS(0)))
	defaultGCPercent := debug.SetGCPercent(driverGCPercent)
	_ = cluster.RaisePriority() // without root, the report shows the resulting driver lag
	logger := log.New(command.ErrOrStderr(), "", 0)
	o.config.Logf = logger.Printf
	o.config.LogFault = func(fault history.Record) {
		if o.isVerbose || fault.Message != "" {
			logger.Print(describeFault(fault))
		}
	}
	if len(source.Header().Depots.Sites) > 0 && !command.Flags().Changed("network") {
		o.config.Cluster.NetworkMode = network.ModeProxy
	}
	driver, err := replay.NewDriver(o.config, source)
	if err != nil {
		return err
	}
	err = driver.Run(command.Context())
	debug.SetGCPercent(defaultGCPercent)
	if err == nil && o.config.Cluster.IsMultiMachine() {
		logger.Printf("wrote the shard %s; run `ringlet-testbed check` on the shards of all machines", driver.HistoryPath())
	} else if err == nil {
		err = o.report.checkHistory(command.OutOrStdout(), driver.HistoryPath())
	}
	if logs, _ := os.ReadDir(driver.Cluster().LogDirectory()); len(logs) > 0 && (err != nil || o.shouldKeepFiles) {
		driver.Cluster().KeepFiles()
		logger.Printf("the daemons' logs are kept in %s", driver.Cluster().LogDirectory())
	}
	if closeErr := driver.Close(); closeErr != nil {
		logger.Printf("clean up: %v", closeErr)
	}
	return err
}

func describeFault(fault history.Record) string {
	description := fmt.Sprintf("%7.1f s  %s", fault.At.Seconds(), fault.Op)
	if fault.Host != "" {
		description += fmt.Sprintf(" %q", fault.Host)
	}
	if fault.Op == trace.Partition {
		description += fmt.Sprintf(" %.200s", fmt.Sprintf("%q", fault.Groups))
	}
	if fault.OneWay {
		description += ", one way"
	}
	if fault.Message != "" {
		description += ": " + fault.Message
	}
	return description
}
