package history

import (
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/platform/wakeup"
	"ringlet/internal/protocol/timeline"
)

const (
	// idleBatchInterval is the time between the batches of a host without events. They show that
	// nothing has happened, which shortens the gap after a crash.
	idleBatchInterval = 5 * time.Minute
	// writeRetryDelay is the time from a failed write to the next segment.
	writeRetryDelay = 10 * time.Second
	// recorderBufferSize bounds how long a copy of events holds the allocator's mutex.
	recorderBufferSize = 32
)

// RecorderConfig is the host whose events a Recorder stores.
type RecorderConfig struct {
	Store          *Store
	Source         timeline.Source
	HostName, Site string
	// WasMember means that the host's state had a cluster at the start of this process.
	WasMember bool
	Allocator *allocator.Allocator
	Loop      env.Loop
	Logger    *slog.Logger
	// HandleGrowth is called after each write, outside the event loop.
	HandleGrowth func()
}

// Recorder appends the host's events to its current segment. If events are lost, because a write
// fails or a queue overflows, it begins another segment, so a search finds a gap instead of an error.
type Recorder struct {
	RecorderConfig
	timer wakeup.Timer

	// inputMutex guards the events that do not come from the allocator. It is never held during I/O.
	inputMutex    sync.Mutex
	pending       []pendingEvent
	hasOverflowed bool
	// accounted holds the spans of the Gained events, after all of pending.
	accounted block.Set
	scope     recordingScope

	// writeMutex guards the later fields.
	writeMutex  sync.Mutex
	isClosed    bool
	allocations *allocator.EventQueue
	// state has all events up to end.
	state *timeline.State
	end   timeline.Time
	// previousState is the last that an earlier process has recorded. It is nil once it has been used.
	previousState *timeline.State
	// writtenScope applies to segment, whose Size is 0 if the next write must begin another.
	writtenScope recordingScope
	segment      timeline.Segment
	sizeLimit    int64
	// usedStarts holds the start of each segment of this process.
	usedStarts map[timeline.Time]bool
	// retryAt is the loop time of the next write after a failure, or 0.
	retryAt time.Duration
	// setting is the current one of the wall clock. formerSettings is empty until a step.
	setting        *clockSetting
	formerSettings []*clockSetting
}

// recordingScope is what a segment's events refer to, and can prove. A segment has only one.
type recordingScope struct {
	// cluster is 0 until the host knows one. Nothing is written before.
	cluster replica.ClusterID
	trust   stateTrust
}

type pendingEvent struct {
	timeline.Event
	loopTime time.Duration
}

// StartRecorder must precede the first request.
func StartRecorder(config RecorderConfig) *Recorder {
	r := &Recorder{RecorderConfig: config, usedStarts: map[timeline.Time]bool{}}
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	r.timer = r.Store.clock.startTimer(batchDelay, func() { r.FlushEvents() })
	origin, loopTime := r.readClocks()
	r.setting = &clockSetting{origin: origin, since: loopTime}
	r.beginRecording()
	return r
}

// readClocks returns the wall time of loop time 0, and the loop time.
func (r *Recorder) readClocks() (origin time.Time, loopTime time.Duration) {
	// A pause of the process between the two readings would look like a step.
	for {
		before, wallTime := r.Loop.Now(), r.Store.clock.readWallTime()
		if loopTime = r.Loop.Now(); loopTime-before < time.Millisecond {
			return wallTime.Add(-loopTime), loopTime
		}
	}
}

func (r *Recorder) scheduleWrite() { r.timer.Reset(r.Store.clock.computeWriteDelay()) }

// beginRecording discards the waiting events, and takes the current state instead.
func (r *Recorder) beginRecording() {
	var held []allocator.Allocation
	r.allocations, held = r.Allocator.RecordEvents(r.scheduleWrite)
	r.inputMutex.Lock()
	defer r.inputMutex.Unlock()
	origin, loopTime := r.readClocks()
	r.state, r.end = &timeline.State{}, max(r.end, timeline.ConvertTime(origin.Add(loopTime)))
	r.pending, r.hasOverflowed, r.segment.Size = nil, false, 0
	for span := range r.accounted.Spans() {
		r.state.Apply(timeline.Event{Kind: timeline.Gained, Offset: span.First, End: span.End})
	}
	for _, allocation := range held {
		r.state.Apply(convertAllocation(timeline.Held, r.end, allocation))
	}
}

func convertAllocation(kind timeline.EventKind, at timeline.Time, allocation allocator.Allocation) timeline.Event {
	event := timeline.Event{Kind: kind, Time: at, Offset: allocation.Offset}
	if kind != timeline.Released {
		event.Container = timeline.Container{ID: allocation.ID, Name: allocation.Name, PodUID: allocation.PodUID}
		event.Identity = allocation.Identity
	}
	// An imported container had its address before its allocation.
	if kind == timeline.Allocated && allocation.Kind.IsImported() {
		event.Kind = timeline.Held
	}
	return event
}

// setCluster is safe for concurrent use, and never blocks.
func (r *Recorder) setCluster(cluster replica.ClusterID, trust stateTrust) {
	r.inputMutex.Lock()
	defer r.inputMutex.Unlock()
	if next := (recordingScope{cluster, trust}); next != r.scope {
		r.scope = next
		r.scheduleWrite()
	}
}

// RecordDiagnosis is safe for concurrent use, and never blocks.
func (r *Recorder) RecordDiagnosis(holder timeline.Container, diagnosis timeline.Diagnosis) {
	r.queueEvent(timeline.Event{Kind: timeline.Diagnosed, Container: holder, Diagnosis: &diagnosis})
}

