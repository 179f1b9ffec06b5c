package ring

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"

	"ringlet/internal/core/hostid"
)

// Encoding of Records:
//
//	format       1 byte: formatPlain, or formatDeflate if the rest is compressed;
//	             plus hasSequences if any record has a Sequence
//	host count   uvarint
//	hosts        domain (4 bytes), node (8 bytes), epoch (uvarint)
//	record count uvarint
//	columns      one uvarint per record in each of: zigzag gap from the previous
//	             record's end, length, generation, counter, owner index, author
//	             index, Register.PackEpochAndPin and, with hasSequences, sequence and incarnation.
//	             An incarnation is XORed with that of its author's previous record.
//
// Columns keep similar values together, which is what makes them compress.
const (
	formatPlain   = 1
	formatDeflate = 2
	hasSequences  = 4

	columnCount          = 9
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

// encoder holds the buffers of Encode, which would otherwise be most of a snapshot's garbage.
type encoder struct {
	indexes map[hostid.ID]uint32
	hosts   []byte
	columns [columnCount][]byte
	// incarnations holds, by host index, that of the latest record.
	incarnations []uint32
	// compressor is nil until a list is large enough.
	compressor *flate.Writer
}

var encoderPool = sync.Pool{New: func() any { return &encoder{indexes: make(map[hostid.ID]uint32)} }}

// Encode returns the binary encoding, which is smallest for sorted records.
func (records Records) Encode() []byte {
	e, _ := encoderPool.Get().(*encoder)
	defer encoderPool.Put(e)
	clear(e.indexes)
	e.hosts, e.incarnations = e.hosts[:0], e.incarnations[:0]
	for column := range e.columns {
		e.columns[column] = e.columns[column][:0]
	}
	var previousEnd uint32
	flags := byte(0)
	for _, record := range records {
		gap := int32(record.First - previousEnd)
		previousEnd = record.End
		if record.Sequence != 0 {
			flags = hasSequences
		}
		owner, author := e.internID(record.Owner), e.internID(record.Author)
		for column, value := range [columnCount]uint32{
			uint32(gap<<1 ^ gap>>31), record.End - record.First,
			record.Version.Generation, record.Version.Counter,
			owner, author, record.PackEpochAndPin(), record.Sequence, record.Incarnation ^ e.incarnations[author],
		} {
			e.columns[column] = binary.AppendUvarint(e.columns[column], uint64(value))
		}
		e.incarnations[author] = record.Incarnation
	}
	e.hosts = binary.AppendUvarint(e.hosts, uint64(len(records)))
	sections := append([][]byte{{formatPlain | flags}, binary.AppendUvarint(nil, uint64(len(e.indexes))), e.hosts}, e.columns[:countColumns(flags)]...)
	byteCount := 0
	for _, section := range sections {
		byteCount += len(section)
	}
	if byteCount < minCompressibleBytes {
		return slices.Concat(sections...)
	}
	return e.compressSections(formatDeflate|flags, sections[1:], byteCount)
}

func countColumns(format byte) int {
	if format&hasSequences == 0 {
		return columnCount - 2
	}
	return columnCount
}

func (e *encoder) internID(id hostid.ID) uint32 {
	index, found := e.indexes[id]
	if !found {
		index = uint32(len(e.indexes))
		e.indexes[id] = index
		e.hosts, e.incarnations = appendID(e.hosts, id), append(e.incarnations, 0)
	}
	return index
}

func appendID(data []byte, id hostid.ID) []byte {
	data = binary.LittleEndian.AppendUint32(data, uint32(id.Domain))
	data = binary.LittleEndian.AppendUint64(data, uint64(id.Node))
	return binary.AppendUvarint(data, uint64(id.Epoch))
}

// compressSections gives the host list and each column their own Huffman code.
func (e *encoder) compressSections(format byte, sections [][]byte, byteCount int) []byte {
	compressed := bytes.NewBuffer(append(make([]byte, 0, byteCount), format))
	// The level is valid and a bytes.Buffer accepts every write, so no call fails.
	if e.compressor == nil {
		e.compressor, _ = flate.NewWriter(nil, flate.HuffmanOnly)
	}
	e.compressor.Reset(compressed)
	for _, section := range sections {
		_, _ = e.compressor.Write(section)
		_ = e.compressor.Flush()
	}
	_ = e.compressor.Close()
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
	hosts := make([]Writer, input.readCount(hostFixedBytes+1))
	for index := range hosts {
		hosts[index].Author = input.readID()
	}
	decoded := make(Records, input.readCount(countColumns(data[0])))
	columns := make([]varintReader, countColumns(data[0]), columnCount)
	for column := range columns {
		columns[column] = input.readColumn(len(decoded))
	}
	if input.failed || len(input.data) > 0 {
		return errMalformed
	}
	var previousEnd uint32
	for index := range decoded {
		var row [columnCount]uint32
		for column := range columns {
			if row[column] = columns[column].readUint32(); columns[column].failed {
				return errMalformed
			}
		}
		gap, length, owner, author := row[0], row[1], row[4], row[5]
		if int(max(owner, author)) >= len(hosts) {
			return fmt.Errorf("ring: record %d refers to host index %d of %d", index, max(owner, author), len(hosts))
		}
		record := &decoded[index]
		record.First = previousEnd + (gap>>1 ^ -(gap & 1))
		record.End = record.First + length
		hosts[author].Incarnation ^= row[8]
		authorEpoch, isPinned := UnpackEpochAndPin(row[6])
		record.Register = Register{Version{row[2], row[3]}, hosts[owner].Author, hosts[author].Author, authorEpoch, hosts[author].Incarnation, row[7], isPinned}
		previousEnd = record.End
	}
	*records = decoded
	return nil
}

func decompressBody(data []byte) ([]byte, error) {
	if len(data) == 0 {
		return nil, errMalformed
	}
	switch data[0] &^ hasSequences {
	case formatPlain:
		return data[1:], nil
	case formatDeflate:
		buffer := bytes.NewBuffer(make([]byte, 0, 2*len(data)))
		_, err := buffer.ReadFrom(io.LimitReader(flate.NewReader(bytes.NewReader(data[1:])), maxDecodedBytes+1))
		body := buffer.Bytes()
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

func (r *varintReader) readID() (id hostid.ID) {
	if len(r.data) < hostFixedBytes {
		r.failed = true
		return id
	}
	id.Domain, id.Node = hostid.Domain(binary.LittleEndian.Uint32(r.data)), hostid.Node(binary.LittleEndian.Uint64(r.data[4:]))
	r.data = r.data[hostFixedBytes:]
	id.Epoch = r.readUint32()
	return id
}

// readColumn consumes count uvarints, and returns a reader of them.
func (r *varintReader) readColumn(count int) varintReader {
	length := 0
	for ; count > 0 && length < len(r.data); length++ {
		count -= int(^r.data[length] >> 7)
	}
	column := varintReader{data: r.data[:length]}
	r.data, r.failed = r.data[length:], r.failed || count > 0
	return column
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
