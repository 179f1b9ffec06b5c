package ownership

import (
	"ringlet/internal/core/block"
	"ringlet/internal/core/ring"
)

// PublishClaims gives a record of its own to each of the claimed offsets that the host has
// got without a claim. It changes no owner. During an import, peers route only
// the addresses that have such a record, or that a claim has moved.
func (o *Ownership) PublishClaims(claimed *block.Set) {
	if !o.mayWrite() {
		return
	}
	var records ring.Records
	for span := range claimed.Spans() {
		for record := range o.state.Ring().Ranges(span) {
			isWritable := record.Owner == o.self && !o.isLocked(record.Register)
			if isWritable && record.Version.IsUnclaimed() && o.adopted.CountInSpan(record.Span) == record.Count() {
				records = append(records, ring.Record{Span: record.Span, Register: ring.Register{Version: record.Version.NextMarked(false), Owner: o.self, Author: o.self}})
			}
		}
	}
	o.writeRecords(records)
}
