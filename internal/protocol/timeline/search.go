package timeline

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/container"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// maxAnswerBytes leaves room for the rest of a message.
const maxAnswerBytes = messaging.MaxPayloadBytes * 3 / 4

// maxPatternCount is the number of addresses above which decoding a batch is faster than looking for each.
const maxPatternCount = 16

// minContainerIDLength is the length to which runtimes shorten a container ID.
const minContainerIDLength = 12

// Filter selects one address, or else the containers with an allocation ID, a container ID, a name or a pod UID of Name.
type Filter struct {
	Offset block.Offset `cbor:"1,keyasint,omitempty"`
	Name   string       `cbor:"2,keyasint,omitempty"`
	// At, if not zero, limits the search to the segments that can have events from that time on.
	At Time `cbor:"3,keyasint,omitempty"`
}

func (f Filter) matchesContainer(offset block.Offset, holder Container) bool {
	if f.Name == "" {
		return offset == f.Offset
	}
	return f.Name == holder.ID || f.Name == holder.Name || f.Name == holder.PodUID || f.matchesContainerID(holder.ID)
}

// matchesContainerID accepts the CONTAINER of an allocationID cni/NETWORK/CONTAINER/INTERFACE, also shortened.
func (f Filter) matchesContainerID(allocationID string) bool {
	if !strings.Contains(allocationID, f.Name) || container.GetDefaultKind(allocationID) != container.KindCNI {
		return false
	}
	containerID := strings.Split(allocationID, "/")[2]
	return containerID == f.Name || (len(f.Name) >= minContainerIDLength && strings.HasPrefix(containerID, f.Name))
}

// period is an allocation, or the ownership of an address, as far as one segment shows it.
type period struct {
	// First is the Allocated, Held or Gained event.
	First Event `cbor:"1,keyasint"`
	// End is the time of the Released or Lost event if HasEnded, and otherwise the end of the segment.
	End      Time `cbor:"2,keyasint"`
	HasEnded bool `cbor:"3,keyasint,omitempty"`
	// NextRecordVersion is the RecordVersion of the Lost event.
	NextRecordVersion uint64 `cbor:"4,keyasint,omitempty"`
}

// matches is the part of one segment that a Filter selects.
type matches struct {
	Segment   SegmentID `cbor:"1,keyasint"`
	HostName  string    `cbor:"2,keyasint,omitempty"`
	Site      string    `cbor:"3,keyasint,omitempty"`
	Periods   []period  `cbor:"4,keyasint,omitempty"`
	Diagnosed []Event   `cbor:"5,keyasint,omitempty"`
	// IsCurrent means that the segment's source has answered, and that the segment has all its events up to the request.
	IsCurrent bool `cbor:"6,keyasint,omitempty"`
	// Size counts the bytes of the intact batches, and End is that of the last. Commit 6a547762 sends neither.
	Size            int64 `cbor:"7,keyasint,omitempty"`
	End             Time  `cbor:"8,keyasint,omitempty"`
	IsDiscontinuous bool  `cbor:"9,keyasint,omitempty"`
}

// storeSearch reads the segments of one cluster.
type storeSearch struct {
	store   Store
	filter  Filter
	cluster replica.ClusterID
	// current is the result of Host.FlushEvents.
	current Segment
	yield   func()
}

// fillAnswer adds the matches of whole segments. If they exceed maxAnswerBytes, it keeps those
// that are nearest to Filter.At, or else the newest, and reports that the answer is partial.
func (s *storeSearch) fillAnswer(answer *searchAnswer) {
	answer.HasReadError = s.store.Load() != nil
	segments := s.store.List()
	if s.filter.At != 0 {
		earliestStart := s.filter.At - Time(MaxSegmentAge/time.Millisecond)
		segments = slices.DeleteFunc(segments, func(segment Segment) bool { return segment.ID.Start < earliestStart })
		slices.Reverse(segments)
	}
	var data []byte
	byteCount := 0
	for _, segment := range segments {
		var err error
		s.yield()
		data, err = s.store.ReadAll(segment.ID, data)
		answer.HasReadError = answer.HasReadError || err != nil
		result := s.searchSegment(data)
		if len(result.Periods)+len(result.Diagnosed) == 0 {
			continue
		}
		result.Segment, result.IsCurrent = segment.ID, segment.ID == s.current.ID && result.Size >= s.current.Size
		byteCount += len(codec.Encode(result))
		if byteCount > maxAnswerBytes {
			answer.IsPartial = true
			return
		}
		answer.Matches = append(answer.Matches, result)
	}
}

