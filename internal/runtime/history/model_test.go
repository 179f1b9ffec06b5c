package history

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/timeline"
	"ringlet/internal/testing/simulator"
)

var (
	firstSeed = flag.Uint64("history-first-seed", 1, "the first seed of TestAnswersAgreeWithTheModel")
	seedCount = flag.Uint64("history-seed-count", 60, "the number of seeds of TestAnswersAgreeWithTheModel")
)

// timeTolerance allows for the rounding of times to milliseconds.
const timeTolerance = 2 * time.Millisecond

// holding is what the clients know about one allocation. The container had the address
// at least from granted to releasing, and at most from requested to released. A zero time has not come.
type holding struct {
	host                                    *simulator.Host
	id                                      string
	offset                                  block.Offset
	requested, granted, releasing, released time.Time
}

func isBetween(start, at, end time.Time, margin time.Duration) bool {
	return !start.IsZero() && at.After(start.Add(-margin)) && (end.IsZero() || at.Before(end.Add(margin)))
}

func (h *holding) isCertainAt(at time.Time) bool {
	return isBetween(h.granted, at, h.releasing, -timeTolerance)
}

func (h *holding) isPossibleAt(at time.Time) bool {
	return isBetween(h.requested, at, h.released, timeTolerance)
}

func (h *holding) isListedAs(allocation api.PastAllocation) bool {
	return h.id == allocation.ID && h.host.Config.Name == allocation.Host.Name
}

// model runs clients and faults, and knows who really held each address.
type model struct {
	*fleet
	holdings []*holding
	// requestTimes holds the time of each request that has no reply.
	requestTimes map[containerKey]time.Time
	startTime    time.Time
	// samples holds a time shortly after each step.
	samples []time.Time
}

type containerKey struct {
	host *simulator.Host
	id   string
}

