// Package compact encodes the records of a push in about 10 bytes each, by naming
// a host with its index in a member table that both sides hold.
//
// Each record is, with every number a uvarint:
//
//	header        1 byte: the flags below, and in the high four bits a length below 16
//	gap           zigzag distance from the previous record's end
//	length        unless the header holds it
//	generation    unless hasSameGeneration
//	counter
//	owner, author unless hasSameHosts: 1 + the index in the concatenated tables,
//	              or 0 followed by domain, epoch and node
//	author epoch  if hasExplicitEpoch, as ring.Register.PackEpochAndPin
//
// If any record is numbered, a second list has one number for each record: twice its
// sequence, plus 1 if that is also its writer's entry in the version vector. The
// other entries follow, each as an author and a position. Each number and position is
// doubled again, plus 1 if its incarnation follows in 4 bytes. Otherwise that is the
// previous incarnation for the same author, and ring.FirstIncarnation for another author.
package compact

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

const (
	hasSameHosts = 1 << iota
	hasSameGeneration
	// hasTableEpoch means that the author epoch is the number of the author's table.
	// With neither flag, it is 0.
	hasTableEpoch
	hasExplicitEpoch

	lengthShift     = 4
	maxHeaderLength = 15
	// maxInterpolationCount is the number of steps after which a search among members bisects.
	maxInterpolationCount = 8
)

var (
	// ErrUnknownTable means that the decoder lacks a table of the batch, or holds another under its number.
	ErrUnknownTable = errors.New("compact: a member table of the batch is unknown")
	errMalformed    = errors.New("compact: truncated or malformed record list")
)

// Update is an encoded list of records, and of entries of a version vector. The keys are those of a push.
type Update struct {
	Batch     *Batch `cbor:"3,keyasint,omitempty"`
	Sequences []byte `cbor:"4,keyasint,omitempty"`
}

// Batch is an encoded list of records.
type Batch struct {
	_      struct{} `cbor:",toarray"`
	Tables []Table
	// Checksum covers the identities that Rows refers to.
	Checksum uint64
	Rows     []byte
}

// Table names the epoch whose members a batch refers to.
type Table struct {
	_      struct{} `cbor:",toarray"`
	Domain hostid.Domain
	Number uint32
}

// hostList holds the tables of a batch, and the checksum of the references so far.
type hostList struct {
	tables   []*epoch.Epoch
	checksum uint64
}

func (h *hostList) addToChecksum(id hostid.ID) {
	var buffer [16]byte
	binary.LittleEndian.PutUint64(buffer[:], uint64(id.Domain)<<32|uint64(id.Epoch))
	binary.LittleEndian.PutUint64(buffer[8:], uint64(id.Node))
	h.checksum = xxh3.HashSeed(buffer[:], h.checksum)
}

// findTable returns the table of domain, or nil, and the reference of its first member.
func (h *hostList) findTable(domain hostid.Domain) (table *epoch.Epoch, firstReference int) {
	firstReference = 1
	for _, table := range h.tables {
		if table.Domain == domain {
			return table, firstReference
		}
		firstReference += len(table.Members)
	}
	return nil, firstReference
}

// Encode encodes records against the epochs that findEpoch returns, which may be nil.
func Encode(records ring.Records, findEpoch func(hostid.Domain) *epoch.Epoch) Update {
	if len(records) == 0 {
		return Update{}
	}
	var hosts hostList
	var previous ring.Record
	rows := make([]byte, 0, 12*len(records))
	for _, record := range records {
		headerIndex, header := len(rows), byte(0)
		gap := int32(record.First - previous.End)
		rows = binary.AppendUvarint(append(rows, 0), uint64(uint32(gap<<1^gap>>31)))
		if length := record.Count(); length <= maxHeaderLength {
			header |= byte(length) << lengthShift
		} else {
			rows = binary.AppendUvarint(rows, uint64(length))
		}
		if record.Version.Generation == previous.Version.Generation {
			header |= hasSameGeneration
		} else {
			rows = binary.AppendUvarint(rows, uint64(record.Version.Generation))
		}
		rows = binary.AppendUvarint(rows, uint64(record.Version.Counter))
		if record.Owner == previous.Owner && record.Author == previous.Author {
			header |= hasSameHosts
		} else {
			rows = hosts.appendID(hosts.appendID(rows, record.Owner, findEpoch), record.Author, findEpoch)
		}
		epochAndPin := record.PackEpochAndPin()
		if table, _ := hosts.findTable(record.Author.Domain); table != nil && table.Number == epochAndPin {
			header |= hasTableEpoch
		} else if epochAndPin != 0 {
			header |= hasExplicitEpoch
			rows = binary.AppendUvarint(rows, uint64(epochAndPin))
		}
		rows[headerIndex], previous = header, record
	}
	batch := &Batch{Checksum: hosts.checksum, Rows: rows}
	for _, table := range hosts.tables {
		batch.Tables = append(batch.Tables, Table{Domain: table.Domain, Number: table.Number})
	}
	return Update{batch, encodeSequences(records)}
}

