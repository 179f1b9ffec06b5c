package timeline

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/container"
	"ringlet/internal/core/messaging"
)

// maxAnswerBytes leaves room for the rest of a message.
const maxAnswerBytes = messaging.MaxPayloadBytes * 3 / 4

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
	// IsCurrent means that the segment's source has answered, and is still appending to it.
	IsCurrent bool `cbor:"6,keyasint,omitempty"`
}

// searchStore returns the matches of whole segments. If they exceed maxAnswerBytes, it keeps those
// that are nearest to filter.At, or else the newest, and reports that the result is partial.
func searchStore(store Store, filter Filter, current SegmentID) (found []matches, isPartial bool) {
	segments := store.List()
	if filter.At != 0 {
		earliestStart := filter.At - Time(MaxSegmentAge/time.Millisecond)
		segments = slices.DeleteFunc(segments, func(segment Segment) bool { return segment.ID.Start < earliestStart })
		slices.Reverse(segments)
	}
	byteCount := 0
	for _, segment := range segments {
		data, err := store.Read(segment.ID, 0, math.MaxInt64)
		isPartial = isPartial || err != nil
		result := searchSegment(data, filter)
		if len(result.Periods)+len(result.Diagnosed) == 0 {
			continue
		}
		result.Segment, result.IsCurrent = segment.ID, segment.ID == current
		byteCount += len(codec.Encode(result))
		if byteCount > maxAnswerBytes {
			return found, true
		}
		found = append(found, result)
	}
	return found, isPartial
}

func searchSegment(data []byte, filter Filter) (result matches) {
	if !bytes.Contains(data, []byte(filter.Name)) {
		return result
	}
	search := segmentSearch{filter: filter}
	var end Time
	for batch := range DecodeBatches(data) {
		result.HostName, result.Site = cmp.Or(batch.HostName, result.HostName), cmp.Or(batch.Site, result.Site)
		end = batch.End
		for _, event := range batch.Events {
			search.applyEvent(event)
		}
	}
	for _, offset := range slices.Sorted(maps.Keys(search.state.allocations)) {
		search.addAllocation(period{First: search.state.allocations[offset], End: end})
	}
	if search.gained != nil {
		search.periods = append(search.periods, period{First: *search.gained, End: end})
	}
	result.Periods, result.Diagnosed = search.periods, search.diagnosed
	return result
}

// segmentSearch replays the events of one segment.
type segmentSearch struct {
	filter Filter
	state  State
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
