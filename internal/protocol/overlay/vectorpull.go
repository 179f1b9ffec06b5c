package overlay

import (
	"errors"
	"fmt"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/overlay/compact"
)

const (
	// vectorPageSize limits the records in one answer, and so the memory and the time on the event loop.
	// Inside a site, round trips are short enough for localPageSize.
	vectorPageSize, localPageSize = 16384, 4096
	// maxUnnumberedCount is the number of ranges that every pull by vector would fetch again, from
	// which hashes cost less. They are by authors that ended before cluster version 3.
	maxUnnumberedCount = 4096
	// maxVectorLength entries fit in a frame beside a page of records. A host whose ring has more writers pulls by hash.
	maxVectorLength = 65536
)

// truncateVector drops the entries that exceed maxVectorLength, which is always safe.
func truncateVector(vector ring.Vector) ring.Vector {
	return vector[:min(len(vector), maxVectorLength)]
}

// vectorSession fetches the records of one peer that the local version vector does not
// cover, page by page. The peer keeps no state.
type vectorSession struct {
	*epochExchange
	// omitsRecords leaves the records to a comparison of hashes.
	omitsRecords bool
	next         block.Offset
	isComplete   bool
	// peerVector holds the peer's entries at the first page, which apply after the last.
	peerVector ring.Vector
	// tables holds the member tables that the peer is expected to have.
	tables map[hostid.Domain]*epoch.Epoch
}

func newVectorSession(epochs *epochExchange, l *link) *vectorSession {
	s := &vectorSession{epochExchange: epochs, tables: make(map[hostid.Domain]*epoch.Epoch)}
	s.omitsRecords = s.state.Ring().CountUnnumbered() > maxUnnumberedCount
	for domain, number := range l.peerEpochs {
		s.tables[domain] = s.findRecentEpoch(compact.Table{Domain: domain, Number: number})
	}
	return s
}

func (s *vectorSession) buildQuery() query {
	encoded := compact.Encode(nil, truncateVector(s.state.Ring().CopyVector()), func(domain hostid.Domain) *epoch.Epoch { return s.tables[domain] })
	return query{Vector: &encoded, First: s.next, OmitsRecords: s.omitsRecords}
}

// recordAnswer runs after the answer's records have been merged.
func (s *vectorSession) recordAnswer(body *answer) (err error) {
	switch {
	case body.LacksTable && s.tables != nil:
		s.countEvent("overlay.vectors_without_table")
		s.tables = nil
		return nil
	case body.LacksTable || (body.Next != 0 && body.Next <= s.next):
		return fmt.Errorf("the answer to a query from offset %d makes no progress", s.next)
	case s.next == 0:
		_, s.peerVector, err = body.Vector.Decode(nil, func(name compact.Table) *epoch.Epoch { return s.tables[name.Domain] })
	}
	s.next, s.isComplete = body.Next, body.Next == 0
	return err
}

// answerVectorQuery names hosts only by the member tables of the query.
func answerVectorQuery(epochs *epochExchange, l *link, body *query) (reply answer, err error) {
	tables := make(map[hostid.Domain]*epoch.Epoch)
	_, vector, err := body.Vector.Decode(nil, func(name compact.Table) *epoch.Epoch {
		tables[name.Domain] = epochs.findRecentEpoch(name)
		return tables[name.Domain]
	})
	if errors.Is(err, compact.ErrUnknownTable) {
		return answer{LacksTable: true}, nil
	} else if err != nil {
		return reply, err
	}
	if body.First == 0 {
		reply.Vector = compact.Encode(nil, truncateVector(epochs.state.Ring().SelectEntriesAbove(vector)), func(domain hostid.Domain) *epoch.Epoch { return tables[domain] })
	}
	pageSize := vectorPageSize
	if l.peer.Site == epochs.self.Site {
		pageSize = localPageSize
	}
	if !body.OmitsRecords {
		reply.Ring.Records, reply.Next = epochs.state.Ring().ListUncovered(vector, body.First, pageSize)
	}
	return reply, nil
}
