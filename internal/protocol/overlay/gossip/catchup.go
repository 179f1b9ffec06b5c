package gossip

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
	"ringlet/internal/protocol/overlay/link"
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
	// newLinkWaveCount is the number of the newest waves that the first catch-up on a gossip link offers beside
	// History.SampleCheckpoints. After a split of up to 30 s, they include the last wave that both sides have.
	newLinkWaveCount  = 192
	maxQueryWaveCount = 64 + newLinkWaveCount
	// maxLineageLength limits the missed waves of which an answer lets the host store checkpoints.
	maxLineageLength = 64
	// maxLinkCount also covers the links that skip waves.
	maxLinkCount = 2 * maxLineageLength
)

// catchUp fetches, page by page, the records by which a peer's ring exceeds a wave that both
// hosts include. Its cost follows the number of those records. The peer keeps no state.
type catchUp struct {
	// bases holds the waves that the queries offer.
	bases []replica.WaveID
	// head is the wave that the first page has named, or 0. It covers the changes pulled.
	head   replica.WaveID
	pulled replica.Coverage
	next   block.Offset
	// tables holds the epochs that the last query has named. hasOtherTables means that the peer's differ under the same numbers.
	tables         []*epoch.Epoch
	hasOtherTables bool
	// isComplete and lacksBase are the two results. After lacksBase, only hashes can find the difference.
	isComplete, lacksBase bool
}

// newCatchUp also offers peerHead, if the ring includes it.
func newCatchUp(history *replica.History, peerHead replica.WaveID) *catchUp {
	c := &catchUp{}
	if peerHead != 0 && history.Includes(peerHead) {
		c.bases = append(c.bases, peerHead)
	}
	for _, sampled := range history.SampleCheckpoints() {
		if sampled.ID != 0 && !slices.Contains(c.bases, sampled.ID) {
			c.bases = append(c.bases, sampled.ID)
		}
	}
	empty, _ := history.FindCheckpoint(0)
	if _, isNearlyEmpty := history.ListUncovered(empty.Coverage, maxEmptyRingSpanCount); isNearlyEmpty {
		c.bases = append(c.bases, 0)
	}
	return c
}

// buildQuery names large member tables if the answer is probably a full page.
func (c *catchUp) buildQuery(host *link.Host, l *peerLink) Query {
	if c.next == 0 && l.Purpose.IsGossip() && l.getIncludedEnd() == 0 && l.Peer.MaxVersion.Supports(replica.FeatureFrequentWaves) {
		all := host.State.History().ListCheckpoints()
		for _, recent := range all[max(0, len(all)-newLinkWaveCount):] {
			if recent.ID != 0 && len(c.bases) < maxQueryWaveCount && !slices.Contains(c.bases, recent.ID) {
				c.bases = append(c.bases, recent.ID)
			}
		}
	}
	body := Query{IsCatchUp: true, Bases: c.bases, Head: c.head, IncludedEnd: l.getIncludedEnd(), First: c.next}
	expectsFullPage := c.next != 0 || host.State.History().GetNewestCheckpoint().ID == 0
	c.tables = nil
	if expectsFullPage && !c.hasOtherTables && host.State.CountMembers() >= minCompactPageMemberCount {
		c.tables, body.Epochs = host.State.AllEpochs(), host.ListEpochNumbers()
	}
	return body
}

// mergeAnswer merges one page. After the last it stores the checkpoint of head, so that the
// host's own answers omit what it has just fetched.
func (c *catchUp) mergeAnswer(state *replica.Replica, l *peerLink, body *Answer) error {
	switch {
	case body.LacksBase:
		c.lacksBase = true
		return nil
	case len(body.Lineage) > maxLinkCount:
		return fmt.Errorf("the answer has %d links of waves, which exceeds the limit of %d", len(body.Lineage), maxLinkCount)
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
	if c.next == 0 {
		c.head = body.Head
	}
	merged, err := state.MergePulledRecords(body.Ring.Records, body.Page, body.Uncovered, l.ID)
	if err != nil {
		return err
	}
	if body.Head == c.head {
		c.pulled = c.pulled.Unite(merged)
	}
	c.next, c.isComplete = body.Next, body.Next == 0
	if c.isComplete && c.head != 0 && !l.IsClosed {
		state.RecordPulledWave(c.head, body.Lineage, c.pulled)
	}
	return nil
}

func answerCatchUp(epochs *epochExchange, l *peerLink, body *Query, pageSize int) (reply Answer, err error) {
	if len(body.Bases) > maxQueryWaveCount {
		return reply, fmt.Errorf("the query offers %d waves, which exceeds the limit of %d", len(body.Bases), maxQueryWaveCount)
	}
	state, history := epochs.State, epochs.State.History()
	included := replica.CoverBefore(body.IncludedEnd)
	for _, id := range body.Bases {
		base, _ := history.FindCheckpoint(id)
		included = included.Unite(base.Coverage)
	}
	spans := []block.Span{state.Ring().Span()}
	// A new host of a large fleet lacks all, and each page would otherwise sort the whole History.
	isNewHost := len(body.Epochs) > 0 && body.IncludedEnd == 0 && slices.Equal(body.Bases, []replica.WaveID{0})
	if history.IsBounded(included) && !isNewHost {
		spans, _ = history.ListMissing(included, l.ID)
	} else if !slices.Contains(body.Bases, 0) {
		return Answer{LacksBase: true}, nil
	}
	reply.Ring.Records, reply.Next = listPage(state.Ring(), replica.JoinSpans(spans), body.First, pageSize)
	if len(body.Epochs) > 0 {
		reply.Page, reply.Ring.Records = compact.Encode(reply.Ring.Records, func(domain hostid.Domain) *epoch.Epoch {
			return epochs.findRecentEpoch(compact.Table{Domain: domain, Number: body.Epochs[domain]})
		}), nil
	}
	describeHead(history, l, body, included, &reply)
	return reply, nil
}

// describeHead names a wave that the peer will include after the last page, and the spans of the page that this wave
// may lack. The first page selects it, because the later pages do not repeat what changes before their offsets.
func describeHead(history *replica.History, l *peerLink, body *Query, included replica.Coverage, reply *Answer) {
	head, _ := history.FindCheckpoint(body.Head)
	if body.First == 0 {
		head = history.FindClosestCheckpoint()
	}
	if head.ID == 0 || slices.Contains(body.Bases, head.ID) {
		return
	}
	if reply.Next == 0 {
		reply.Lineage = history.ListLineage(head.ID, body.Bases, maxLineageLength)
		reply.Lineage = reply.Lineage[:min(len(reply.Lineage), maxLinkCount)]
	}
	if uncovered, isComplete := history.ListMissing(included.Unite(head.Coverage), l.ID); isComplete {
		reply.Head = head.ID
		reply.Uncovered = slices.DeleteFunc(replica.JoinSpans(uncovered), func(span block.Span) bool {
			return span.End <= body.First || (reply.Next != 0 && span.First >= reply.Next)
		})
	}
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
func answerVectorQuery(epochs *epochExchange, body *Query, pageSize int) (reply Answer, err error) {
	_, vector, err := body.Vector.DecodeWithVector(nil, epochs.findRecentEpoch)
	if errors.Is(err, compact.ErrUnknownTable) {
		return Answer{LacksTable: true}, nil
	} else if err == nil {
		reply.Ring.Records, reply.Next = epochs.State.Ring().ListUncovered(vector, body.First, pageSize)
	}
	return reply, err
}
