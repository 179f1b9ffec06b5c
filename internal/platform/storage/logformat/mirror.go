package logformat

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

// MirrorPreambleSize is the length of the preamble that precedes a state file without padding in a mirror:
//
//	| last sequence (8) | checksum (8) |
//
// The sequence exposes a truncated or damaged mirror.
const MirrorPreambleSize = 16

// EncodeMirrorPreamble returns the preamble of a mirror that ends at sequence.
func EncodeMirrorPreamble(sequence, seed uint64) []byte {
	preamble := binary.LittleEndian.AppendUint64(make([]byte, 0, MirrorPreambleSize), sequence)
	return binary.LittleEndian.AppendUint64(preamble, xxh3.HashSeed(preamble, seed))
}

// ParseMirror decodes a mirror whose preamble checksum has the given seed.
func ParseMirror(data []byte, seed uint64) (Contents, error) {
	if len(data) < MirrorPreambleSize {
		return Contents{}, fmt.Errorf("%w: the mirror has only %d bytes", ErrCorrupt, len(data))
	}
	sequence := binary.LittleEndian.Uint64(data)
	if !bytes.HasPrefix(data, EncodeMirrorPreamble(sequence, seed)) {
		return Contents{}, fmt.Errorf("%w: the mirror is damaged, a copy, or from another boot or data directory", ErrCorrupt)
	}
	contents, err := ParsePrefix(data[MirrorPreambleSize:])
	if err == nil && contents.State.Sequence < sequence {
		err = fmt.Errorf("%w: the mirror ends at sequence %d, expected %d", ErrCorrupt, contents.State.Sequence, sequence)
	}
	return contents, err
}
