package logformat

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var testHeader = Header{StateID: 1, Salt: 2, Binding: Binding{3, 4, 5, 6, 7, 8}}

// encodeFile returns a padded file with one frame per payload, and the offset
// after each frame. The sequence of a frame is its index.
func encodeFile(payloads ...[]byte) (data []byte, frameEnds []int) {
	data = EncodeHeader(testHeader)
	for index, payload := range payloads {
		data = AppendFrame(data, Frame{Sequence: uint64(index), Entries: AppendEntry(nil, 1, payload)}, testHeader.Salt, len(data))
		frameEnds = append(frameEnds, len(data))
	}
	return append(data, make([]byte, MinimumPadding)...), frameEnds
}

func createPayload(size int) []byte { return bytes.Repeat([]byte{0x77}, size) }

func TestEverySubsetOfSectorsIsTornTail(t *testing.T) {
	for alignment := range SectorSize + 1 {
		complete, ends := encodeFile(createPayload(alignment), createPayload(2*SectorSize))
		firstSector := ends[0] / SectorSize
		sectorCount := (ends[1]-1)/SectorSize - firstSector + 1
		for lostMask := 1; lostMask < 1<<sectorCount; lostMask++ {
			data := slices.Clone(complete)
			for offset := ends[0]; offset < ends[1]; offset++ {
				if lostMask>>(offset/SectorSize-firstSector)&1 == 1 {
					data[offset] = 0
				}
			}
			contents, err := Parse(data)
			require.NoError(t, err)
			require.Equal(t, testHeader, contents.Header)
			require.Equal(t, ends[0], contents.End)
			require.Equal(t, lostMask != 1<<sectorCount-1, contents.HasTornTail)
		}
	}
}

func TestEveryShortWriteIsTornTail(t *testing.T) {
	data, ends := encodeFile(nil, createPayload(700))
	for offset := ends[1] - 1; offset > ends[0]; offset-- {
		data[offset] = 0
		contents, err := Parse(data)
		require.NoError(t, err)
		require.Equal(t, ends[0], contents.End)
		require.True(t, contents.HasTornTail)
	}
}

// These faults are detected from the file alone, which matters after a power
// loss, when the marker can be behind the log.
func TestCorruptionIsNotTornTail(t *testing.T) {
	data, ends := encodeFile(createPayload(80), createPayload(2*SectorSize), createPayload(80))
	for offset := range ends[2] {
		for bit := range 8 {
			data[offset] ^= 1 << bit
			_, err := Parse(data)
			require.ErrorIs(t, err, ErrCorrupt, "bit %d flipped at offset %d", bit, offset)
			data[offset] ^= 1 << bit
		}
		_, err := Parse(data[:offset])
		require.ErrorIs(t, err, ErrCorrupt, "truncated at offset %d", offset)
	}
	for _, zeroed := range [][2]int{{SectorSize, 2 * SectorSize}, {ends[0], ends[1]}, {HeaderSize, ends[2]}} {
		damaged := slices.Clone(data)
		clear(damaged[zeroed[0]:zeroed[1]])
		_, err := Parse(damaged)
		require.ErrorIs(t, err, ErrCorrupt, "zeroed range %v", zeroed)
	}
}

// FuzzParse gives the parser arbitrary files.
func FuzzParse(f *testing.F) {
	data, _ := encodeFile([]byte("snapshot"), createPayload(600), nil)
	f.Add(data)
	f.Add(EncodePrefix(Version + 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		contents, err := Parse(data)
		if err != nil {
			require.True(t, errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnknownVersion))
			return
		}
		cleaned := slices.Clone(data)
		clear(cleaned[contents.End:])
		reparsed, err := Parse(cleaned)
		require.NoError(t, err)
		require.False(t, reparsed.HasTornTail)
		require.Equal(t, contents.State, reparsed.State)
	})
}

// FuzzDamagedFile overwrites part of a valid snapshot and log. The result must
// be an error, or a prefix that includes all frames before the damage.
func FuzzDamagedFile(f *testing.F) {
	f.Add([]byte("snapshot"), []byte("first"), createPayload(600), uint16(512), make([]byte, SectorSize))
	f.Fuzz(func(t *testing.T, snapshot, first, second []byte, position uint16, damage []byte) {
		payloads := [][]byte{snapshot, first, second}
		data, ends := encodeFile(payloads...)
		offset := int(position) % len(data)
		copy(data[offset:], damage)
		contents, err := Parse(data)
		if err != nil {
			require.NotEmpty(t, damage)
			return
		}
		var expected []byte
		for index, payload := range payloads {
			if uint64(index) <= contents.State.Sequence || ends[index] <= offset {
				expected = AppendEntry(expected, 1, payload)
			}
		}
		require.Equal(t, expected, contents.State.Entries)
	})
}

// FuzzVisitEntries gives the entry decoder bytes that no checksum has filtered.
func FuzzVisitEntries(f *testing.F) {
	f.Add(AppendEntry(AppendEntry(nil, 1, []byte("payload")), 2, nil))
	f.Add([]byte{1, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, entries []byte) {
		var encoded []byte
		err := VisitEntries(entries, func(kind uint8, payload []byte) error {
			encoded = AppendEntry(encoded, kind, payload)
			return nil
		})
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		} else if len(encoded) >= len(entries) { // A padded uvarint encodes shorter.
			require.True(t, bytes.Equal(entries, encoded))
		}
	})
}

func TestFrameOfAnotherOffsetOrFileIsNotReplayed(t *testing.T) {
	data, ends := encodeFile(nil, createPayload(80))
	frame := Frame{Sequence: 2, Entries: AppendEntry(nil, 1, nil)}
	for _, foreign := range [][]byte{data[ends[0]:ends[1]], AppendFrame(nil, frame, testHeader.Salt+1, ends[1])} {
		_, err := Parse(slices.Concat(data[:ends[1]], foreign, make([]byte, MinimumPadding)))
		require.ErrorIs(t, err, ErrCorrupt)
	}
}
