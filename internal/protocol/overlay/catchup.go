package overlay

import (
	"errors"
	"fmt"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/compact"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

const (
	// remotePageSize limits the records in one answer, and so the memory and the time on the event loop.
	// Inside a site, round trips are short enough for localPageSize.
	remotePageSize, localPageSize = 16384, 4096
	// maxEmptyRingSpanCount is the number of changes up to which a host asks for a whole ring instead of comparing hashes.
	maxEmptyRingSpanCount = 4096
	// minCompactPageMemberCount is the fleet size from which a page is shorter if it refers to the member tables
	// than if it lists its hosts. With 16,000 members it has a third of the bytes.
	minCompactPageMemberCount = 1024
	// maxQueryWaveCount exceeds the length of History.SampleCheckpoints.
	maxQueryWaveCount = 64
)

// catchUp fetches, page by page, the records by which a peer's ring exceeds a wave that both
// hosts include. Its cost follows the number of those records. The peer keeps no state.
type catchUp struct {
	// bases holds the checkpoints of the waves that the queries offer.
	bases []replica.Checkpoint
	// head is the peer's newest wave at the start of the pull.
	head replica.WaveID
	// chain marks the fetched records in the History. It is 0 once head may lack any of them.
	chain uint32
	next  block.Offset
	// tables holds the epochs that the last query has named. hasOtherTables means that the peer's differ under the same numbers.
	tables         []*epoch.Epoch
	hasOtherTables bool
	// isComplete and lacksBase are the two results. After lacksBase, only hashes can find the difference.
	isComplete, lacksBase bool
}

func newCatchUp(history *replica.History, head replica.WaveID) *catchUp {
	c := &catchUp{head: head, chain: history.StartChain(), bases: history.SampleCheckpoints()}
	c.bases = slices.DeleteFunc(c.bases, func(base replica.Checkpoint) bool { return base.ID == 0 })
	if known, found := history.FindCheckpoint(head); found && head != 0 {
		c.bases = slices.Insert(c.bases, 0, known)
	}
	empty, _ := history.FindCheckpoint(0)
	if _, isNearlyEmpty := history.ListUncovered(empty, maxEmptyRingSpanCount); isNearlyEmpty {
		c.bases = append(c.bases, empty)
	}
	return c
}

// buildQuery names large member tables if the answer is probably a full page.
func (c *catchUp) buildQuery(host *localHost, l *link) query {
	body := query{IsCatchUp: true, Head: c.head, IncludedEnd: l.getIncludedEnd(), First: c.next}
	expectsFullPage := c.next != 0 || host.state.History().GetNewestCheckpoint().ID == 0
	c.tables = nil
	if expectsFullPage && !c.hasOtherTables && host.state.CountMembers() >= minCompactPageMemberCount {
		c.tables, body.Epochs = host.state.AllEpochs(), host.listEpochNumbers()
	}
	for _, base := range c.bases {
		body.Bases = append(body.Bases, base.ID)
	}
	return body
}

// mergeAnswer merges one page. If the peer's head includes all pages, it then stores the checkpoint
// of that wave, so that the host's own answers omit what it has just fetched.
func (c *catchUp) mergeAnswer(state *replica.Replica, l *link, body *answer) error {
	index := slices.IndexFunc(c.bases, func(base replica.Checkpoint) bool { return base.ID == body.Base })
	switch {
	case body.LacksBase:
		c.lacksBase = true
		return nil
	case body.IsInHead && index < 0:
		return fmt.Errorf("the answer has base %016x, which the query did not offer", body.Base)
	case body.Next != 0 && body.Next <= c.next:
		return fmt.Errorf("the answer to a query from offset %d makes no progress", c.next)
	}
	if body.Page.Batch != nil {
		buffer := acquireRecordBuffer()
		defer recordBuffers.Put(buffer)
		records, err := body.Page.Decode(*buffer, func(name compact.Table) *epoch.Epoch { return findTable(c.tables, name) })
		if errors.Is(err, compact.ErrUnknownTable) && c.tables != nil {
			c.hasOtherTables = true
			return nil
		} else if err != nil {
			return err
		}
		*buffer, body.Ring.Records = records, records
	}
	if !body.IsInHead || state.History().Includes(c.head) {
		c.chain, body.Uncovered = 0, nil
	}
	if err := state.MergePulledRecords(body.Ring.Records, body.Uncovered, l.id, c.chain); err != nil {
		return err
	}
	c.next, c.isComplete = body.Next, body.Next == 0
	if c.isComplete && c.chain != 0 && !l.isClosed {
		state.RecordPulledWave(c.head, c.bases[index], c.chain)
	}
	return nil
}

// selectBase returns the offered wave that leaves the fewest changes uncovered.
func selectBase(history *replica.History, offered []replica.WaveID) (best replica.Checkpoint, found bool) {
	for _, id := range offered {
		candidate, _ := history.FindCheckpoint(id)
		// The offers are the newest first, so a tie keeps the newer wave.
		if (!found || candidate.CoveredEnd() > best.CoveredEnd()) && (id == 0 || history.IsBounded(candidate)) {
			best, found = candidate, true
		}
	}
	return best, found
}

func answerCatchUp(epochs *epochExchange, l *link, body *query, pageSize int) (reply answer, err error) {
	if len(body.Bases) > maxQueryWaveCount {
		return reply, fmt.Errorf("the query offers %d waves, which exceeds the limit of %d", len(body.Bases), maxQueryWaveCount)
	}
	state, history := epochs.state, epochs.state.History()
	base, found := selectBase(history, body.Bases)
	spans, isComplete := history.ListMissing(base, body.IncludedEnd, l.id)
	if !isComplete && !found {
		return answer{LacksBase: true}, nil
	} else if !isComplete {
		// Only the empty ring is a base without a bounded checkpoint.
		spans = []block.Span{state.Ring().Span()}
	}
	reply.Ring.Records, reply.Next = listPage(state.Ring(), replica.JoinSpans(spans), body.First, pageSize)
	if len(body.Epochs) > 0 {
		reply.Page, reply.Ring.Records = compact.Encode(reply.Ring.Records, func(domain hostid.Domain) *epoch.Epoch {
			return epochs.findRecentEpoch(compact.Table{Domain: domain, Number: body.Epochs[domain]})
		}), nil
	}
	if head, _ := history.FindCheckpoint(body.Head); found && head.ID != base.ID && history.IsAncestor(base.ID, head.ID) {
		reply.Base = base.ID
		reply.Uncovered, reply.IsInHead = history.ListUncovered(head, remotePageSize)
		reply.Uncovered = slices.DeleteFunc(reply.Uncovered, func(span block.Span) bool {
			return span.End <= body.First || (reply.Next != 0 && span.First >= reply.Next)
		})
	}
	return reply, nil
}

// listPage returns up to pageSize records of the sorted spans from first on. next is where the following one starts, or 0.
func listPage(local *ring.Ring, spans []block.Span, first block.Offset, pageSize int) (records ring.Records, next block.Offset) {
	records = make(ring.Records, 0, min(len(spans), pageSize))
	for _, span := range spans {
		for record := range local.Ranges(block.NewSpan(max(span.First, first), span.End)) {
			if len(records) == pageSize {
				return records, record.First
			}
			records = append(records, record)
		}
	}
	return records, 0
}

// answerVectorQuery serves a daemon at cluster version 4. The answer raises no entry of its vector, which is always safe.
func answerVectorQuery(epochs *epochExchange, body *query, pageSize int) (reply answer, err error) {
	_, vector, err := body.Vector.DecodeWithVector(nil, epochs.findRecentEpoch)
	if errors.Is(err, compact.ErrUnknownTable) {
		return answer{LacksTable: true}, nil
	} else if err == nil {
		reply.Ring.Records, reply.Next = epochs.state.Ring().ListUncovered(vector, body.First, pageSize)
	}
	return reply, err
}