func (s *storeSearch) searchSegment(data []byte) (result matches) {
	if !bytes.Contains(data, []byte(s.filter.Name)) {
		return result
	}
	search := segmentSearch{filter: s.filter, offsets: s.selectOffsets(data)}
	patterns := listPatterns(s.filter, search.offsets)
	// skipped is the latest batch if it was not decoded.
	var skipped []byte
	for body := range splitFrames(data) {
		skipped = body
		if result.Size == 0 || containsAny(body, patterns) {
			batch, isValid := s.decodeBatch(body)
			if !isValid || (batch.Cluster != 0 && batch.Cluster != s.cluster) {
				skipped = nil
				break
			}
			if result.Size == 0 {
				result.HostName, result.Site, result.IsDiscontinuous = batch.HostName, batch.Site, batch.IsDiscontinuous
			}
			skipped, result.End = nil, batch.End
			for _, event := range batch.Events {
				search.applyEvent(event)
			}
		}
		result.Size += int64(frameHeaderBytes + len(body))
	}
	if batch, isValid := s.decodeBatch(skipped); isValid {
		result.End = batch.End
	}
	for _, offset := range slices.Sorted(maps.Keys(search.state.allocations)) {
		search.addAllocation(period{First: search.state.allocations[offset], End: result.End})
	}
	if search.gained != nil {
		search.periods = append(search.periods, period{First: *search.gained, End: result.End})
	}
	result.Periods, result.Diagnosed = search.periods, search.diagnosed
	return result
}

func (s *storeSearch) decodeBatch(body []byte) (batch Batch, isValid bool) {
	s.yield()
	return batch, codec.Decode(body, &batch) == nil
}

// selectOffsets returns the addresses whose allocations in the segment data can match the filter.
func (s *storeSearch) selectOffsets(data []byte) map[block.Offset]bool {
	if s.filter.Name == "" {
		return map[block.Offset]bool{s.filter.Offset: true}
	}
	offsets, name := map[block.Offset]bool{}, []byte(s.filter.Name)
	for body := range splitFrames(data) {
		if bytes.Contains(body, name) {
			batch, _ := s.decodeBatch(body)
			for _, event := range batch.Events {
				if event.Kind != Diagnosed && s.filter.matchesContainer(event.Offset, event.Container) {
					offsets[event.Offset] = true
				}
			}
		}
	}
	return offsets
}

// listPatterns returns byte strings of which each batch has one, if its events concern filter or offsets. Comparing
// them is far faster than decoding the batch. They follow from the keys of Event and the deterministic encoding.
func listPatterns(filter Filter, offsets map[block.Offset]bool) (patterns [][]byte) {
	const kindKey, timeKey, offsetKey = 1, 2, 3
	// The encoding omits an offset of 0.
	if len(offsets) > maxPatternCount || offsets[0] {
		return [][]byte{nil}
	}
	for offset := range offsets {
		patterns = append(patterns, append([]byte{offsetKey}, codec.Encode(offset)...))
	}
	if filter.Name != "" {
		return append(patterns, []byte(filter.Name))
	}
	return append(patterns, []byte{kindKey, byte(Gained), timeKey}, []byte{kindKey, byte(Lost), timeKey})
}

func containsAny(body []byte, patterns [][]byte) bool {
	return slices.ContainsFunc(patterns, func(pattern []byte) bool { return bytes.Contains(body, pattern) })
}

// segmentSearch replays the events of one segment.
type segmentSearch struct {
	filter Filter
	// offsets is the result of selectOffsets.
	offsets map[block.Offset]bool
	state   State
	// gained began the ownership of the filter's address, or is nil while the host does not own it.
	gained    *Event
	periods   []period
	diagnosed []Event
}

func (s *segmentSearch) applyEvent(event Event) {
	switch event.Kind {
	case Gained, Lost:
		if s.filter.Name == "" && event.Offset <= s.filter.Offset && s.filter.Offset < event.End {
			s.applyOwnership(event)
		}
	case Diagnosed:
		if s.filter.Name != "" && event.Diagnosis != nil && s.filter.matchesContainer(0, event.Container) {
			s.diagnosed = append(s.diagnosed, event)
		}
	case Allocated, Held, Named, Released:
		if !s.offsets[event.Offset] {
			return
		}
		if first, found := s.state.allocations[event.Offset]; found && event.Kind == Released {
			s.addAllocation(period{First: first, End: event.Time, HasEnded: true})
		}
		s.state.Apply(event)
	}
}

func (s *segmentSearch) applyOwnership(event Event) {
	switch {
	case event.Kind == Gained && s.gained == nil:
		s.gained = &event
	case event.Kind == Lost && s.gained != nil:
		ownership := period{First: *s.gained, End: event.Time, HasEnded: true, NextRecordVersion: event.RecordVersion}
		s.periods, s.gained = append(s.periods, ownership), nil
	}
}

func (s *segmentSearch) addAllocation(allocation period) {
	if s.filter.matchesContainer(allocation.First.Offset, allocation.First.Container) {
		s.periods = append(s.periods, allocation)
	}
}
