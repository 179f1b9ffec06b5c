// Package replay runs a trace against real daemons and records the history.
// Load is open-loop: each request is sent at its scheduled time, whether or not
// earlier requests for other containers were answered.
//
// In a multi-machine run, every machine replays the same trace from a common
// start time and drives only its own daemons. The drivers never communicate.
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"ringlet/internal/platform/fdtable"
	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/network"
	"ringlet/internal/testing/testbed/trace"
)

// journalFile is the uncompressed copy of a shard, from which a driver resumes.
const journalFile = "journal.jsonl"

// Config describes a run.
type Config struct {
	// Cluster takes its CIDR and Founders from the trace.
	Cluster cluster.Config
	// HistoryPath defaults to a file in the work directory.
	HistoryPath string
	// SampleInterval is the time between two samples of one host's free count.
	// Zero selects one that suits the number of hosts.
	SampleInterval time.Duration
	// ColdStartTimeout limits the wait until every founder serves.
	ColdStartTimeout time.Duration
	// SettleTimeout limits the wait, after the trace, for destroyed hosts' space.
	// A multi-machine run always waits this long.
	SettleTimeout time.Duration
	// TimesRecords records when each ring record reached the local hosts.
	TimesRecords bool
	// TimedOffsetStride, if above 1, limits that to the records whose first offset is a multiple of it.
	TimedOffsetStride uint32
	// ThrottledHostStride, if above 0, throttles one in that many of the founders that do not burst.
	ThrottledHostStride uint
	// Logf reports progress, and LogFault each fault. Both are required.
	Logf     func(format string, arguments ...any)
	LogFault func(history.Record)

	// In a multi-machine run, `ringlet init` runs at StartTime, and the trace
	// begins InitAllowance later.
	StartTime     time.Time
	InitAllowance time.Duration
	// ShouldResume continues a multi-machine run whose driver was killed.
	ShouldResume bool
}

// Driver replays one trace on one machine.
type Driver struct {
	config  Config
	header  trace.Header
	source  trace.Source
	cluster *cluster.Cluster
	writer  *history.Writer
	clock   clock
	loops   []*eventLoop
	budget  *connectionBudget
	// ctx ends with the run. abort ends it early, with a cause.
	ctx   context.Context
	abort context.CancelCauseFunc
	// observers counts the background goroutines that end with ctx.
	observers sync.WaitGroup
	// commands counts the client commands of the trace that have not ended.
	commands sync.WaitGroup

	// control orders the changes to the network and the topology. The two fields
	// after it belong to its tasks.
	control           serialQueue
	isPartitioned     bool
	stopDigestPolling context.CancelFunc

	mutex       sync.RWMutex
	hostsByName map[string]*hostDriver
	hosts       []*hostDriver
	unreclaimed []*destroyedHost
	// siteMembers holds the last localapi.Member of each name in the local sites.
	siteMembers sync.Map
}

// NewDriver prepares a run of source. The caller must call Close.
func NewDriver(config Config, source trace.Source) (*Driver, error) {
	header := source.Header()
	config.Cluster.CIDR, config.Cluster.Founders, config.Cluster.Depots = header.CIDR, header.Hosts, header.Depots
	for _, burst := range header.Bursts {
		config.Cluster.DedicatedHosts = append(config.Cluster.DedicatedHosts, burst.Hosts...)
	}
	if config.TimesRecords {
		config.Cluster.DaemonArguments = append(config.Cluster.DaemonArguments, "--log-level=debug", "--log-format=json")
	}
	daemons, err := cluster.New(config.Cluster)
	if err != nil {
		return nil, err
	}
	config.HistoryPath = cmp.Or(config.HistoryPath, filepath.Join(daemons.WorkDirectory(), "history.jsonl"))
	d := &Driver{
		config: config, header: header, source: source, cluster: daemons,
		hostsByName: map[string]*hostDriver{}, stopDigestPolling: func() {},
	}
	_ = fdtable.ReserveSlots(1 << 15) // After a failure the table grows on demand, which shows as driver lag.
	for range max(1, runtime.GOMAXPROCS(0)/processorsPerEventLoop) {
		loop, err := startEventLoop(&d.clock)
		if err != nil {
			return nil, errors.Join(err, d.Close())
		}
		d.loops = append(d.loops, loop)
	}
	for _, host := range daemons.Hosts() {
		d.getOrAddHost(host.Name).daemon.Store(host)
	}
	return d, nil
}

