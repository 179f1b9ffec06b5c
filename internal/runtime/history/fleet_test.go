package history

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/platform/wakeup"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/timeline"
	"ringlet/internal/testing/simulator"
	"ringlet/internal/testing/simulator/network"
)

// backgroundDuration is the virtual time of each access to a store outside the event loop.
const backgroundDuration = 2 * time.Millisecond

// fleet runs the shipped Service, with a real directory, in each process of a simulated cluster.
type fleet struct {
	*simulator.Cluster
	t        *testing.T
	machines map[*network.Machine]*machine
	// handleStart, if not nil, follows the start of each process.
	handleStart func(*simulator.Host)
}

// machine is the history of one simulated machine. It implements clock.
type machine struct {
	fleet         *fleet
	dataDirectory string
	clockOffset   time.Duration
	isFull        bool
	// syncedSizes maps the path of each synced file to its size at that sync.
	syncedSizes sync.Map
	// isRecording applies from the next start. Without it, the process resembles a release that has no history.
	isRecording bool

	// The other fields belong to the newest process.
	node    *node.Node
	loop    env.Loop
	store   *Store
	service *Service
	// maxBackgroundCount is the highest number of concurrent background tasks.
	backgroundCount, maxBackgroundCount int
	pacingCount                         int
}

func startFleet(t *testing.T, options simulator.Options, hostCounts ...int) *fleet {
	f := &fleet{Cluster: simulator.NewForTest(t, options), t: t}
	f.AfterHostEvent = f.attachService
	for index, count := range hostCounts {
		f.AddHosts(string(rune('a'+index)), count)
	}
	f.Bootstrap()
	f.RunFor(time.Second)
	return f
}

func (f *fleet) getMachine(host *simulator.Host) *machine {
	if f.machines == nil {
		f.machines = map[*network.Machine]*machine{}
	}
	if f.machines[host.Machine] == nil {
		f.machines[host.Machine] = &machine{fleet: f, dataDirectory: f.t.TempDir(), isRecording: true}
	}
	return f.machines[host.Machine]
}

// attachService does nothing unless host has a new process.
func (f *fleet) attachService(host *simulator.Host) {
	m := f.getMachine(host)
	if m.node == host.Node || !host.IsRunning() {
		return
	}
	environment := host.NewEnvironment()
	m.node, m.loop, m.service = host.Node, environment.Loop, nil
	if f.handleStart != nil {
		f.handleStart(host)
	}
	if !m.isRecording {
		return
	}
	m.store = NewStore(m.dataDirectory, DefaultLimits)
	m.store.clock, m.store.syncPath = m, m.recordSync
	m.store.measureFreeBytes = func() (int64, error) {
		if m.isFull {
			return 0, nil
		}
		return minFreeBytes, nil
	}
	m.service = StartService(environment, host.Node, m.store, func(work, done func()) {
		m.backgroundCount++
		m.maxBackgroundCount = max(m.maxBackgroundCount, m.backgroundCount)
		environment.AfterFunc(backgroundDuration, func() {
			work()
			m.backgroundCount--
			environment.Post(done)
		})
	})
}

func (f *fleet) startHost(host *simulator.Host) {
	host.Start()
	f.attachService(host)
}

// stopHost is the orderly end of a daemon.
func (f *fleet) stopHost(host *simulator.Host) {
	host.RunOnLoop("stop", f.getMachine(host).service.Close)
	host.CrashKeeping(host.Disk.CountUnsynced())
}

// leaveCluster runs `ringlet leave`, and destroys the machine as soon as that returns.
func (f *fleet) leaveCluster(host *simulator.Host) {
	m := f.getMachine(host)
	var handOver func()
	handOver = func() {
		m.service.HandOver(func(err error) {
			if err == nil {
				f.AfterFunc(0, host.Destroy)
			} else {
				m.loop.AfterFunc(time.Second, handOver)
			}
		})
	}
	m.loop.Post(func() {
		host.Commands.LeaveCluster(func(err error) {
			if err == nil {
				handOver()
			}
		})
	})
}

func (f *fleet) getTime() time.Time { return time.Unix(1_800_000_000, 0).Add(f.Now()) }

func (f *fleet) startSearch(asker *simulator.Host, filter timeline.Filter, done func(api.History)) {
	m := f.getMachine(asker)
	m.loop.Post(func() {
		m.service.Searcher.Search(filter, timeline.ConvertTime(f.getTime()), func(history api.History, err error) {
			require.NoError(f.t, err)
			done(history)
		})
	})
}

func (f *fleet) searchHistory(asker *simulator.Host, filter timeline.Filter) (result api.History) {
	isDone := false
	f.startSearch(asker, filter, func(history api.History) { result, isDone = history, true })
	require.True(f.t, f.RunUntil(2*time.Minute, func() bool { return isDone }))
	return result
}

func (f *fleet) lookUpHolder(asker *simulator.Host, offset block.Offset, at time.Time) api.History {
	return f.searchHistory(asker, timeline.Filter{Offset: offset, At: timeline.ConvertTime(at)})
}

// passTime runs for duration, and returns the time in its middle.
func (f *fleet) passTime(duration time.Duration) time.Time {
	f.RunFor(duration)
	return f.getTime().Add(-duration / 2)
}

func (m *machine) readWallTime() time.Time { return m.fleet.getTime().Add(m.clockOffset) }

func (m *machine) computeWriteDelay() time.Duration { return batchDelay }

func (m *machine) paceSearch() { m.pacingCount++ }

func (m *machine) startTimer(delay time.Duration, work func()) wakeup.Timer {
	timer := simulatedTimer{env.NewTask(m.loop, work)}
	timer.Reset(delay)
	return timer
}

type simulatedTimer struct{ task *env.Task }

func (t simulatedTimer) Stop() (wasPending bool) {
	defer t.task.Cancel()
	return t.task.IsScheduled()
}

func (t simulatedTimer) Reset(delay time.Duration) (wasPending bool) {
	defer t.task.Reschedule(delay)
	return t.task.IsScheduled()
}

// readFiles returns the content of each segment by its path.
func (m *machine) readFiles() map[string][]byte {
	paths, err := filepath.Glob(filepath.Join(m.dataDirectory, DirectoryName, "*"))
	require.NoError(m.fleet.t, err)
	files := map[string][]byte{}
	for _, path := range paths {
		files[path], err = os.ReadFile(path)
		require.NoError(m.fleet.t, err)
	}
	return files
}

// writeFiles copies files over the directory, as `cp -a` does.
func (m *machine) writeFiles(files map[string][]byte) {
	require.NoError(m.fleet.t, os.MkdirAll(filepath.Join(m.dataDirectory, DirectoryName), 0o700))
	for path, content := range files {
		require.NoError(m.fleet.t, os.WriteFile(path, content, 0o600))
	}
}

func (m *machine) recordSync(path string) error {
	status, err := os.Stat(path)
	if err == nil {
		m.syncedSizes.Store(path, status.Size())
	}
	return err
}

// dropUnsyncedBytes leaves the least that a power failure may leave.
func (m *machine) dropUnsyncedBytes() {
	for path := range m.readFiles() {
		size, _ := m.syncedSizes.LoadOrStore(path, int64(0))
		require.NoError(m.fleet.t, os.Truncate(path, size.(int64)))
	}
}

func (m *machine) deleteFiles() {
	require.NoError(m.fleet.t, os.RemoveAll(filepath.Join(m.dataDirectory, DirectoryName)))
}

func listIDs(history api.History) (ids []string) {
	for _, allocation := range history.Allocations {
		ids = append(ids, allocation.ID)
	}
	return ids
}
