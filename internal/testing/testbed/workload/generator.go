package workload

import (
	"container/heap"
	"io"
	"math/rand/v2"
	"time"

	"ringlet/internal/testing/testbed/trace"
)

// Generator is a trace.Source that runs a discrete-event model of the fleet. Its
// memory depends on the number of live containers, not on the trace's length.
type Generator struct {
	parameters Parameters
	header     trace.Header
	random     *rand.Rand
	// measureFrom and end bound the measured phase.
	measureFrom, end time.Duration

	now     time.Duration
	actions actionHeap
	output  []trace.Event

	fleet
	population
	// quietUntil suspends the steady load.
	quietUntil time.Duration
}

// NewGenerator returns the trace that parameters define.
func NewGenerator(parameters Parameters) (*Generator, error) {
	if err := parameters.validateRanges(); err != nil {
		return nil, err
	}
	g := &Generator{parameters: parameters, random: rand.New(rand.NewPCG(parameters.Seed, 0))}
	g.header.CIDR = parameters.selectCIDR()
	g.createFounders()
	if parameters.script != nil {
		parameters.script(g)
	} else {
		g.schedulePhases()
	}
	return g, nil
}

func (g *Generator) schedulePhases() {
	p := g.parameters
	warmUpEnd := g.scheduleWarmUp()
	measureFrom := (warmUpEnd + p.RestTime + time.Second).Truncate(time.Second)
	g.setMeasuredPhase(measureFrom, measureFrom+p.Duration)
	g.scheduleSteadyLoad(warmUpEnd)
	g.scheduleFragmentReleases()
	g.scheduleStartHosts(warmUpEnd)
	g.scheduleBursts()
	if p.UpgradeDuration > 0 {
		g.scheduleUpgrade(measureFrom, p.UpgradeDuration)
	}
	if p.GrowthTime > 0 {
		g.schedulePlanChanges(measureFrom + p.GrowthTime)
	}
	g.scheduleSplits()
	g.scheduleHostFaults()
}

func (g *Generator) setMeasuredPhase(start, end time.Duration) {
	g.measureFrom, g.end = start, end
	g.header.MeasureFrom, g.header.End = trace.ToMilliseconds(start), trace.ToMilliseconds(end)
}

// Header returns the first line of the trace.
func (g *Generator) Header() trace.Header { return g.header }

// ReadEvent returns the next event, or io.EOF.
func (g *Generator) ReadEvent() (trace.Event, error) {
	for len(g.output) == 0 {
		if len(g.actions.entries) == 0 || g.actions.entries[0].at > g.end {
			return trace.Event{}, io.EOF
		}
		next := heap.Pop(&g.actions).(action)
		g.now = next.at
		next.run()
	}
	event := g.output[0]
	g.output = g.output[1:]
	return event, nil
}

func (g *Generator) emitEvent(event trace.Event) {
	event.At = trace.ToMilliseconds(g.now)
	g.output = append(g.output, event)
}

func (g *Generator) scheduleAction(at time.Duration, run func()) {
	g.actions.pushCount++
	heap.Push(&g.actions, action{at, g.actions.pushCount, run})
}

// scheduleSeries calls run with each index below count, evenly spaced over the
// period of length duration from start.
func (g *Generator) scheduleSeries(start, duration time.Duration, count int, run func(index int)) {
	var scheduleIndex func(index int)
	scheduleIndex = func(index int) {
		if index < count {
			g.scheduleAction(start+time.Duration(float64(duration)*float64(index)/float64(count)), func() {
				run(index)
				scheduleIndex(index + 1)
			})
		}
	}
	scheduleIndex(0)
}

// schedulePoisson calls run at the arrivals of a Poisson process after start.
func (g *Generator) schedulePoisson(start time.Duration, perSecond float64, run func()) {
	gapSeconds := g.random.ExpFloat64() / perSecond
	if gapSeconds <= (g.end - start).Seconds() {
		g.scheduleAction(start+toDuration(gapSeconds), func() {
			run()
			g.schedulePoisson(g.now, perSecond, run)
		})
	}
}

// drawDuration returns a uniformly distributed duration in [minimum, maximum].
func (g *Generator) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(g.random.Int64N(int64(maximum-minimum)+1))
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

type action struct {
	at       time.Duration
	sequence int
	run      func()
}

// actionHeap implements heap.Interface, ordered by time and then by sequence.
type actionHeap struct {
	entries   []action
	pushCount int
}

func (h *actionHeap) Len() int       { return len(h.entries) }
func (h *actionHeap) Swap(i, j int)  { h.entries[i], h.entries[j] = h.entries[j], h.entries[i] }
func (h *actionHeap) Push(entry any) { h.entries = append(h.entries, entry.(action)) }

func (h *actionHeap) Less(i, j int) bool {
	first, second := h.entries[i], h.entries[j]
	return first.at < second.at || (first.at == second.at && first.sequence < second.sequence)
}

func (h *actionHeap) Pop() any {
	last := h.entries[len(h.entries)-1]
	h.entries = h.entries[:len(h.entries)-1]
	return last
}
