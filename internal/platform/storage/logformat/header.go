// Package logformat encodes and parses the state file. It performs no I/O.
//
//	file  = header, snapshot frame, log frame..., zeros
//	frame = frame header, entry..., sentinel byte
//	entry = kind (1 byte), payload length (uvarint), payload
//
// Integers are little-endian. Parse tells a torn write from corruption by
// relying on three rules that the writer keeps:
//
//  1. A file gets its final name only after its snapshot frame is durable.
//  2. After that, a frame is written only when all earlier frames are durable.
//  3. A frame overwrites durable zeros, and leaves MinimumPadding of them.
package logformat

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"
)

// Version is the format version that this package reads and writes.
const Version = 1

// The file header is a prefix, the fields of Header, and a checksum of both.
// The prefix has the same layout in every version, so that a damaged version
// number differs from an unknown one:
//
//	| magic (8) | version (4) | checksum of magic and version (4) |
const (
	magic      = "RINGLET\n"
	prefixSize = 16
	// HeaderSize is the length of the encoded file header.
	HeaderSize = prefixSize + 8*8 + 8
)

var (
	// ErrCorrupt reports damage that an interrupted write cannot explain.
	ErrCorrupt = errors.New("state file is corrupt")
	// ErrUnknownVersion reports an intact file of another format version.
	ErrUnknownVersion = errors.New("unknown state format version")
)

// Header describes a state file.
type Header struct {
	// StateID is random, and is the same in all files of one host identity.
	StateID uint64
	// Salt is random for each file. It seeds the frame header checksums.
	Salt    uint64
	Binding Binding
}

// Binding records where a state file was written, in values that a copy does
// not preserve. A hash is 0 if its source was unavailable.
type Binding struct {
	HardwareUUIDHash uint64
	MachineIDHash    uint64
	PathHash         uint64
	DirectoryBirth   uint64
	MarkerInode      uint64
	MarkerBirth      uint64
}

// SupersededBinding replaces the binding of a file whose state continues in another file.
var SupersededBinding = Binding{PathHash: math.MaxUint64, MarkerInode: math.MaxUint64}

// EncodePrefix returns the first bytes of a file of the given version.
func EncodePrefix(version uint32) []byte {
	prefix := binary.LittleEndian.AppendUint32([]byte(magic), version)
	return binary.LittleEndian.AppendUint32(prefix, uint32(xxh3.Hash(prefix)))
}

// listFields returns the fields of header in their encoded order.
func (header *Header) listFields() []*uint64 {
	binding := &header.Binding
	return []*uint64{
		&header.StateID, &header.Salt, &binding.HardwareUUIDHash, &binding.MachineIDHash,
		&binding.PathHash, &binding.DirectoryBirth, &binding.MarkerInode, &binding.MarkerBirth,
	}
}

// EncodeHeader returns the first HeaderSize bytes of a state file.
func EncodeHeader(header Header) []byte {
	encoded := EncodePrefix(Version)
	for _, field := range header.listFields() {
		encoded = binary.LittleEndian.AppendUint64(encoded, *field)
	}
	return binary.LittleEndian.AppendUint64(encoded, xxh3.Hash(encoded))
}

// ParseHeader decodes the first HeaderSize bytes of a state file.
func ParseHeader(data []byte) (Header, error) {
	if len(data) < prefixSize {
		return Header{}, fmt.Errorf("%w: truncated to %d bytes", ErrCorrupt, len(data))
	}
	version := binary.LittleEndian.Uint32(data[len(magic):])
	if !bytes.HasPrefix(data, EncodePrefix(version)) {
		return Header{}, fmt.Errorf("%w: invalid file signature", ErrCorrupt)
	}
	if version != Version {
		return Header{}, fmt.Errorf("%w %d: this executable reads version %d; run the release that wrote the file",
			ErrUnknownVersion, version, Version)
	}
	const checksumOffset = HeaderSize - 8
	if len(data) < HeaderSize || binary.LittleEndian.Uint64(data[checksumOffset:]) != xxh3.Hash(data[:checksumOffset]) {
		return Header{}, fmt.Errorf("%w: invalid file header", ErrCorrupt)
	}
	var header Header
	for index, field := range header.listFields() {
		*field = binary.LittleEndian.Uint64(data[prefixSize+8*index:])
	}
	return header, nil
}
