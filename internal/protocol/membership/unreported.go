package membership

import (
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

// maxReportedRecordCount limits the records in one answer. With more, the answer is causal.
const maxReportedRecordCount = 8192

// maxLoggedSpanCount is the length of the longest array that earlier releases replay.
const maxLoggedSpanCount = 1 << 17

// unreportedAddresses holds the addresses that this host has received or written
// since its last answer in a decided round. Their current records are all that a
// takeover needs from a host that is no voter: the checkpoint has the earlier ones.
type unreportedAddresses struct {
	*process

	// isComplete is false if the host may have written records before it kept the
	// set. Its answers are then causal, until a round has decided one.
	isComplete bool
	// isLogged means that the log holds the set.
	isLogged bool
	// answered holds the addresses of the first answer that answeredID gave to a poll of
	// answeredEpoch. Any ballot may be the decided one, so later answers do not count.
	answered, unanswered block.Set
	answeredID           hostid.ID
	answeredEpoch        uint32
}

// unreportedEntry adds Spans to the logged set, or replaces it.
type unreportedEntry struct {
	Spans      []block.Span `cbor:"1,keyasint,omitempty"`
	IsWholeSet bool         `cbor:"2,keyasint,omitempty"`
}

// startTracking adds the addresses whose records name the host. The log omits those
// that it has received, and a crash may have lost the entries of its last write or completed export.
func (u *unreportedAddresses) startTracking(hadIdentity bool, pendingExports ring.Records) {
	u.isComplete = u.isComplete || !hadIdentity
	u.addRecords(u.replica.Ring().ListNodeRanges(u.self.Node))
	u.addRecords(pendingExports)
}

func (u *unreportedAddresses) recordChange(change replica.Change) {
	u.addRecords(change.Changed)
	if change.Epoch != nil && u.hasDecidedAnswer(change.Epoch) {
		u.isComplete, u.isLogged = true, u.isLogged && u.answered.IsEmpty()
		u.answered.Clear()
	}
	if u.isComplete && !u.isLogged {
		u.isLogged = true
		u.emitSet(u.environment.Log.Append)
	}
}

func (u *unreportedAddresses) hasDecidedAnswer(next *epoch.Epoch) bool {
	return next.Number == u.answeredEpoch+1 && next.HasState(u.answeredID, epoch.Active)
}

func (u *unreportedAddresses) addRecords(records ring.Records) {
	var given []block.Span
	for _, record := range records {
		switch u.self.Node {
		case record.Owner.Node:
			u.unanswered.AddSpan(record.Span)
		case record.Author.Node:
			given = append(given, record.Span)
		}
	}
	for _, span := range given {
		u.unanswered.AddSpan(span)
	}
	// The entry precedes any record that replaces these, and so needs no barrier.
	if u.isLogged && len(given) > 0 {
		u.environment.Log.Append(entryUnreported, codec.Encode(unreportedEntry{Spans: given}))
	}
}

// recordFirstAnswer runs when id answers a poll of epoch number for the first time.
func (u *unreportedAddresses) recordFirstAnswer(id hostid.ID, number uint32) {
	u.answeredID, u.answeredEpoch = id, number
	u.answered.Or(&u.unanswered.Bitmap)
	u.unanswered.Clear()
}

func (u *unreportedAddresses) listSpans() []block.Span {
	offsets := u.answered.Copy()
	offsets.Or(&u.unanswered.Bitmap)
	return slices.Collect(offsets.Spans())
}

// listRecords returns the current records of the addresses, or false if an answer must bring the whole ring.
func (u *unreportedAddresses) listRecords() (records ring.Records, isSufficient bool) {
	if !u.isComplete {
		return nil, false
	}
	for _, span := range u.listSpans() {
		for record := range u.replica.Ring().Ranges(span) {
			if records = append(records, record); len(records) > maxReportedRecordCount {
				return nil, false
			}
		}
	}
	return records, true
}

func (u *unreportedAddresses) emitSet(emit env.Emit) {
	if !u.isLogged {
		return
	}
	// A restarted host without the set gives causal answers, as does one with so many spans.
	if spans := u.listSpans(); len(spans) <= maxLoggedSpanCount {
		emit(entryUnreported, codec.Encode(unreportedEntry{Spans: spans, IsWholeSet: true}))
	}
}

func (u *unreportedAddresses) restoreEntry(entry unreportedEntry) {
	if entry.IsWholeSet {
		u.isComplete, u.isLogged = true, true
		u.unanswered.Clear()
	}
	for _, span := range entry.Spans {
		u.unanswered.AddSpan(span.Intersect(u.replica.Ring().Span()))
	}
}
