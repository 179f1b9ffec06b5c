package logformat

import (
	"bytes"
	"fmt"
)

const (
	// MaxFileSize bounds a state file, and so the memory needed to read one.
	MaxFileSize = 512 << 20
	// SectorSize is the unit that a device is assumed to write atomically.
	SectorSize = 512
)

// Contents is the valid prefix of a state file.
type Contents struct {
	Header Header
	// State merges all valid frames into one.
	State Frame
	// SnapshotEnd is the offset after the snapshot frame.
	SnapshotEnd int
	// SnapshotSequence is that of the snapshot frame, and PreviousSequence that of the frame before the last.
	SnapshotSequence, PreviousSequence uint64
	// End is the offset after the last valid frame.
	End int
	// LastFrameOffset and LastFrameHeader identify the last valid frame.
	LastFrameOffset int
	LastFrameHeader [FrameHeaderSize]byte
	// HasTornTail reports that part of an interrupted write follows End.
	HasTornTail bool
}

// SplitState divides State into the snapshot frame and one frame with the log after it.
func (c *Contents) SplitState() (snapshot, tail Frame) {
	size := c.SnapshotEnd - HeaderSize - FrameOverhead
	return Frame{c.SnapshotSequence, c.State.Entries[:size]}, Frame{c.State.Sequence, c.State.Entries[size:]}
}

// VisitEntries calls visit for each entry of State, until that returns an error.
func (c *Contents) VisitEntries(visit func(kind uint8, payload []byte) error) error {
	return VisitEntries(c.State.Entries, visit)
}

// ParsePrefix decodes the header, the snapshot frame and the valid frames that
// follow it, and ignores the rest of data. The result does not alias data.
// With ErrCorrupt it still returns the header, if that is valid.
func ParsePrefix(data []byte) (Contents, error) {
	header, err := ParseHeader(data)
	if err != nil {
		return Contents{}, err
	}
	contents := Contents{Header: header, End: HeaderSize, State: Frame{Entries: make([]byte, 0, len(data))}}
	for {
		frame, valid := parseFrame(data, header.Salt, contents.End)
		if !valid {
			break
		}
		contents.PreviousSequence = contents.State.Sequence
		contents.State = Frame{Sequence: frame.Sequence, Entries: append(contents.State.Entries, frame.Entries...)}
		contents.LastFrameOffset = contents.End
		contents.End += FrameOverhead + len(frame.Entries)
		if contents.SnapshotEnd == 0 {
			contents.SnapshotEnd, contents.SnapshotSequence = contents.End, frame.Sequence
		}
	}
	if contents.SnapshotEnd == 0 {
		return contents, fmt.Errorf("%w: invalid snapshot frame", ErrCorrupt)
	}
	copy(contents.LastFrameHeader[:], data[contents.LastFrameOffset:])
	return contents, nil
}

// Parse is ParsePrefix, and also requires that only zeros or one interrupted
// write follow the valid frames. With ErrCorrupt it returns the valid prefix.
func Parse(data []byte) (Contents, error) {
	contents, err := ParsePrefix(data)
	if err != nil {
		return contents, err
	}
	salt, start := contents.Header.Salt, contents.End
	end, requiredSize := start+FrameHeaderSize, start+MinimumPadding
	if size, valid := parseFrameSize(data, salt, start); valid {
		end, requiredSize = start+size, start+size+MinimumPadding
	}
	if len(data) < requiredSize {
		return contents, fmt.Errorf("%w: truncated to %d bytes, expected at least %d", ErrCorrupt, len(data), requiredSize)
	}
	if isZero(data[start:]) {
		return contents, nil
	}
	if !isZero(data[end-1:]) && !hasUnwrittenSector(data, start, end) {
		return contents, fmt.Errorf("%w: the frame at offset %d was written completely but fails its checksum", ErrCorrupt, start)
	}
	for offset := start + 1; offset < len(data); offset++ {
		if _, valid := parseFrameSize(data, salt, offset); valid {
			return contents, fmt.Errorf("%w: the frame at offset %d is invalid but another follows at offset %d",
				ErrCorrupt, start, offset)
		}
	}
	contents.HasTornTail = true
	return contents, nil
}

// hasUnwrittenSector reports whether the intersection of data[start:end] with
// some sector holds only zeros.
func hasUnwrittenSector(data []byte, start, end int) bool {
	for start < end {
		boundary := min(end, (start/SectorSize+1)*SectorSize)
		if isZero(data[start:boundary]) {
			return true
		}
		start = boundary
	}
	return false
}

func isZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }
