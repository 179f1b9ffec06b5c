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
	"ringlet/internal/core/replica"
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

// Store keeps segments. It is safe for concurrent use, and only List and GetGeneration never block.
type Store interface {
	// List returns the segments by their start, newest first.
	List() []Segment
	// Load makes List equal to the disk, which another program may have changed.
	Load() error
	// Read returns up to maxBytes from offset on. A missing segment is empty.
	Read(id SegmentID, offset, maxBytes int64) ([]byte, error)
	// ReadAll is Read for the whole segment. Its result may reuse buffer.
	ReadAll(id SegmentID, buffer []byte) ([]byte, error)
	// Append writes data if the segment has offset bytes, and returns its size or ExpiredSize.
	Append(id SegmentID, offset int64, data []byte) (size int64, err error)
	// Sync makes the bytes that Append has reported for the stored segments ids durable.
	Sync(ids []SegmentID) error
	Delete(id SegmentID) error
	// GetGeneration returns a value that changes whenever the store may have lost bytes that Append has reported.
	GetGeneration() uint64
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
	// Gained and Lost enclose the time in which every holder of an address in a span is an allocation of this host.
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
	// End is the end of the span of Gained and Lost, and RecordVersion the version of the ring's record that has
	// moved the span at that time. It is zero otherwise, as for the spans that a segment repeats at its start.
	End           block.Offset `cbor:"7,keyasint,omitempty"`
	RecordVersion uint64       `cbor:"8,keyasint,omitempty"`
	Diagnosis     *Diagnosis   `cbor:"9,keyasint,omitempty"`
	// Identity is the container.Attributes.Identity of Allocated and Held. Commit 6a547762 records none.
	Identity uint64 `cbor:"10,keyasint,omitempty"`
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

// Batch holds the next events of a segment. The segment then has all events up to End, and proves nothing
// after End. So a batch with an earlier End than its predecessor retracts the times of a wrong clock.
type Batch struct {
	End    Time    `cbor:"1,keyasint"`
	Events []Event `cbor:"2,keyasint,omitempty"`
	// The other fields are set in a segment's first batch. Commit 6a547762 sets only HostName and Site.
	HostName string            `cbor:"3,keyasint,omitempty"`
	Site     string            `cbor:"4,keyasint,omitempty"`
	Cluster  replica.ClusterID `cbor:"5,keyasint,omitempty"`
	// IsDiscontinuous means that an equal Event.Identity does not prove the time between this segment and another,
	// because the clock has just stepped or the state may be an old copy.
	IsDiscontinuous bool `cbor:"6,keyasint,omitempty"`
}

// Encode returns the bytes that append b to a segment.
func (b *Batch) Encode() []byte { return addFrameHeader(codec.Encode(b)) }

func addFrameHeader(body []byte) []byte {
	frame := binary.LittleEndian.AppendUint32(make([]byte, 0, frameHeaderBytes+len(body)), uint32(len(body)))
	return append(binary.LittleEndian.AppendUint32(frame, crc32.ChecksumIEEE(body)), body...)
}

// splitFrames yields the body of each batch, up to the first that is incomplete or damaged, as after a power loss.
func splitFrames(segment []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := segment; len(rest) >= frameHeaderBytes; {
			length, checksum := binary.LittleEndian.Uint32(rest), binary.LittleEndian.Uint32(rest[4:])
			rest = rest[frameHeaderBytes:]
			// A run of zeros has a valid checksum.
			if length == 0 || uint64(length) > uint64(len(rest)) || crc32.ChecksumIEEE(rest[:length]) != checksum || !yield(rest[:length]) {
				return
			}
			rest = rest[length:]
		}
	}
}

// DecodeBatches ends at the first batch that is incomplete or damaged.
func DecodeBatches(segment []byte) iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		for body := range splitFrames(segment) {
			var batch Batch
			if codec.Decode(body, &batch) != nil || !yield(&batch) {
				return
			}
		}
	}
}
