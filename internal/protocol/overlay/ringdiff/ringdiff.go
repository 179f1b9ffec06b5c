// Package ringdiff finds and transfers the records that one ring lacks from
// another, at a cost that follows their difference.
//
// A requester and a responder take turns to split the spans whose hashes differ,
// until the responder sends the records. The responder keeps no state. Both
// rings may grow meanwhile: once a Session is complete, the requester's ring
// includes all that the responder's held when the session began, because every
// span has either been transferred or had equal hashes at some later time.
package ringdiff

import (
	"fmt"
	"iter"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/ring"
)

const (
	// fanout is the number of equal parts into which a span is split.
	fanout = 16
	// maxQueryHashCount limits the hashes in one query, and so the size of its answer.
	maxQueryHashCount = 4096
	// maxAnswerHashCount is reached when the responder splits every part of a query.
	maxAnswerHashCount = fanout * maxQueryHashCount
	// leafSize is the number of ranges up to which a span is transferred, not split.
	leafSize = 64
)

// Fingerprint holds the hashes of the equal parts of a span. In a query, a
// single hash asks for all records of the span unless the hash matches.
type Fingerprint struct {
	_      struct{} `cbor:",toarray"`
	Span   block.Span
	Hashes []uint64
}

// Answer is the responder's reply to one query.
type Answer struct {
	Records ring.Records `cbor:"1,keyasint,omitzero"`
	// Unresolved covers the differing spans for which Records holds nothing.
	Unresolved []Fingerprint `cbor:"2,keyasint,omitempty"`
}

// Session is the requester's state.
type Session struct {
	local *ring.Ring
	// unresolved is a stack, so that its size follows the depth of the descent.
	unresolved []block.Span
}

// NewSession returns a session that compares all of local.
func NewSession(local *ring.Ring) *Session {
	return &Session{local: local, unresolved: []block.Span{local.Span()}}
}

// IsComplete reports whether no span is left to query.
func (s *Session) IsComplete() bool { return len(s.unresolved) == 0 }

// BuildQuery returns the next query. The caller merges the records of its answer
// and calls AddUnresolved before it uses the session again.
func (s *Session) BuildQuery() []Fingerprint {
	var query []Fingerprint
	for hashCount := 0; !s.IsComplete() && hashCount+fanout <= maxQueryHashCount; {
		last := len(s.unresolved) - 1
		span := s.unresolved[last]
		s.unresolved = s.unresolved[:last]
		partCount := fanout
		if countRanges(s.local, span, leafSize) <= leafSize {
			partCount = 1
		}
		query = append(query, computeFingerprint(s.local, span, partCount))
		hashCount += partCount
	}
	return query
}

// AddUnresolved queues the parts of an Answer's Unresolved that differ locally.
func (s *Session) AddUnresolved(fingerprints []Fingerprint) error {
	if err := validateFingerprints(fingerprints, s.local, maxAnswerHashCount); err != nil {
		return err
	}
	firstIndex := len(s.unresolved)
	for _, fingerprint := range fingerprints {
		for part, hash := range fingerprint.iterateParts() {
			if hash != 0 && hash != s.local.Hash(part) {
				s.unresolved = append(s.unresolved, part)
			}
		}
	}
	// Spans leave the stack in ascending order, in which records encode smallest.
	slices.Reverse(s.unresolved[firstIndex:])
	return nil
}

// AnswerQuery compares query with local. The answer has at most ring.BatchSize records.
func AnswerQuery(local *ring.Ring, query []Fingerprint) (Answer, error) {
	var answer Answer
	if err := validateFingerprints(query, local, maxQueryHashCount); err != nil {
		return answer, err
	}
	for _, fingerprint := range query {
		for part, remoteHash := range fingerprint.iterateParts() {
			switch hash := local.Hash(part); {
			case hash == 0 || hash == remoteHash:
			case remoteHash == 0 || len(fingerprint.Hashes) == 1:
				answer.addSpan(local, part, ring.BatchSize)
			default:
				answer.addSpan(local, part, leafSize)
			}
		}
	}
	return answer, nil
}

// addSpan adds the records of span, or splits it if it has more than maxCount.
// A span that does not fit into the answer is left for a later query.
func (a *Answer) addSpan(local *ring.Ring, span block.Span, maxCount int) {
	switch count := countRanges(local, span, maxCount); {
	case count > maxCount:
		a.Unresolved = append(a.Unresolved, computeFingerprint(local, span, fanout))
	case len(a.Records)+count > ring.BatchSize:
		a.Unresolved = append(a.Unresolved, computeFingerprint(local, span, 1))
	default:
		a.Records = slices.AppendSeq(slices.Grow(a.Records, count), local.Ranges(span))
	}
}

// countRanges returns the number of ranges in span, or limit+1 if there are more than limit.
func countRanges(local *ring.Ring, span block.Span, limit int) int {
	count := 0
	for range local.Ranges(span) {
		if count++; count > limit {
			break
		}
	}
	return count
}

func computeFingerprint(local *ring.Ring, span block.Span, partCount int) Fingerprint {
	fingerprint := Fingerprint{Span: span, Hashes: make([]uint64, min(partCount, span.Count()))}
	for index := range fingerprint.Hashes {
		fingerprint.Hashes[index] = local.Hash(fingerprint.getPart(index))
	}
	return fingerprint
}

// getPart returns the span that Hashes[index] describes. The parts tile Span.
func (f Fingerprint) getPart(index int) block.Span {
	getBoundary := func(index int) block.Offset {
		return f.Span.First + block.Offset(f.Span.Count()*index/len(f.Hashes))
	}
	return block.NewSpan(getBoundary(index), getBoundary(index+1))
}

func (f Fingerprint) iterateParts() iter.Seq2[block.Span, uint64] {
	return func(yield func(block.Span, uint64) bool) {
		for index, hash := range f.Hashes {
			if !yield(f.getPart(index), hash) {
				return
			}
		}
	}
}

func validateFingerprints(fingerprints []Fingerprint, local *ring.Ring, maxHashCount int) error {
	hashCount, addressCount := 0, 0
	for index, fingerprint := range fingerprints {
		if err := fingerprint.Span.Validate(local.Span().End); err != nil {
			return fmt.Errorf("ringdiff: fingerprint %d: %w", index, err)
		}
		if count, limit := len(fingerprint.Hashes), min(fanout, fingerprint.Span.Count()); count == 0 || count > limit {
			return fmt.Errorf("ringdiff: fingerprint %d has %d hashes, expected 1 to %d", index, count, limit)
		}
		hashCount += len(fingerprint.Hashes)
		addressCount += fingerprint.Span.Count()
	}
	if hashCount > maxHashCount || addressCount > local.Span().Count() {
		return fmt.Errorf("ringdiff: %d hashes of %d addresses exceed the limits of %d hashes and %d addresses",
			hashCount, addressCount, maxHashCount, local.Span().Count())
	}
	return nil
}
