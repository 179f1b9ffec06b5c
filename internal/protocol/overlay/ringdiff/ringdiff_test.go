package ringdiff

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

const fleetBlockSize = 1 << 20

// generator makes records between 1,800 hosts of three domains.
type generator struct {
	*rand.Rand
	hosts []hostid.ID
}

func newGenerator(seed uint64) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	for index := range 1800 {
		g.hosts = append(g.hosts, hostid.ID{Domain: hostid.Domain(1 + index%3), Epoch: 1 + g.Uint32N(1000), Node: hostid.Node(g.Uint64())})
	}
	return g
}

func (g *generator) buildRecord(span block.Span, counter uint32) ring.Record {
	return ring.Record{Span: span, Register: ring.Register{
		Version: ring.Version{Generation: 1, Counter: counter},
		Owner:   g.hosts[g.IntN(len(g.hosts))], Author: g.hosts[g.IntN(len(g.hosts))], AuthorEpoch: 1000,
	}}
}

// buildRing returns a fully covered ring of rangeCount ranges with independent owners and authors.
func (g *generator) buildRing(size uint32, rangeCount int) *ring.Ring {
	result := ring.New(size)
	lastOffsets := append(g.Perm(int(size) - 1)[:rangeCount-1], int(size)-1)
	slices.Sort(lastOffsets)
	var first block.Offset
	for _, last := range lastOffsets {
		result.Merge(g.buildRecord(block.NewSpan(first, uint32(last)+1), 1+g.Uint32N(8)))
		first = uint32(last) + 1
	}
	return result
}

// writeGrants overwrites count random spans of up to 16 addresses, each inside one range.
func (g *generator) writeGrants(target *ring.Ring, count int) {
	for range count {
		first := g.Uint32N(target.Span().End)
		span := block.NewSpan(first, first+1+g.Uint32N(16)).Intersect(target.Span())
		if covered := slices.Collect(target.Ranges(span)); len(covered) > 0 {
			span = covered[0].Span
		}
		target.Merge(g.buildRecord(span, target.Lookup(span.First).Version.Counter+1))
	}
}

type cost struct{ byteCount, roundTripCount, maxAnswerBytes int }

// pullRing runs a session to completion. It calls afterRound after each answer.
func pullRing(t testing.TB, requester, responder *ring.Ring, afterRound func()) (total cost) {
	for session := NewSession(requester); !session.IsComplete(); afterRound() {
		query := session.BuildQuery()
		answer, err := AnswerQuery(responder, query)
		require.NoError(t, err)
		require.LessOrEqual(t, len(answer.Records), ring.BatchSize)
		requester.Merge(answer.Records...)
		require.NoError(t, session.AddUnresolved(answer.Unresolved))
		answerBytes := len(codec.Encode(answer))
		total.byteCount += len(codec.Encode(query)) + answerBytes
		total.maxAnswerBytes = max(total.maxAnswerBytes, answerBytes)
		total.roundTripCount++
		require.Less(t, total.roundTripCount, 200, "the session does not terminate")
	}
	return total
}

func TestPullIncludesInitialRingWhileBothRingsGrow(t *testing.T) {
	for seed := range uint64(300) {
		g := newGenerator(seed)
		size := uint32(4) << g.IntN(14)
		requester := ring.New(size)
		g.writeGrants(requester, g.IntN(1<<g.IntN(13)))
		responder := requester.Clone()
		g.writeGrants(requester, g.IntN(1<<g.IntN(11)))
		g.writeGrants(responder, g.IntN(1<<g.IntN(11)))
		expected := slices.Collect(responder.Ranges(responder.Span()))
		pullRing(t, requester, responder, func() {
			g.writeGrants(requester, g.IntN(10))
			g.writeGrants(responder, g.IntN(10))
		})
		require.Empty(t, requester.Merge(expected...).Changed, "seed %d", seed)
	}
}

