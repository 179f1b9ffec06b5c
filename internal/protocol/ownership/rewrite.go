package ownership

import (
	"slices"
	"time"

	"ringlet/internal/core/ring"
)

// rewriteDelay lets a burst end first, and most of its ranges move on or be coalesced, which needs no rewrite.
const rewriteDelay = 45 * time.Second

// hasForeignOrRetiredAuthor reports whether the closure of another domain would lock
// a range of this host, or defer its takeover.
func (o *Ownership) hasForeignOrRetiredAuthor(record ring.Record) bool {
	author := record.Author
	return author.Domain != o.self.Domain || (!author.IsPool() && o.state.Epoch(o.self.Domain).IsRetired(author))
}

// planRewrites returns a record by this host for each adopted range for which hasForeignOrRetiredAuthor.
func (o *Ownership) planRewrites() (records ring.Records) {
	if !o.mayWrite() {
		return nil
	}
	for span := range o.adopted.Spans() {
		for _, planned := range o.planWrites(span) {
			if slices.ContainsFunc(slices.Collect(o.state.Ring().Ranges(planned.span)), o.hasForeignOrRetiredAuthor) {
				records = append(records, o.buildOwnRecord(planned))
			}
		}
	}
	return records
}

// scheduleRewrite follows each adoption of an export and each epoch of the host's domain.
func (o *Ownership) scheduleRewrite() {
	if !o.rewriteTask.IsScheduled() && !o.isRewriteDue && len(o.planRewrites()) > 0 {
		o.rewriteTask.Reschedule(o.environment.AddJitter(rewriteDelay))
	}
}

// advanceRewrite writes nothing when rewriteDelay ends. If each host wrote on its own timer, the ring of a large fleet would
// change several times a second for a minute after its last transfer, and no two hosts would agree.
func (o *Ownership) advanceRewrite() {
	if o.isRewriteDue {
		o.RewriteDueRanges()
		return
	}
	o.isRewriteDue = true
	o.notifyObservers()
}

// rewriteAfterTransfer makes a due rewrite follow the transfers among changed. A rewrite triggers no other.
func (o *Ownership) rewriteAfterTransfer(changed ring.Records) {
	isTransfer := func(record ring.Record) bool { return record.Kind() == ring.Grant || record.Kind() == ring.Export }
	if o.isRewriteDue && slices.ContainsFunc(changed, isTransfer) {
		o.rewriteTask.ScheduleWithin(0)
	}
}

// RewriteDueRanges writes the records of planRewrites if rewriteDelay has passed. A host that
// sees no transfer depends on this call, which belongs in a round that all hosts start together.
func (o *Ownership) RewriteDueRanges() {
	if !o.isRewriteDue {
		return
	}
	o.isRewriteDue = false
	o.rewriteTask.Cancel()
	records := o.planRewrites()
	o.environment.Counters["ownership.ranges_rewritten"] += uint64(len(records))
	o.writeRecords(records)
}
