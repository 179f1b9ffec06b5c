package history

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/timeline"
)

// maxSegmentGrowth limits a segment's bytes after its checkpoint.
const maxSegmentGrowth = 1 << 20

var errSegmentChanged = errors.New("another program has changed it, or --history-max-mib is too low")

// openStore precedes the first write, and sets previousState.
func (r *Recorder) openStore(cluster replica.ClusterID, now timeline.Time) {
	if err := errors.Join(r.Store.Load(), r.Store.deleteForeignSegments(cluster, r.WasMember)); err != nil {
		r.Logger.Warn("cannot read the address history", "error", err)
	}
	for _, segment := range r.Store.List() {
		if segment.ID.Source == r.Source && segment.ID.Start <= now {
			if r.previousState = r.readState(segment.ID); r.previousState != nil {
				return
			}
		}
	}
}

// readState returns the state at the end of a segment, or nil if that cannot prove the start of an allocation.
func (r *Recorder) readState(id timeline.SegmentID) *timeline.State {
	data, _ := r.Store.ReadAll(id, nil) // Without it, allocations have no known start.
	state, end := &timeline.State{}, timeline.Time(0)
	for batch := range timeline.DecodeBatches(data) {
		if end = batch.End; batch.IsDiscontinuous {
			return nil
		}
		for _, event := range batch.Events {
			state.Apply(event)
		}
	}
	if end < id.Start {
		return nil
	}
	return state
}

// appendBatch begins a segment at r.end if necessary. r.state does not include batch yet. After an error, the next call begins another.
func (r *Recorder) appendBatch(batch *timeline.Batch) error {
	var data []byte
	age := time.Duration(batch.End-r.segment.ID.Start) * time.Millisecond
	if r.segment.Size == 0 || r.segment.Size > r.sizeLimit || age > timeline.MaxSegmentAge {
		data = r.beginSegment()
	}
	data = appendInParts(data, r.selectRecordable(batch.Events), r.end, batch.End)
	expectedSize := r.segment.Size + int64(len(data))
	size, err := r.Store.Append(r.segment.ID, r.segment.Size, data)
	if err == nil && size != expectedSize {
		err = fmt.Errorf("append to segment %s: %w", formatFileName(r.segment.ID), errSegmentChanged)
	}
	if r.segment.Size = size; err != nil {
		r.segment.Size = 0
	}
	return err
}

// beginSegment returns the header and the checkpoint of the new r.segment.
func (r *Recorder) beginSegment() []byte {
	// A peer may have a copy under an ID of this process, even if the file is gone.
	id := timeline.SegmentID{Source: r.Source, Start: r.end}
	for r.usedStarts[id.Start] || r.Store.getSize(id) > 0 {
		id.Start++
	}
	r.usedStarts[id.Start] = true
	header := timeline.Batch{
		End: r.end, HostName: r.HostName, Site: r.Site, Cluster: r.writtenScope.cluster,
		IsDiscontinuous: (r.setting.followsStep && !r.setting.isSettled(r.Loop.Now())) || r.writtenScope.trust != confirmed,
	}
	data := appendInParts(header.Encode(), r.selectRecordable(r.state.ListCheckpoint(r.end)), r.end, r.end)
	r.segment, r.sizeLimit = timeline.Segment{ID: id}, int64(len(data))+maxSegmentGrowth
	return data
}

// selectRecordable omits the allocations of an untrusted state, whose containers may have ended long ago.
func (r *Recorder) selectRecordable(events []timeline.Event) []timeline.Event {
	if r.writtenScope.trust != untrusted {
		return events
	}
	return slices.DeleteFunc(slices.Clone(events), func(event timeline.Event) bool { return event.Kind != timeline.Diagnosed })
}

// appendInParts encodes the events from previousEnd to end as several batches. It yields between them,
// because the requests that are queued on this processor would otherwise wait for all.
func appendInParts(data []byte, events []timeline.Event, previousEnd, end timeline.Time) []byte {
	for ; len(events) > batchSize; events = events[batchSize:] {
		data = append(data, (&timeline.Batch{End: previousEnd, Events: events[:batchSize]}).Encode()...)
		runtime.Gosched()
	}
	return append(data, (&timeline.Batch{End: end, Events: events}).Encode()...)
}