// Cluster returns the daemons of the run.
func (d *Driver) Cluster() *cluster.Cluster { return d.cluster }

// HistoryPath returns the file that Run writes.
func (d *Driver) HistoryPath() string { return d.config.HistoryPath }

// Close kills the daemons and removes their temporary files.
func (d *Driver) Close() error {
	for _, loop := range d.loops {
		loop.stopLoop()
	}
	return d.cluster.Close()
}

// Run starts the daemons, replays the trace, undoes the remaining faults,
// records the final state and kills the daemons.
func (d *Driver) Run(ctx context.Context) (err error) {
	d.ctx, d.abort = context.WithCancelCause(ctx)
	defer d.abort(nil)
	events := d.startReadAhead()
	if err := context.Cause(d.ctx); err != nil {
		return err
	}
	if d.budget, err = newConnectionBudget(len(d.hosts), d.config.Cluster.NetworkMode); err != nil {
		return err
	}
	previousRecords, err := d.openHistory()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.stopDaemons(), d.writer.Close()) }()

	if d.config.ShouldResume {
		err = d.resumeRun(previousRecords, events)
	} else {
		err = d.startCluster()
	}
	if err != nil {
		return err
	}
	d.startObservers()
	d.dispatchEvents(events)
	end := max(history.FromTraceTime(d.header.End), events.current.scheduled)
	if d.clock.sleepUntil(d.ctx, end) {
		d.settleCluster(end)
	}
	return context.Cause(d.ctx)
}

// openHistory creates the writer. When resuming, it first reads the journal.
func (d *Driver) openHistory() (previousRecords []history.Record, err error) {
	paths := []string{d.config.HistoryPath}
	journalPath := filepath.Join(d.cluster.WorkDirectory(), journalFile)
	if d.config.Cluster.IsMultiMachine() {
		paths = append(paths, journalPath)
	}
	if d.config.ShouldResume {
		err = history.ReadFile(journalPath, func(record history.Record) error {
			previousRecords = append(previousRecords, record)
			if record.Op == history.End {
				return errors.New("cannot resume a run that has ended")
			}
			return nil
		})
	} else if entries, _ := os.ReadDir(d.cluster.DataRoot()); len(entries) > 0 {
		err = fmt.Errorf("data root %s is not empty: remove its contents or choose another", d.cluster.DataRoot())
	}
	if err != nil {
		return nil, err
	}
	d.writer, err = history.Create(paths...)
	return previousRecords, err
}

