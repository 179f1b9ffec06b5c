package history

import (
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/platform/wakeup"
	"ringlet/internal/protocol/timeline"
)

const (
	// idleBatchInterval is the time between the batches of a host without events. They show that
	// nothing has happened, which shortens the gap after a crash.
	idleBatchInterval = 5 * time.Minute
	// maxSegmentGrowth limits a segment's bytes after its checkpoint.
	maxSegmentGrowth = 1 << 20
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
	Allocator      *allocator.Allocator
	Replica        *replica.Replica
	Loop           env.Loop
	Logger         *slog.Logger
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
	pending       []timeline.Event
	hasOverflowed bool
	// owned holds the addresses whose owner is this host, after all of pending.
	owned block.Set

	// writeMutex guards the later fields.
	writeMutex  sync.Mutex
	isClosed    bool
	allocations *allocator.EventQueue
	// state is nil until the first write.
	state *timeline.State
	// initial, if not nil, holds the events that replace state before the next write.
	initial []timeline.Event
	// end is the time up to which state has all events.
	end timeline.Time
	// segment has size bytes, or none if the next write must begin another segment.
	segment         timeline.SegmentID
	size, sizeLimit int64
	failedAt        time.Time
}

// StartRecorder runs on the event loop, before the first request.
func StartRecorder(config RecorderConfig) *Recorder {
	r := &Recorder{RecorderConfig: config}
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	r.timer = wakeup.AfterFunc(batchDelay, func() { go r.writeEvents(batchDelay) })
	r.recordOwnership(config.Replica.Ring().ListNodeRanges(config.Source.Node))
	config.Replica.Subscribe(func(change replica.Change) { r.recordOwnership(change.Changed) })
	r.beginRecording()
	return r
}

// beginRecording discards the waiting events, and takes the current state instead.
func (r *Recorder) beginRecording() {
	var held []allocator.Allocation
	r.allocations, held = r.Allocator.RecordEvents(func() { r.timer.Reset(computeWriteDelay()) })
	r.inputMutex.Lock()
	defer r.inputMutex.Unlock()
	r.end = max(r.end, timeline.ConvertTime(time.Now()))
	r.pending, r.hasOverflowed, r.initial, r.size = nil, false, []timeline.Event{}, 0
	for span := range r.owned.Spans() {
		r.initial = append(r.initial, timeline.Event{Kind: timeline.Gained, Offset: span.First, End: span.End})
	}
	for _, allocation := range held {
		r.initial = append(r.initial, convertAllocation(timeline.Held, r.end, allocation))
	}
}

func convertAllocation(kind timeline.EventKind, at timeline.Time, allocation allocator.Allocation) timeline.Event {
	event := timeline.Event{Kind: kind, Time: at, Offset: allocation.Offset}
	if kind != timeline.Released {
		event.Container = timeline.Container{ID: allocation.ID, Name: allocation.Name, PodUID: allocation.PodUID}
	}
	return event
}

// recordOwnership sees every record of the fleet, and nearly all concern other hosts.
func (r *Recorder) recordOwnership(records ring.Records) {
	r.inputMutex.Lock()
	defer r.inputMutex.Unlock()
	for _, record := range records {
		event := timeline.Event{Kind: timeline.Gained, Offset: record.First, End: record.End}
		switch {
		case record.Owner.Node == r.Source.Node && r.owned.CountInSpan(record.Span) < record.Count():
			r.owned.AddSpan(record.Span)
		case record.Owner.Node != r.Source.Node && r.owned.CountInSpan(record.Span) > 0:
			event.Kind = timeline.Lost
			r.owned.RemoveSpan(record.Span)
		default:
			continue
		}
		event.RecordVersion = uint64(record.Version.Generation)<<32 | uint64(record.Version.Counter)
		r.queueEvent(event)
	}
}

// RecordDiagnosis is safe for concurrent use, and never blocks.
func (r *Recorder) RecordDiagnosis(holder timeline.Container, diagnosis timeline.Diagnosis) {
	r.inputMutex.Lock()
	defer r.inputMutex.Unlock()
	r.queueEvent(timeline.Event{Kind: timeline.Diagnosed, Container: holder, Diagnosis: &diagnosis})
}

// queueEvent needs inputMutex.
func (r *Recorder) queueEvent(event timeline.Event) {
	if len(r.pending) == allocator.MaxEventCount {
		r.hasOverflowed = true
		return
	}
	event.Time = timeline.ConvertTime(time.Now())
	r.pending = append(r.pending, event)
	if len(r.pending) == 1 {
		r.timer.Reset(computeWriteDelay())
	}
}

// FlushEvents implements timeline.Host. It first lets the latest requests set their attributes.
func (r *Recorder) FlushEvents() timeline.SegmentID {
	time.Sleep(batchDelay)
	return r.writeEvents(batchDelay)
}

// FlushNow writes all events, before the daemon stops.
func (r *Recorder) FlushNow() { r.writeEvents(0) }

// Close writes the last events. It must follow the last request.
func (r *Recorder) Close() {
	r.writeEvents(0)
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	r.isClosed = true
	r.timer.Stop()
}