func TestFullTransferMeetsByteBudget(t *testing.T) {
	g := newGenerator(1)
	responder := g.buildRing(fleetBlockSize, 100_000)
	// A joiner gets the founders' shares with the first epoch, before it pulls the ring.
	withShares := ring.New(fleetBlockSize)
	for index := range uint32(1800) {
		withShares.Merge(g.buildRecord(block.NewSpan(index*582, (index+1)*582), 0))
	}
	for _, requester := range []*ring.Ring{ring.New(fleetBlockSize), withShares} {
		total := pullRing(t, requester, responder, func() {})
		assert.Equal(t, responder.Digest(), requester.Digest())
		assert.Less(t, total.byteCount, 700_000)
		t.Logf("%+v", total)
	}
}

func TestCostFollowsDifference(t *testing.T) {
	g := newGenerator(1)
	responder := g.buildRing(fleetBlockSize, 100_000)
	requester := responder.Clone()
	for _, grantCount := range []int{0, 1, 10, 100, 1000} {
		g.writeGrants(responder, grantCount)
		total := pullRing(t, requester, responder, func() {})
		assert.Equal(t, responder.Digest(), requester.Digest())
		assert.Less(t, total.byteCount, 200+1300*grantCount)
		assert.LessOrEqual(t, total.roundTripCount, 2)
	}
}

func TestMillionRangesTravelInBoundedAnswers(t *testing.T) {
	g := newGenerator(1)
	requester, responder := ring.New(fleetBlockSize), g.buildRing(fleetBlockSize, fleetBlockSize)
	for _, grantCount := range []int{0, 50_000} {
		g.writeGrants(responder, grantCount)
		total := pullRing(t, requester, responder, func() {})
		assert.Equal(t, responder.Digest(), requester.Digest())
		assert.Less(t, total.maxAnswerBytes, 1<<20)
	}
}

func TestInvalidFingerprintsAreRefused(t *testing.T) {
	local := ring.New(fleetBlockSize)
	whole := Fingerprint{Span: local.Span(), Hashes: []uint64{1}}
	for expectedError, fingerprints := range map[string][]Fingerprint{
		"is empty or outside":       {{Span: block.NewSpan(0, fleetBlockSize+1), Hashes: []uint64{1}}},
		"has 0 hashes":              {{Span: local.Span()}},
		"3 hashes, expected 1 to 2": {{Span: block.NewSpan(0, 2), Hashes: []uint64{1, 2, 3}}},
		"of 2097152 addresses":      {whole, whole},
		"65537 hashes":              slices.Repeat([]Fingerprint{{Span: block.NewSpan(0, 1), Hashes: []uint64{1}}}, maxAnswerHashCount+1),
	} {
		_, err := AnswerQuery(local, fingerprints)
		assert.ErrorContains(t, err, expectedError)
		assert.ErrorContains(t, NewSession(local).AddUnresolved(fingerprints), expectedError)
	}
}

// runPullBenchmark measures pull between rings of 100,000 ranges that differ by some grants.
func runPullBenchmark(b *testing.B, pull func(requester, responder *ring.Ring) cost) {
	g := newGenerator(1)
	base := g.buildRing(fleetBlockSize, 100_000)
	for _, grantCount := range []int{1, 10, 100, 1000, 10_000, 100_000} {
		responder := base.Clone()
		g.writeGrants(responder, grantCount)
		b.Run(fmt.Sprintf("grants=%d", grantCount), func(b *testing.B) {
			var total cost
			for b.Loop() {
				b.StopTimer()
				requester := base.Clone()
				b.StartTimer()
				total = pull(requester, responder)
				require.Equal(b, responder.Digest(), requester.Digest())
			}
			b.ReportMetric(float64(total.byteCount), "bytes")
			b.ReportMetric(float64(total.roundTripCount), "round-trips")
		})
	}
}

func BenchmarkPull(b *testing.B) {
	runPullBenchmark(b, func(requester, responder *ring.Ring) cost { return pullRing(b, requester, responder, func() {}) })
}
