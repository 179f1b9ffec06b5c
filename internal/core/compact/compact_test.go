package compact

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

const memberCount = 600

type tableSet map[hostid.Domain]*epoch.Epoch

func createTables() tableSet {
	tables := tableSet{}
	for domain := hostid.Domain(1); domain <= 3; domain++ {
		tables[domain] = &epoch.Epoch{Domain: domain, Number: 5000}
		for node := range hostid.Node(memberCount) {
			tables[domain].Members = append(tables[domain].Members, &epoch.Member{ID: hostid.ID{Domain: domain, Node: node + 1}})
		}
	}
	return tables
}

func (s tableSet) encodeRecords(records ring.Records) Update {
	return Encode(records, func(domain hostid.Domain) *epoch.Epoch { return s[domain] })
}

func (s tableSet) decodeRecords(batch Update) (ring.Records, error) {
	return batch.Decode(ring.Records{}, func(name Table) *epoch.Epoch { return s[name.Domain] })
}

// generateRecords draws hosts from domainCount domains of nodeCount nodes, which may exceed the tables.
func generateRecords(random *rand.Rand, domainCount uint32, nodeCount uint64, authorEpochs ...uint32) (records ring.Records) {
	drawID := func() hostid.ID {
		return hostid.ID{Domain: hostid.Domain(1 + random.Uint32N(domainCount)), Node: hostid.Node(1 + random.Uint64N(nodeCount))}
	}
	for range 200 {
		first := random.Uint32N(1 << 20)
		records = append(records, ring.Record{Span: block.NewSpan(first, first+1+random.Uint32N(18)), Register: ring.Register{
			Version: ring.Version{Generation: 1 + random.Uint32N(3), Counter: random.Uint32N(100)},
			Owner:   drawID(), Author: drawID(), AuthorEpoch: authorEpochs[random.IntN(len(authorEpochs))],
		}})
	}
	return records
}

func TestRecordsSurviveEncoding(t *testing.T) {
	tables, random := createTables(), rand.New(rand.NewPCG(1, 1))
	for range 200 {
		records := generateRecords(random, 1+random.Uint32N(4), 1<<random.IntN(12), 0, 7, 5000)
		records[random.IntN(len(records))].IsPinned = true
		decoded, err := tables.decodeRecords(tables.encodeRecords(records))
		require.NoError(t, err)
		require.Equal(t, records, decoded)
	}
}

func TestScatteredGrantTakesAboutTenBytes(t *testing.T) {
	records := generateRecords(rand.New(rand.NewPCG(1, 1)), 3, memberCount, 5000)
	require.Less(t, len(createTables().encodeRecords(records).Batch.Rows), 11*len(records))
}

func TestOtherTableYieldsNoRecords(t *testing.T) {
	tables := createTables()
	batch := tables.encodeRecords(generateRecords(rand.New(rand.NewPCG(1, 1)), 3, memberCount, 0))
	slices.Reverse(tables[2].Members)
	_, err := tables.decodeRecords(batch)
	require.ErrorIs(t, err, ErrUnknownTable)
	delete(tables, 2)
	_, err = tables.decodeRecords(batch)
	require.ErrorIs(t, err, ErrUnknownTable)
}

func TestTruncatedBatchIsRejected(t *testing.T) {
	tables := createTables()
	batch := tables.encodeRecords(generateRecords(rand.New(rand.NewPCG(1, 1)), 3, memberCount, 7))
	for len(batch.Batch.Rows) > 0 {
		batch.Batch.Rows = batch.Batch.Rows[:len(batch.Batch.Rows)-1]
		_, err := tables.decodeRecords(batch)
		require.Error(t, err)
	}
}

func TestSequencesSurviveARoundTrip(t *testing.T) {
	random, tables := rand.New(rand.NewPCG(1, 1)), createTables()
	records := generateRecords(random, 300, memberCount+20, 7)
	for index := range records {
		records[index].Sequence = random.Uint32() >> random.IntN(33)
		records[index].Incarnation = []uint32{0, ring.FirstIncarnation, 0xf654_3210}[random.IntN(3)]
	}
	actual, err := tables.decodeRecords(tables.encodeRecords(records))
	require.NoError(t, err)
	require.Equal(t, records, actual)
}

// The bytes are the encoding of commit 4c224661.
func TestVectorOfClusterVersion4IsDecoded(t *testing.T) {
	var hosts hostList
	author := hostid.ID{Domain: 1, Epoch: 2, Node: 3}
	hosts.addToChecksum(author)
	update := Update{Batch: &Batch{Checksum: hosts.checksum}, Sequences: []byte{0, 1, 2, 3, 2*5 + 1, 7, 0, 0, 0}}
	_, vector, err := update.DecodeWithVector(nil, nil)
	require.NoError(t, err)
	require.Equal(t, ring.Vector{{Writer: ring.Writer{Author: author, Incarnation: 7}, Position: 5}}, vector)

	update.Sequences = update.Sequences[:len(update.Sequences)-1]
	_, _, err = update.DecodeWithVector(nil, nil)
	require.ErrorIs(t, err, errMalformed)
}

func TestFirstIncarnationTakesNoBytes(t *testing.T) {
	countBytes := func(incarnation uint32) int {
		record := ring.Record{Register: ring.Register{Author: hostid.ID{Domain: 1, Node: 1}, Incarnation: incarnation, Sequence: 1}}
		return len(Encode(ring.Records{record, record}, func(hostid.Domain) *epoch.Epoch { return nil }).Sequences)
	}
	require.Equal(t, 2, countBytes(ring.FirstIncarnation))
	require.Equal(t, 2+4, countBytes(0xf654_3210))
}
