package simulator

import (
	"bytes"
	"slices"

	"ringlet/internal/codec"
	"ringlet/internal/epoch"
	"ringlet/internal/hostid"
	"ringlet/internal/replica"
	"ringlet/internal/ring"
)

// history holds every epoch and record that became durable on a host or crossed
// a link. A local change that a crash loses before either has no effect, and its
// author may reuse the version.
type history struct {
	// ring is the join of all records.
	ring    *ring.Ring
	records map[ring.Version][]*witnessed[ring.Record]
	epochs  map[epochKey]*witnessed[[]byte]
	// hasRecovery is true once an operator has run recover.
	hasRecovery bool
}

type epochKey struct {
	domain hostid.Domain
	number uint32
}

// witnessed is a value with the hosts that stored it.
type witnessed[Value any] struct {
	value     Value
	witnesses []*Host
}

// observation is a change that enters the history once sequence is durable.
type observation struct {
	sequence uint64
	epoch    *epoch.Epoch
	records  ring.Records
}

func newHistory(blockSize uint32) history {
	return history{
		ring:    ring.New(blockSize),
		records: make(map[ring.Version][]*witnessed[ring.Record]),
		epochs:  make(map[epochKey]*witnessed[[]byte]),
	}
}

// mayReplace reports whether a value that witnesses stored may have a second
// value. recover replaces a lost quorum, so it cannot know what only destroyed hosts knew.
func (h *history) mayReplace(witnesses []*Host) bool {
	return h.hasRecovery && !slices.ContainsFunc(witnesses, func(witness *Host) bool { return !witness.IsDestroyed() })
}

func (h *Host) observeChange(change replica.Change) {
	c := h.cluster
	h.traceChange(change)
	if len(change.Conflicts) > 0 {
		c.ReportViolation(Agreement, "%s merged equal versions that differ: %s", h, c.formatValue(change.Conflicts))
	}
	if c.Options.IsLarge {
		return
	}
	observed := observation{epoch: change.Epoch, records: change.Changed}
	if change.Source == replica.Local {
		observed.sequence = h.Disk.LastSequence()
	}
	h.pendingObservations = append(h.pendingObservations, observed)
}

func (h *Host) commitObservations() {
	h.pendingObservations = slices.DeleteFunc(h.pendingObservations, func(observed observation) bool {
		if !h.Disk.IsDurable(observed.sequence) {
			return false
		}
		if observed.epoch != nil {
			h.commitEpoch(observed.epoch)
		}
		for _, record := range observed.records {
			h.commitRecord(record)
		}
		return true
	})
}

func (h *Host) commitEpoch(stored *epoch.Epoch) {
	c := h.cluster
	key, encoded := epochKey{stored.Domain, stored.Number}, codec.Encode(stored)
	switch known := c.history.epochs[key]; {
	case known != nil && bytes.Equal(known.value, encoded):
		known.witnesses = append(known.witnesses, h)
	case known == nil || c.history.mayReplace(known.witnesses):
		c.history.epochs[key] = &witnessed[[]byte]{encoded, []*Host{h}}
	default:
		c.ReportViolation(Agreement, "epoch %d of site %s has one value on %v and another on %s", stored.Number, stored.Site, known.witnesses, h)
	}
}

func (h *Host) commitRecord(record ring.Record) {
	c := h.cluster
	var same *witnessed[ring.Record]
	for _, known := range c.history.records[record.Version] {
		switch {
		case known.value.Intersect(record.Span).IsEmpty():
		case known.value == record:
			same = known
		case known.value.Register != record.Register && !c.history.mayReplace(known.witnesses):
			c.ReportViolation(Agreement, "equal versions differ: %s on %v, %s on %s",
				c.formatValue(known.value), known.witnesses, c.formatValue(record), h)
		}
	}
	if same != nil {
		same.witnesses = append(same.witnesses, h)
		return
	}
	c.history.records[record.Version] = append(c.history.records[record.Version], &witnessed[ring.Record]{record, []*Host{h}})
	for _, changed := range c.history.ring.Merge(record).Changed {
		c.checkNotSuperseded(changed)
	}
}

// checkNotSuperseded reports a record that takes an address from the host that
// has adopted it. That is a duplicate as soon as the new owner adopts it too.
func (c *Cluster) checkNotSuperseded(record ring.Record) {
	owner := c.byNode[record.Owner.Node]
	for offset := record.First; offset < record.End; offset++ {
		adopter := c.ledger[offset]
		if adopter != nil && adopter != owner && adopter.Node.Replica.Ring().Lookup(offset).Version.Compare(record.Version) <= 0 {
			c.ReportViolation(Uniqueness, "offset %d is adopted by %s, but record %s supersedes it", offset, adopter, c.formatValue(record))
		}
	}
}