// startCluster performs the cold start and sets the clock's origin.
func (d *Driver) startCluster() error {
	d.config.Logf("starting %d daemons, network mode %s", len(d.hosts), d.config.Cluster.NetworkMode)
	if variables := d.cluster.DaemonEnvironment(); len(variables) > 0 {
		d.config.Logf("the daemons run with %q", variables)
	}
	launchTime := time.Now()
	ctx, cancel := context.WithTimeout(d.ctx, d.config.ColdStartTimeout+max(0, time.Until(d.config.StartTime)))
	defer cancel()
	if d.config.Cluster.IsMultiMachine() {
		d.clock = newClock(time.Until(d.config.StartTime) + d.config.InitAllowance)
	}
	if err := d.cluster.StartDaemons(ctx); err != nil {
		return err
	}
	if d.config.Cluster.IsMultiMachine() {
		d.clock.sleepUntil(ctx, -history.ToMicroseconds(d.config.InitAllowance))
		launchTime = time.Now()
	}
	initTime := time.Now()
	loadBefore, loadErr := d.readMachineLoad()
	if err := d.cluster.RunInit(ctx); err != nil {
		return err
	}
	if err := d.cluster.WaitUntilServing(ctx); err != nil {
		return err
	}
	if !d.config.Cluster.IsMultiMachine() {
		d.clock = newClock(resourceSweepLead.Duration() + time.Duration(len(d.hosts))*time.Millisecond)
	}
	run := &history.Run{
		Trace:        d.selectLocalHeader(),
		NetworkMode:  string(d.config.Cluster.NetworkMode),
		MachineIndex: d.config.Cluster.MachineIndex,
		MachineCount: max(1, len(d.config.Cluster.Machines)),

		TimedOffsetStride:     d.config.TimedOffsetStride,
		IsPollingContinuously: d.hasExternalPartitions(),
	}
	if err := d.clock.saveOrigin(run); err != nil {
		return err
	}
	coldStart := history.Record{Op: history.ColdStart, At: d.clock.toOffset(launchTime)}
	coldStart.SetTimes(d.clock.toOffset(initTime), d.clock.getElapsed())
	d.writer.Append(history.Record{Op: history.Begin, At: coldStart.At, Detail: &history.Detail{Run: run}})
	d.writer.Append(coldStart)
	if loadErr == nil {
		_, _ = d.recordMachineLoad(loadBefore) // sampleMachineLoad reports a failure
	}
	d.forEachHost(func(host *hostDriver) {
		host.setState(running)
		host.recordServing(ctx)
		host.sender.openConnections(1)
	})
	d.config.Logf("all daemons serve %.1f s after init; replaying the trace", coldStart.Duration.Seconds())
	return nil
}

// selectLocalHeader returns the header without other machines' hosts.
func (d *Driver) selectLocalHeader() trace.Header {
	header := d.header
	header.Hosts, header.Bursts = nil, nil
	for _, host := range d.cluster.Hosts() {
		header.Hosts = append(header.Hosts, trace.Host{Name: host.Name, Site: host.Site})
	}
	for _, burst := range d.header.Bursts {
		hosts := d.findHosts(burst.Hosts)
		burst.Hosts = nil
		for _, host := range hosts {
			burst.Hosts = append(burst.Hosts, host.name)
		}
		header.Bursts = append(header.Bursts, burst)
	}
	return header
}

func (d *Driver) startObservers() {
	d.observers.Go(d.sampleHosts)
	d.observers.Go(d.probeDisk)
	d.observers.Go(d.sampleMachineLoad)
	d.observers.Go(func() {
		// Counting ticks excludes the time in which this process was frozen.
		for sleepFor(d.ctx, time.Second) {
			for _, host := range d.listHosts() {
				host.sender.expireRequests(time.Second)
			}
		}
	})
	d.observers.Go(d.watchReclaims)
	d.observers.Go(d.watchVoters)
	d.startThrottling()
	d.observers.Go(func() {
		at := history.FromTraceTime(d.header.MeasureFrom) - resourceSweepLead
		if d.clock.sleepUntil(d.ctx, at) {
			d.forEachHost((*hostDriver).recordResources)
		}
	})
	for _, burst := range d.header.Bursts {
		d.observers.Go(func() { d.prepareBurst(burst) })
	}
	if d.config.Cluster.IsMultiMachine() {
		d.observers.Go(d.recordProgress)
		d.observers.Go(d.probeRoundTrips)
	}
	if d.hasExternalPartitions() {
		d.observers.Go(d.pollDigestsContinuously)
	}
}

func (d *Driver) hasExternalPartitions() bool {
	return d.config.Cluster.IsMultiMachine() && d.config.Cluster.NetworkMode == network.ModeDirect
}

// stopDaemons kills the daemons, which also ends every request in flight, and
// waits until nothing more can be recorded.
func (d *Driver) stopDaemons() error {
	d.abort(nil)
	for _, loop := range d.loops {
		loop.discardTasks()
	}
	d.control.waitUntilIdle()
	d.forEachHost(func(host *hostDriver) {
		host.faults.waitUntilIdle()
		host.setState(stopped)
	})
	err := d.cluster.KillDaemons()
	d.commands.Wait()
	d.observers.Wait()
	d.forEachHost(func(host *hostDriver) {
		host.sender.waitUntilIdle(context.Background())
		host.sender.closeIdleConnections(0)
	})
	return err
}