func startModel(t *testing.T, seed uint64) *model {
	shapes := [][]int{{3}, {5}, {3, 3}, {4, 1}}
	f := startFleet(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/27"}, shapes[seed%uint64(len(shapes))]...)
	m := &model{fleet: f, requestTimes: map[containerKey]time.Time{}, startTime: f.getTime()}
	f.handleStart = m.recordRestoredAllocations
	return m
}

// recordRestoredAllocations adds those that no client was told about, or whose release the disk has lost.
func (m *model) recordRestoredAllocations(host *simulator.Host) {
	allocations, _ := host.Node.Allocator.ListAllocations()
	for _, allocation := range allocations {
		m.holdings = append(m.holdings, &holding{host: host, id: allocation.ID, offset: allocation.Offset, requested: m.getTime()})
	}
}

func drawElement[Element any](m *model, elements ...Element) Element {
	return elements[m.Random.IntN(len(elements))]
}

func (m *model) drawHost() *simulator.Host {
	return drawElement(m, m.FilterHosts((*simulator.Host).IsAlive)...)
}

func (m *model) drawOffset() block.Offset { return 2 + m.Random.Uint32N(m.Block.Size()-3) }

// changeContainer starts or stops a container. Few IDs and static addresses make an ID return to its address.
func (m *model) changeContainer(host *simulator.Host) {
	key, requested := containerKey{host, drawElement(m, "web", "batch", "db", "job")}, m.getTime()
	if !host.IsRunning() || host.IsPaused() || requested.Before(m.requestTimes[key].Add(2*simulator.ReplyTimeout)) {
		return
	}
	if _, isAllocated := host.Node.Allocator.LookupID(key.id); isAllocated {
		m.releaseContainer(key)
		return
	}
	m.requestTimes[key] = requested
	var call *simulator.Call[block.Offset]
	if m.Random.IntN(2) == 0 {
		call = host.ClaimInNamespace(key.id, 2+m.Random.Uint32N(4), 0)
	} else {
		call = host.Allocate(key.id)
	}
	call.HandleReply = func() {
		if delete(m.requestTimes, key); call.Err == nil {
			m.holdings = append(m.holdings, &holding{host: host, id: key.id, offset: call.Result, requested: requested, granted: m.getTime()})
		}
	}
}

func (m *model) releaseContainer(key containerKey) {
	m.requestTimes[key] = m.getTime()
	ended := slices.DeleteFunc(slices.Clone(m.holdings), func(known *holding) bool {
		return known.host != key.host || known.id != key.id || !known.released.IsZero()
	})
	for _, known := range ended {
		if known.releasing.IsZero() {
			known.releasing = m.getTime()
		}
	}
	call := key.host.Release(key.id)
	call.HandleReply = func() {
		if delete(m.requestTimes, key); call.Err == nil {
			for _, known := range ended {
				known.released = m.getTime()
			}
		}
	}
}

// endContainers precedes the destruction of host, or the restore of its disk.
func (m *model) endContainers(host *simulator.Host) {
	for _, known := range m.holdings {
		if known.host == host && known.released.IsZero() {
			known.released = m.getTime()
			if known.releasing.IsZero() {
				known.releasing = m.getTime()
			}
		}
	}
}

func (m *model) scheduleUndo(undo func()) {
	m.AfterFunc(drawElement(m, 0, 300*time.Millisecond, 3*time.Second, 20*time.Second), undo)
}

// restartHost starts host on a right clock, because nothing can detect a clock that is wrong for a whole process.
func (m *model) restartHost(host *simulator.Host) {
	if !host.IsRunning() {
		m.getMachine(host).clockOffset = 0
		m.startHost(host)
	}
}

// cutPower loses a random tail of each file, or leaves zeros in its place.
func (m *model) cutPower(host *simulator.Host) {
	host.CutPower()
	files := m.getMachine(host).readFiles()
	for _, path := range slices.Sorted(maps.Keys(files)) {
		keptCount := drawElement(m, 0, len(files[path]), m.Random.IntN(len(files[path])+1))
		if clear(files[path][keptCount:]); m.Random.IntN(2) == 0 {
			files[path] = files[path][:keptCount]
		}
	}
	m.getMachine(host).writeFiles(files)
	m.scheduleUndo(func() { m.restartHost(host) })
}

func (m *model) injectFault(host *simulator.Host) {
	machine, isRemovable := m.getMachine(host), host != m.Hosts[0] && len(m.FilterHosts((*simulator.Host).IsDestroyed)) == 0
	switch kind := m.Random.IntN(15); kind {
	case 0, 1:
		host.Crash()
		machine.isRecording = kind == 0 || m.Random.IntN(2) == 0
		m.scheduleUndo(func() { m.restartHost(host) })
	case 2, 3:
		m.cutPower(host)
	case 4:
		host.Pause()
		m.scheduleUndo(host.Resume)
	case 5:
		m.Isolate(host)
		m.scheduleUndo(m.Heal)
	case 6:
		m.IsolateSite(host.Config.Site)
		m.scheduleUndo(m.Heal)
	case 7:
		m.CutOneWay(m.FilterHosts(func(other *simulator.Host) bool { return other.Config.Site == host.Config.Site }), []*simulator.Host{host})
		m.scheduleUndo(m.Heal)
	case 8:
		drawElement(m, host.BreakDisk, host.HangDisk)()
		m.scheduleUndo(host.RepairDisk)
	case 9:
		machine.isFull = true
		m.scheduleUndo(func() { machine.isFull = false })
	case 10, 11:
		machine.clockOffset = drawElement(m, time.Hour, -time.Hour, 60*24*time.Hour, -60*24*time.Hour)
		m.scheduleUndo(func() { machine.clockOffset = 0 })
	case 12:
		backup := machine.readFiles()
		m.scheduleUndo(drawElement(m, machine.deleteFiles, func() { machine.writeFiles(backup) }))
	case 13:
		if id := host.ID(); isRemovable && !id.IsZero() {
			m.endContainers(host)
			host.Destroy()
			m.scheduleUndo(func() { m.Hosts[0].Reclaim(true, id) })
		}
	default:
		m.changeMembers(host, isRemovable)
	}
}

// changeMembers adds a host, and may let host leave.
func (m *model) changeMembers(host *simulator.Host, isRemovable bool) {
	m.AddHost(host.Config.Site)
	if isRemovable && m.canSearch(host) {
		for _, id := range host.ListContainers() {
			m.releaseContainer(containerKey{host, id})
		}
		m.leaveCluster(host)
	}
}

func (m *model) canSearch(host *simulator.Host) bool {
	machine := m.getMachine(host)
	return host.IsRunning() && !host.IsPaused() && machine.node == host.Node && machine.service != nil && host.Node.Replica.Genesis() != nil
}

// runSteps starts and stops containers. faultRate is the share of the steps that have a fault.
func (m *model) runSteps(stepCount int, faultRate float64) {
	for range stepCount {
		if m.Random.Float64() < faultRate {
			m.injectFault(m.drawHost())
		}
		for range 3 {
			m.changeContainer(m.drawHost())
		}
		m.samples = append(m.samples, m.passTime(drawElement(m, 20*time.Millisecond, 300*time.Millisecond, 2*time.Second, 6*time.Second)))
		if asker := m.drawHost(); m.canSearch(asker) && m.Random.IntN(3) == 0 {
			filter := timeline.Filter{Offset: drawElement(m, 2+m.Random.Uint32N(4), m.drawOffset())}
			if m.Random.IntN(4) > 0 {
				filter.At = timeline.ConvertTime(drawElement(m, m.samples[len(m.samples)-1], drawElement(m, m.samples...)))
			}
			askedAt := m.getTime()
			m.startSearch(asker, filter, func(history api.History) { m.checkAnswer(filter, askedAt, history) })
		}
	}
}

// checkAnswer compares history with the model at Filter.At, or else at each sample before askedAt.
func (m *model) checkAnswer(filter timeline.Filter, askedAt time.Time, history api.History) {
	if filter.At != 0 {
		m.checkHolders(filter.Offset, filter.At.ToUTC(), history.Allocations, history.IsComplete)
		return
	}
	for _, at := range m.samples {
		if !at.Before(askedAt) {
			break
		}
		isInGap := slices.ContainsFunc(history.Gaps, func(gap api.Interval) bool { return isBetween(gap.Start, at, gap.End, timeTolerance) })
		if !isInGap && isBetween(history.RecordedSince, at, askedAt, 0) {
			holders := slices.DeleteFunc(slices.Clone(history.Allocations), func(allocation api.PastAllocation) bool {
				// Only an incomplete answer lists an allocation with the times of a wrong clock.
				isMisdated := !history.IsComplete && allocation.Start.Before(m.startTime.Add(-time.Minute))
				return isMisdated || !isBetween(allocation.Start, at, allocation.End, time.Millisecond)
			})
			m.checkHolders(filter.Offset, at, holders, true)
		}
	}
}

func (m *model) checkHolders(offset block.Offset, at time.Time, holders []api.PastAllocation, isComplete bool) {
	for _, holder := range holders {
		isPossible := slices.ContainsFunc(m.holdings, func(known *holding) bool {
			return known.offset == offset && known.isListedAs(holder) && known.isPossibleAt(at)
		})
		require.True(m.t, isPossible, "offset %d at %s: the history names %+v; the model has %s", offset, at, holder, m.formatHoldings(offset))
	}
	for _, known := range m.holdings {
		if isComplete && known.offset == offset && known.isCertainAt(at) {
			require.True(m.t, slices.ContainsFunc(holders, known.isListedAs),
				"offset %d at %s: a complete answer has %+v; the model has %s", offset, at, holders, m.formatHoldings(offset))
		}
	}
}

func (m *model) formatHoldings(offset block.Offset) (text string) {
	for _, known := range m.holdings {
		if known.offset == offset {
			text += fmt.Sprintf("\n%s on %s: %v", known.id, known.host, []time.Time{known.requested, known.granted, known.releasing, known.released})
		}
	}
	return text
}

// checkAllAddresses returns the number of addresses whose whole history is complete.
func (m *model) checkAllAddresses(asker *simulator.Host) (completeCount int) {
	for offset := block.Offset(2); offset < m.Block.Size()-1; offset++ {
		filter, askedAt := timeline.Filter{Offset: offset}, m.getTime()
		history := m.searchHistory(asker, filter)
		if m.checkAnswer(filter, askedAt, history); history.IsComplete {
			completeCount++
		}
	}
	return completeCount
}

func TestAnswersAgreeWithTheModel(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := startModel(t, seed)
			m.runSteps(60, drawElement(m, 0.1, 0.3, 0.6))
			m.RunFor(time.Minute)
			if askers := m.FilterHosts(m.canSearch); len(askers) > 0 {
				m.checkAllAddresses(askers[0])
			}
		})
	}
}

func TestHealthyFleetHasNoGaps(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		m := startModel(t, seed)
		m.runSteps(30, 0)
		m.changeMembers(m.Hosts[1], true)
		require.True(t, m.RunUntil(time.Minute, m.Hosts[1].IsDestroyed), "seed %d", seed)
		m.runSteps(30, 0)
		m.RunFor(5 * time.Second)
		require.EqualValues(t, m.Block.Size()-3, m.checkAllAddresses(m.Hosts[0]), "seed %d", seed)
	}
}