func encodeSequences(records ring.Records) (data []byte) {
	if !slices.ContainsFunc(records, func(record ring.Record) bool { return record.Sequence != 0 }) {
		return nil
	}
	var previous ring.Writer
	for _, record := range records {
		value, writer := uint64(record.Sequence)<<2, record.GetWriter()
		if writer == getImpliedWriter(previous, writer.Author) {
			data = binary.AppendUvarint(data, value)
		} else {
			data = binary.LittleEndian.AppendUint32(binary.AppendUvarint(data, value|1), writer.Incarnation)
		}
		previous = writer
	}
	return data
}

// getImpliedWriter returns the writer of author that needs no bytes after previous.
func getImpliedWriter(previous ring.Writer, author hostid.ID) ring.Writer {
	if author == previous.Author {
		return previous
	}
	return ring.Writer{Author: author, Incarnation: ring.FirstIncarnation}
}

func (h *hostList) appendID(rows []byte, id hostid.ID, findEpoch func(hostid.Domain) *epoch.Epoch) []byte {
	h.addToChecksum(id)
	table, firstReference := h.findTable(id.Domain)
	if table == nil {
		if table = findEpoch(id.Domain); table != nil {
			h.tables = append(h.tables, table)
		}
	}
	if table != nil {
		if index, found := findMemberIndex(table.Members, id); found {
			return binary.AppendUvarint(rows, uint64(firstReference+index))
		}
	}
	rows = append(rows, 0)
	for _, field := range [...]uint64{uint64(id.Domain), uint64(id.Epoch), uint64(id.Node)} {
		rows = binary.AppendUvarint(rows, field)
	}
	return rows
}

// findMemberIndex searches by interpolation, because node IDs are uniformly random.
// Among 1,000 members it reads about three rows, each a cache miss, and a binary search ten.
func findMemberIndex(members []*epoch.Member, id hostid.ID) (index int, found bool) {
	estimateIndex := func(node hostid.Node) int { return int(uint64(node) >> 32 * uint64(len(members)) >> 32) }
	index = estimateIndex(id.Node)
	for first, end, stepCount := 0, len(members), 0; first < end; stepCount++ {
		if index = min(max(index, first), end-1); stepCount >= maxInterpolationCount {
			index = (first + end) / 2
		}
		candidate := members[index].ID
		switch order := candidate.Compare(id); {
		case order == 0:
			return index, true
		case order < 0:
			first = index + 1
		default:
			end = index
		}
		index += estimateIndex(id.Node) - estimateIndex(candidate.Node)
	}
	return 0, false
}

// IsDecodable reports whether findEpoch has every table of the update.
func (u Update) IsDecodable(findEpoch func(Table) *epoch.Epoch) bool {
	return u.Batch == nil || !slices.ContainsFunc(u.Batch.Tables, func(name Table) bool { return findEpoch(name) == nil })
}

// Decode returns the records, which the caller must validate. They use the array
// of buffer, which may be nil. findEpoch returns nil for an epoch that it lacks.
func (u Update) Decode(buffer ring.Records, findEpoch func(Table) *epoch.Epoch) (ring.Records, error) {
	records, _, err := u.DecodeWithVector(buffer, findEpoch)
	return records, err
}

