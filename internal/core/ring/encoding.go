package ring

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/klauspost/compress/flate"

	"ringlet/internal/core/hostid"
)

// Encoding of Records:
//
//	format       1 byte: formatPlain, or formatDeflate if the rest is compressed
//	host count   uvarint
//	hosts        domain (4 bytes), node (8 bytes), epoch (uvarint)
//	record count uvarint
//	columns      one uvarint per record in each of: zigzag gap from the previous
//	             record's end, length, generation, counter, owner index, author
//	             index, author epoch
//
// Columns keep similar values together, which is what makes them compress.
const (
	formatPlain   = 1
	formatDeflate = 2

	columnCount          = 7
	hostFixedBytes       = 12
	minCompressibleBytes = 16 << 10
	maxDecodedBytes      = 16 << 20
)

// BatchSize is the number of records per message or log entry that callers
// should not exceed. It bounds a decoded batch to under 2 MB.
const BatchSize = 1 << 15

var errMalformed = errors.New("ring: truncated or malformed record list")

// MarshalBinary implements encoding.BinaryMarshaler. It never fails.
func (records Records) MarshalBinary() ([]byte, error) { return records.Encode(), nil }

// Encode returns the binary encoding, which is smallest for sorted records.
func (records Records) Encode() []byte {
	indexes := make(map[hostid.ID]uint32)
	var hosts []byte
	internID := func(id hostid.ID) uint32 {
		index, found := indexes[id]
		if !found {
			index = uint32(len(indexes))
			indexes[id] = index
			hosts = binary.LittleEndian.AppendUint32(hosts, uint32(id.Domain))
			hosts = binary.LittleEndian.AppendUint64(hosts, uint64(id.Node))
			hosts = binary.AppendUvarint(hosts, uint64(id.Epoch))
		}
		return index
	}
	rows := make([][columnCount]uint32, len(records))
	var previousEnd uint32
	for index, record := range records {
		gap := int32(record.First - previousEnd)
		previousEnd = record.End
		rows[index] = [columnCount]uint32{
			uint32(gap<<1 ^ gap>>31), record.End - record.First,
			record.Version.Generation, record.Version.Counter,
			internID(record.Owner), internID(record.Author), record.AuthorEpoch,
		}
	}

	plain := append(make([]byte, 0, 16+len(hosts)+12*len(rows)), formatPlain)
	plain = append(binary.AppendUvarint(plain, uint64(len(indexes))), hosts...)
	plain = binary.AppendUvarint(plain, uint64(len(rows)))
	sectionEnds := append(make([]int, 0, columnCount+1), len(plain))
	for column := range columnCount {
		for index := range rows {
			plain = binary.AppendUvarint(plain, uint64(rows[index][column]))
		}
		sectionEnds = append(sectionEnds, len(plain))
	}
	if len(plain) < minCompressibleBytes {
		return plain
	}
	return compressSections(plain, sectionEnds)
}

// compressSections gives the host list and each column their own Huffman code.
func compressSections(plain []byte, sectionEnds []int) []byte {
	compressed := bytes.NewBuffer([]byte{formatDeflate})
	// The level is valid and a bytes.Buffer accepts every write, so no call fails.
	writer, _ := flate.NewWriter(compressed, flate.HuffmanOnly)
	start := 1
	for _, end := range sectionEnds {
		_, _ = writer.Write(plain[start:end])
		_ = writer.Flush()
		start = end
	}
	_ = writer.Close()
	return compressed.Bytes()
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. Call Validate on the
// result before merging it.
func (records *Records) UnmarshalBinary(data []byte) error {
	body, err := decompressBody(data)
	if err != nil {
		return err
	}
	input := varintReader{data: body}
	hosts := make([]hostid.ID, input.readCount(hostFixedBytes+1))
	for index := range hosts {
		if len(input.data) < hostFixedBytes {
			return errMalformed
		}
		hosts[index].Domain = hostid.Domain(binary.LittleEndian.Uint32(input.data))
		hosts[index].Node = hostid.Node(binary.LittleEndian.Uint64(input.data[4:]))
		input.data = input.data[hostFixedBytes:]
		hosts[index].Epoch = input.readUint32()
	}
	rows := make([][columnCount]uint32, input.readCount(columnCount))
	for column := range columnCount {
		for index := range rows {
			rows[index][column] = input.readUint32()
		}
	}
	if input.failed || len(input.data) > 0 {
		return errMalformed
	}

	decoded := make(Records, len(rows))
	var previousEnd uint32
	for index, row := range rows {
		gap, length, owner, author := row[0], row[1], row[4], row[5]
		if int(max(owner, author)) >= len(hosts) {
			return fmt.Errorf("ring: record %d refers to host index %d of %d", index, max(owner, author), len(hosts))
		}
		record := &decoded[index]
		record.First = previousEnd + (gap>>1 ^ -(gap & 1))
		record.End = record.First + length
		record.Register = Register{Version{row[2], row[3]}, hosts[owner], hosts[author], row[6]}
		previousEnd = record.End
	}
	*records = decoded
	return nil
}

func decompressBody(data []byte) ([]byte, error) {
	if len(data) == 0 {
		return nil, errMalformed
	}
	switch data[0] {
	case formatPlain:
		return data[1:], nil
	case formatDeflate:
		body, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(data[1:])), maxDecodedBytes+1))
		if err != nil {
			return nil, fmt.Errorf("ring: decompress record list: %w", err)
		}
		if len(body) > maxDecodedBytes {
			return nil, fmt.Errorf("ring: decompressed record list exceeds %d bytes", maxDecodedBytes)
		}
		return body, nil
	default:
		return nil, fmt.Errorf("ring: unknown record list format %d", data[0])
	}
}

// varintReader consumes uvarints. After an error it sets failed and returns zeros.
type varintReader struct {
	data   []byte
	failed bool
}

func (r *varintReader) readUint32() uint32 {
	value, length := binary.Uvarint(r.data)
	if length <= 0 || value > math.MaxUint32 {
		r.failed = true
		return 0
	}
	r.data = r.data[length:]
	return uint32(value)
}

// readCount reads an element count and checks that the remaining input can hold
// that many elements of minElementBytes, before the caller allocates for them.
func (r *varintReader) readCount(minElementBytes int) int {
	count := int(r.readUint32())
	if count > len(r.data)/minElementBytes {
		r.failed = true
		return 0
	}
	return count
}