func (r *Recorder) queueEvent(event timeline.Event) {
	r.inputMutex.Lock()
	defer r.inputMutex.Unlock()
	if span := block.NewSpan(event.Offset, event.End); event.Kind == timeline.Gained {
		r.accounted.AddSpan(span)
	} else if event.Kind == timeline.Lost {
		r.accounted.RemoveSpan(span)
	}
	if len(r.pending) == allocator.MaxEventCount {
		r.hasOverflowed = true
		return
	}
	r.pending = append(r.pending, pendingEvent{event, r.Loop.Now()})
	if len(r.pending) == 1 {
		r.scheduleWrite()
	}
}

// Close writes the last events. It must follow the last request.
func (r *Recorder) Close() {
	r.FlushEvents()
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	r.isClosed = true
	r.timer.Stop()
}

// FlushEvents implements timeline.Host. Its result is zero after a failure.
func (r *Recorder) FlushEvents() timeline.Segment {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	if r.isClosed {
		return timeline.Segment{}
	}
	// An event that arrives from now on shortens this delay.
	r.timer.Reset(idleBatchInterval)
	origin, loopTime := r.readClocks()
	if !r.setting.isMatching(origin) {
		r.finishBeforeStep(origin, loopTime)
	}
	r.writeBatch(origin, loopTime, true)
	if r.segment.Size == 0 {
		return timeline.Segment{}
	}
	r.HandleGrowth()
	return r.segment
}

// finishBeforeStep ends the segment on its own clock, and makes the next one independent of it.
func (r *Recorder) finishBeforeStep(origin time.Time, loopTime time.Duration) {
	// The step may be a suspension of the machine, at any time since the last write.
	r.writeBatch(r.setting.origin, loopTime, false)
	r.changeSetting(origin, loopTime)
	r.end, r.segment.Size = timeline.ConvertTime(origin.Add(loopTime)), 0
	r.state.ResetStarts(r.end)
}

// writeBatch stores the events up to loopTime. Unless isProven, the segment's end does not advance.
func (r *Recorder) writeBatch(origin time.Time, loopTime time.Duration, isProven bool) {
	now := max(r.end, timeline.ConvertTime(origin.Add(loopTime)))
	if !r.applyScope(now) {
		return
	}
	events, hasLostEvents := r.takeEvents(origin, loopTime)
	if hasLostEvents {
		r.Logger.Warn("the address history has a gap, because its disk is too slow")
		r.allocations.Close()
		earlier := r.state
		r.beginRecording()
		r.state.CopyStarts(earlier)
		r.scheduleWrite()
		return
	}
	batch := &timeline.Batch{End: r.end, Events: events}
	if isProven {
		batch.End = now
	}
	if loopTime >= r.retryAt {
		err := r.appendBatch(batch)
		if errors.Is(err, errSegmentChanged) {
			err = r.appendBatch(batch)
		}
		r.recordResult(err, writtenSegment{r.segment, batch.End}, loopTime)
	}
	for _, event := range events {
		r.state.Apply(event)
	}
	r.end = batch.End
}

func (r *Recorder) recordResult(err error, written writtenSegment, loopTime time.Duration) {
	if err == nil {
		r.retryAt = 0
		r.setting.recordWrite(written, loopTime)
		return
	}
	if r.retryAt == 0 {
		r.Logger.Warn("cannot write the address history, so it will have a gap", "error", err)
	}
	r.retryAt = loopTime + writeRetryDelay
}

// applyScope prepares a segment for the current scope. It returns false while the host has no cluster.
func (r *Recorder) applyScope(now timeline.Time) (hasCluster bool) {
	r.inputMutex.Lock()
	current := r.scope
	r.inputMutex.Unlock()
	if current.cluster == 0 {
		r.end = now
		return false
	}
	if r.writtenScope.cluster == 0 {
		r.openStore(current.cluster, now)
	}
	if current != r.writtenScope {
		r.writtenScope, r.segment.Size = current, 0
	}
	if current.trust == confirmed && r.previousState != nil && !r.setting.followsStep {
		r.state.CopyStarts(r.previousState)
		r.previousState = nil
	}
	return true
}

var eventKinds = map[allocator.EventKind]timeline.EventKind{
	allocator.Allocated: timeline.Allocated, allocator.Held: timeline.Held,
	allocator.Named: timeline.Named, allocator.Released: timeline.Released,
}

// takeEvents returns the events up to loopTime. Those of allocations are first, so that no prefix shows an allocated address as free.
func (r *Recorder) takeEvents(origin time.Time, loopTime time.Duration) (taken []timeline.Event, hasLostEvents bool) {
	buffer := make([]allocator.Event, recorderBufferSize)
	for {
		events, waitingCount, droppedCount := r.allocations.TakeEvents(buffer, loopTime)
		for _, event := range events {
			taken = append(taken, convertAllocation(eventKinds[event.Kind], timeline.ConvertTime(origin.Add(event.Time)), event.Allocation))
		}
		hasLostEvents = hasLostEvents || droppedCount > 0
		if len(events) < len(buffer) {
			if waitingCount > 0 {
				r.scheduleWrite()
			}
			break
		}
		runtime.Gosched()
	}
	r.inputMutex.Lock()
	defer r.inputMutex.Unlock()
	for ; len(r.pending) > 0 && r.pending[0].loopTime <= loopTime; r.pending = r.pending[1:] {
		event := r.pending[0].Event
		event.Time = timeline.ConvertTime(origin.Add(r.pending[0].loopTime))
		taken = append(taken, event)
	}
	if len(r.pending) > 0 {
		r.scheduleWrite()
	} else {
		r.pending = nil
	}
	return taken, hasLostEvents || r.hasOverflowed
}