// DecodeWithVector is Decode that also returns the version vector of a daemon at cluster version 4.
func (u Update) DecodeWithVector(buffer ring.Records, findEpoch func(Table) *epoch.Epoch) (ring.Records, ring.Vector, error) {
	b := u.Batch
	if b == nil {
		return buffer[:0], nil, nil
	}
	input := decoder{data: b.Rows}
	for _, name := range b.Tables {
		table := findEpoch(name)
		if table == nil {
			return nil, nil, ErrUnknownTable
		}
		input.tables = append(input.tables, table)
	}
	records := buffer[:0]
	var record ring.Record
	for len(input.data) > 0 && input.err == nil {
		if len(records) == ring.BatchSize {
			return nil, nil, errMalformed
		}
		input.readRecord(&record)
		records = append(records, record)
	}
	input.data = u.Sequences
	vector := input.readSequences(records)
	if input.err == nil && input.checksum != b.Checksum {
		return nil, nil, ErrUnknownTable
	}
	return records, vector, input.err
}

// decoder consumes rows. After an error it sets err and returns zeros.
type decoder struct {
	hostList
	data []byte
	err  error
	// writer belongs to the last result of readWithIncarnation.
	writer ring.Writer
}

// readRecord replaces the previous record with the next.
func (d *decoder) readRecord(record *ring.Record) {
	header := d.data[0]
	d.data = d.data[1:]
	gap, length := d.readUint32(), uint32(header>>lengthShift)
	if length == 0 {
		length = d.readUint32()
	}
	record.First = record.End + (gap>>1 ^ -(gap & 1))
	record.End = record.First + length
	if header&hasSameGeneration == 0 {
		record.Version.Generation = d.readUint32()
	}
	record.Version.Counter = d.readUint32()
	if header&hasSameHosts == 0 {
		record.Owner = d.readID()
		record.Author = d.readID()
	}
	record.AuthorEpoch, record.IsPinned = 0, false
	if header&hasExplicitEpoch != 0 {
		record.AuthorEpoch, record.IsPinned = ring.UnpackEpochAndPin(d.readUint32())
	} else if table, _ := d.findTable(record.Author.Domain); header&hasTableEpoch != 0 && table != nil {
		record.AuthorEpoch = table.Number
	}
}

// readSequences sets the Sequence of each of records, and returns the vector.
func (d *decoder) readSequences(records ring.Records) ring.Vector {
	if len(d.data) == 0 {
		return nil
	}
	var vector ring.Vector
	for index := range records {
		record, value := &records[index], d.readWithIncarnation(records[index].Author, 2*math.MaxUint32+1)
		if record.Incarnation, record.Sequence = d.writer.Incarnation, uint32(value>>1); value&1 != 0 {
			vector = append(vector, ring.VectorEntry{Writer: record.GetWriter(), Position: record.Sequence})
		}
	}
	for len(d.data) > 0 && d.err == nil {
		position := uint32(d.readWithIncarnation(d.readID(), math.MaxUint32))
		vector = append(vector, ring.VectorEntry{Writer: d.writer, Position: position})
	}
	return vector
}

func (d *decoder) readWithIncarnation(author hostid.ID, limit uint64) uint64 {
	d.writer = getImpliedWriter(d.writer, author)
	value := d.readNumber(2*limit + 1)
	switch {
	case value&1 == 0:
	case len(d.data) < 4:
		d.err = errMalformed
	default:
		d.writer.Incarnation, d.data = binary.LittleEndian.Uint32(d.data), d.data[4:]
	}
	return value >> 1
}

func (d *decoder) readID() (id hostid.ID) {
	defer func() { d.addToChecksum(id) }()
	index := int(d.readUint32()) - 1
	if index < 0 {
		return hostid.ID{Domain: hostid.Domain(d.readUint32()), Epoch: d.readUint32(), Node: hostid.Node(d.readNumber(math.MaxUint64))}
	}
	for _, table := range d.tables {
		if index < len(table.Members) {
			return table.Members[index].ID
		}
		index -= len(table.Members)
	}
	d.err = ErrUnknownTable
	return id
}

func (d *decoder) readUint32() uint32 { return uint32(d.readNumber(math.MaxUint32)) }

func (d *decoder) readNumber(limit uint64) uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 || value > limit {
		d.err = errMalformed
		return 0
	}
	d.data = d.data[length:]
	return value
}
