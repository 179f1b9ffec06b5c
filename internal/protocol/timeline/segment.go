// Package timeline is the history of addresses: which container had which address when, and why a
// start was refused or late. Each host appends its own events to segments, copies them to two
// peers, and searches all the segments that it stores when another host asks. Nothing is gossiped,
// and no allocation depends on it. docs/internals/history.md describes the design.
package timeline

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
)

const (
	// MaxSegmentAge limits the time from a segment's start to its last event.
	MaxSegmentAge = 24 * time.Hour
	// ExpiredSize is the result of Store.Append for a segment that is too old for the store's limits.
	ExpiredSize = math.MaxInt64
	// frameHeaderBytes holds the length and the checksum of a batch.
	frameHeaderBytes = 8
)

// Time is a time in Unix milliseconds, on the clock of the host that recorded it.
type Time int64

// ConvertTime returns the Time of value.
func ConvertTime(value time.Time) Time { return Time(value.UnixMilli()) }

// ToUTC reverses ConvertTime.
func (t Time) ToUTC() time.Time { return time.UnixMilli(int64(t)).UTC() }

// Source is a host that records segments.
type Source struct {
	_    struct{} `cbor:",toarray"`
	Node hostid.Node
	// SiteHash is the result of HashSite.
	SiteHash uint32
}

// HashSite returns a value of fixed size for the name of a site.
func HashSite(site string) uint32 { return crc32.ChecksumIEEE([]byte(site)) }

// SegmentID names a sequence of batches. Only one process appends to a segment, so each copy is a
// prefix of the original.
type SegmentID struct {
	_      struct{} `cbor:",toarray"`
	Source Source
	Start  Time
}

// Segment is a stored segment.
type Segment struct {
	ID   SegmentID
	Size int64
}

// Store keeps segments. It is safe for concurrent use, and only List never blocks.
type Store interface {
	// List returns the segments by their start, newest first.
	List() []Segment
	// Read returns up to maxBytes from offset on.
	Read(id SegmentID, offset, maxBytes int64) ([]byte, error)
	// Append writes data if the segment has offset bytes, and returns its size or ExpiredSize.
	Append(id SegmentID, offset int64, data []byte) (size int64, err error)
	Delete(id SegmentID) error
}

// EventKind is part of the stored format. A reader skips an unknown kind.
type EventKind uint8

// The kinds of event.
const (
	// Allocated may precede its segment's start, because a segment repeats the current allocations.
	Allocated EventKind = iota + 1
	// Held is Allocated for an allocation that began at an unknown time before Event.Time.
	Held
	// Named gives an allocation its name.
	Named
	Released
	// Gained and Lost say that the ring has begun or ceased to name the host as the owner of a span.
	Gained
	Lost
	// Diagnosed is a start that was refused or late.
	Diagnosed
)

// Container identifies the holder of an address.
type Container struct {
	ID     string `cbor:"4,keyasint,omitempty"`
	Name   string `cbor:"5,keyasint,omitempty"`
	PodUID string `cbor:"6,keyasint,omitempty"`
}

// Event is one entry of a host's history.
type Event struct {
	Kind   EventKind    `cbor:"1,keyasint"`
	Time   Time         `cbor:"2,keyasint"`
	Offset block.Offset `cbor:"3,keyasint,omitempty"`
	Container
	// End is the end of the span of Gained and Lost, and RecordVersion the version of the ring's record.
	// RecordVersion is zero for the spans that a segment repeats at its start.
	End           block.Offset `cbor:"7,keyasint,omitempty"`
	RecordVersion uint64       `cbor:"8,keyasint,omitempty"`
	Diagnosis     *Diagnosis   `cbor:"9,keyasint,omitempty"`
}

// Diagnosis says why a start was refused or late.
type Diagnosis struct {
	// Code is the API's error code, or empty if the start succeeded.
	Code  string        `cbor:"1,keyasint,omitempty"`
	Cause string        `cbor:"2,keyasint,omitempty"`
	Total time.Duration `cbor:"3,keyasint,omitempty"`
	Disk  time.Duration `cbor:"4,keyasint,omitempty"`
	Gate  time.Duration `cbor:"5,keyasint,omitempty"`
	Peers time.Duration `cbor:"6,keyasint,omitempty"`
}

// Batch holds the next events of a segment. The segment then has all events up to End.
type Batch struct {
	End    Time    `cbor:"1,keyasint"`
	Events []Event `cbor:"2,keyasint,omitempty"`
	// HostName and Site are set in a segment's first batch.
	HostName string `cbor:"3,keyasint,omitempty"`
	Site     string `cbor:"4,keyasint,omitempty"`
}

// Encode returns the bytes that append b to a segment.
func (b *Batch) Encode() []byte { return addFrameHeader(codec.Encode(b)) }

func addFrameHeader(body []byte) []byte {
	frame := binary.LittleEndian.AppendUint32(make([]byte, 0, frameHeaderBytes+len(body)), uint32(len(body)))
	return append(binary.LittleEndian.AppendUint32(frame, crc32.ChecksumIEEE(body)), body...)
}

// DecodeBatches ends at the first batch that is incomplete or damaged, as after a power loss.
func DecodeBatches(segment []byte) iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		for len(segment) >= frameHeaderBytes {
			length, checksum := binary.LittleEndian.Uint32(segment), binary.LittleEndian.Uint32(segment[4:])
			segment = segment[frameHeaderBytes:]
			if uint64(length) > uint64(len(segment)) || crc32.ChecksumIEEE(segment[:length]) != checksum {
				return
			}
			var batch Batch
			if codec.Decode(segment[:length], &batch) != nil || !yield(&batch) {
				return
			}
			segment = segment[length:]
		}
	}
}
