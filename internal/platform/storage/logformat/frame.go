package logformat

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

// A frame header has this layout:
//
//	0          1            5              13                     21                    25
//	| sentinel | length (4) | sequence (8) | entries checksum (8) | header checksum (4) | sentinel |
//
// The header checksum is seeded with the file's salt and the frame's offset, so
// neither a payload nor a frame of another file can pass for a frame. The
// sentinels make the ends of a frame and of its header differ from unwritten
// space.
const (
	sentinel             = 0xA5
	lengthOffset         = 1
	sequenceOffset       = 5
	entriesHashOffset    = 13
	headerChecksumOffset = 21

	// FrameHeaderSize is the length of an encoded frame header.
	FrameHeaderSize = 26
	// FrameOverhead is the length of a frame without entries.
	FrameOverhead = FrameHeaderSize + 1
	// MinimumPadding is the number of zeros that must follow the last frame.
	MinimumPadding = FrameHeaderSize
)

// Frame is a batch of entries that is saved atomically.
type Frame struct {
	// Sequence is that of the last appended entry that the frame covers.
	Sequence uint64
	// Entries is the output of AppendEntry.
	Entries []byte
}

// AppendFrame appends to buffer the encoding of frame at offset in the file
// with the given salt.
func AppendFrame(buffer []byte, frame Frame, salt uint64, offset int) []byte {
	buffer = appendFrameHeader(slices.Grow(buffer, FrameOverhead+len(frame.Entries)), frame, salt, offset)
	return append(append(buffer, frame.Entries...), sentinel)
}

// SplitFrame returns the bytes that AppendFrame would append, in parts, without copying frame.Entries.
func SplitFrame(frame Frame, salt uint64, offset int) [][]byte {
	return [][]byte{appendFrameHeader(nil, frame, salt, offset), frame.Entries, {sentinel}}
}

func appendFrameHeader(buffer []byte, frame Frame, salt uint64, offset int) []byte {
	start := len(buffer)
	buffer = append(buffer, sentinel)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(frame.Entries)))
	buffer = binary.LittleEndian.AppendUint64(buffer, frame.Sequence)
	buffer = binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(frame.Entries))
	buffer = binary.LittleEndian.AppendUint32(buffer, computeHeaderChecksum(buffer[start:], salt, offset))
	return append(buffer, sentinel)
}

func computeHeaderChecksum(header []byte, salt uint64, offset int) uint32 {
	return uint32(xxh3.HashSeed(header[:headerChecksumOffset], salt+uint64(offset)))
}

// parseFrameSize returns the length of the encoded frame at offset, which may
// extend past data, and whether a valid frame header is at offset.
func parseFrameSize(data []byte, salt uint64, offset int) (int, bool) {
	header := data[offset:]
	if len(header) < FrameHeaderSize || header[0] != sentinel || header[FrameHeaderSize-1] != sentinel ||
		binary.LittleEndian.Uint32(header[headerChecksumOffset:]) != computeHeaderChecksum(header, salt, offset) {
		return 0, false
	}
	length := binary.LittleEndian.Uint32(header[lengthOffset:])
	return FrameOverhead + int(length), length <= MaxFileSize
}

// parseFrame returns the frame at offset, and whether it is complete and valid.
func parseFrame(data []byte, salt uint64, offset int) (Frame, bool) {
	size, valid := parseFrameSize(data, salt, offset)
	if !valid || size > len(data)-offset {
		return Frame{}, false
	}
	encoded := data[offset : offset+size]
	frame := Frame{
		Sequence: binary.LittleEndian.Uint64(encoded[sequenceOffset:]),
		Entries:  encoded[FrameHeaderSize : size-1],
	}
	checksum := binary.LittleEndian.Uint64(encoded[entriesHashOffset:])
	return frame, encoded[size-1] == sentinel && checksum == xxh3.Hash(frame.Entries)
}