// writeEvents stores the events that are at least minAge old. It returns their segment, or zero after a failure.
func (r *Recorder) writeEvents(minAge time.Duration) timeline.SegmentID {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	if r.isClosed {
		return timeline.SegmentID{}
	}
	// An event that arrives from now on shortens this delay.
	r.timer.Reset(idleBatchInterval)
	r.applyInitialEvents()
	batch, hasLaterEvents, hasLostEvents := r.takeBatch(minAge)
	if hasLaterEvents || hasLostEvents {
		r.timer.Reset(computeWriteDelay())
	}
	if hasLostEvents {
		r.Logger.Warn("the address history has a gap, because its disk is too slow")
		r.allocations.Close()
		r.beginRecording()
		return timeline.SegmentID{}
	}
	if time.Since(r.failedAt) >= writeRetryDelay {
		if err := r.appendBatch(batch); err != nil {
			if r.failedAt.IsZero() {
				r.Logger.Warn("cannot write the address history, so it will have a gap", "error", err)
			}
			r.failedAt, r.size = time.Now(), 0
		}
	}
	for _, event := range batch.Events {
		r.state.Apply(event)
	}
	r.end = batch.End
	if r.size == 0 {
		return timeline.SegmentID{}
	}
	r.failedAt = time.Time{}
	r.HandleGrowth()
	return r.segment
}

// applyInitialEvents keeps the start and the pod of each allocation that an earlier segment has.
func (r *Recorder) applyInitialEvents() {
	if r.state == nil {
		r.state = r.loadPreviousState()
	}
	if r.initial == nil {
		return
	}
	next := &timeline.State{}
	for _, event := range r.initial {
		if event.Kind == timeline.Held {
			event = r.state.CompleteHeld(event)
		}
		next.Apply(event)
	}
	r.state, r.initial = next, nil
}

func (r *Recorder) loadPreviousState() *timeline.State {
	if err := r.Store.Load(); err != nil {
		r.Logger.Warn("cannot read the address history", "error", err)
	}
	state, segments := &timeline.State{}, r.Store.List()
	index := slices.IndexFunc(segments, func(segment timeline.Segment) bool { return segment.ID.Source == r.Source })
	if index < 0 {
		return state
	}
	r.segment = segments[index].ID
	data, _ := r.Store.Read(r.segment, 0, math.MaxInt64) // Without it, allocations have no known start.
	for batch := range timeline.DecodeBatches(data) {
		for _, event := range batch.Events {
			state.Apply(event)
		}
	}
	return state
}

var eventKinds = map[allocator.EventKind]timeline.EventKind{
	allocator.Allocated: timeline.Allocated, allocator.Held: timeline.Held,
	allocator.Named: timeline.Named, allocator.Released: timeline.Released,
}

func (r *Recorder) takeBatch(minAge time.Duration) (batch *timeline.Batch, hasLaterEvents, hasLostEvents bool) {
	now, loopTime := time.Now(), r.Loop.Now()
	batch = &timeline.Batch{End: max(r.end, timeline.ConvertTime(now.Add(-minAge)))}
	buffer := make([]allocator.Event, recorderBufferSize)
	for {
		events, waitingCount, droppedCount := r.allocations.TakeEvents(buffer, loopTime-minAge)
		for _, event := range events {
			at := timeline.ConvertTime(now.Add(event.Time - loopTime))
			batch.Events = append(batch.Events, convertAllocation(eventKinds[event.Kind], at, event.Allocation))
		}
		hasLaterEvents, hasLostEvents = waitingCount > 0, hasLostEvents || droppedCount > 0
		if len(events) < len(buffer) {
			break
		}
		runtime.Gosched()
	}
	r.inputMutex.Lock()
	defer r.inputMutex.Unlock()
	count := 0
	for count < len(r.pending) && r.pending[count].Time <= batch.End {
		count++
	}
	batch.Events, r.pending = append(batch.Events, r.pending[:count]...), slices.Delete(r.pending, 0, count)
	return batch, hasLaterEvents || len(r.pending) > 0, hasLostEvents || r.hasOverflowed
}

// appendBatch begins a segment at r.end if necessary. r.state does not include batch yet.
func (r *Recorder) appendBatch(batch *timeline.Batch) error {
	var data []byte
	age := time.Duration(batch.End-r.segment.Start) * time.Millisecond
	if r.size == 0 || r.size > r.sizeLimit || age > timeline.MaxSegmentAge {
		r.segment = timeline.SegmentID{Source: r.Source, Start: max(r.end, r.segment.Start+1)}
		checkpoint := timeline.Batch{End: r.end, Events: r.state.ListCheckpoint(r.end), HostName: r.HostName, Site: r.Site}
		data = checkpoint.Encode()
		r.size, r.sizeLimit = 0, int64(len(data))+maxSegmentGrowth
	}
	data = appendInParts(data, batch, r.end)
	size, err := r.Store.Append(r.segment, r.size, data)
	if err == nil && size != r.size+int64(len(data)) {
		err = fmt.Errorf("segment %s was deleted; --history-max-mib may be too low", formatFileName(r.segment))
	}
	r.size = size
	return err
}

// appendInParts encodes batch, which follows previousEnd, as several batches. It yields between them,
// because the requests that are queued on this processor would otherwise wait for all.
func appendInParts(data []byte, batch *timeline.Batch, previousEnd timeline.Time) []byte {
	events := batch.Events
	for ; len(events) > batchSize; events = events[batchSize:] {
		data = append(data, (&timeline.Batch{End: previousEnd, Events: events[:batchSize]}).Encode()...)
		runtime.Gosched()
	}
	return append(data, (&timeline.Batch{End: batch.End, Events: events}).Encode()...)
}
