package simulator

import (
	"bytes"
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/testing/simulator/checkpoints"
)

// history holds every epoch and record that became durable on a host or crossed
// a link. A local change that a crash loses before either has no effect, and its
// author may reuse the version.
type history struct {
	// ring is the join of all records.
	ring    *ring.Ring
	records map[ring.Version]ring.Records
	epochs  map[epochKey][]byte
	members map[epoch.Member]*epoch.Member
	waves   checkpoints.Oracle
	// ringAnswers holds the answers that a host has received with their senders' rings.
	ringAnswers map[relayedAnswer]bool
}

type epochKey struct {
	domain hostid.Domain
	number uint32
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
		records: make(map[ring.Version]ring.Records),
		epochs:  make(map[epochKey][]byte),
		members: make(map[epoch.Member]*epoch.Member),

		ringAnswers: make(map[relayedAnswer]bool),
	}
}

// internMembers makes all hosts share their equal, immutable rows. With 10,000
// hosts, separate copies would take 15 GB.
func (h *history) internMembers(decoded *epoch.Epoch) {
	for index, member := range decoded.Members {
		if shared := h.members[*member]; shared != nil {
			decoded.Members[index] = shared
		} else {
			h.members[*member] = member
		}
	}
}

func (h *Host) observeChange(change replica.Change) {
	c := h.cluster
	h.traceChange(change)
	if change.Plan != nil {
		h.observePlan(change.Plan)
	}
	if len(change.Conflicts) > 0 {
		c.ReportViolation(Agreement, "%s merged equal versions that differ: %s", h, c.formatValue(change.Conflicts))
	}
	if c.Options.IsLarge {
		if change.Epoch != nil && change.Delta == nil {
			c.history.internMembers(change.Epoch)
		}
		return
	}
	if change.Previous != nil {
		if err := checkSuccession(change.Previous, change.Epoch); err != nil {
			c.ReportViolation(Agreement, "%s stored %s: %v", h, c.formatValue(change.Epoch), err)
		}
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
	if known := c.history.epochs[key]; known == nil {
		c.history.epochs[key] = encoded
		for _, record := range stored.Records {
			h.commitRecord(record)
		}
	} else if !bytes.Equal(known, encoded) {
		c.ReportViolation(Agreement, "%s stored a second value for epoch %d of site %s", h, stored.Number, stored.Site)
	}
}

func (c *Cluster) mayRepeatVersions(author hostid.Node) bool {
	return slices.ContainsFunc(c.Hosts, func(host *Host) bool { return host.MayRepeatVersions && host.ID().Node == author })
}

// isSameWrite lets an author whose disk was rolled back repeat a transfer with another pin, which no safety rule reads.
func (c *Cluster) isSameWrite(known, stored ring.Register) bool {
	if author := c.byNode[stored.Author.Node]; author != nil && author.Counters[rollbackCounter] > 0 {
		stored.IsPinned = known.IsPinned
	}
	return known == stored
}

func (h *Host) commitRecord(record ring.Record) {
	c := h.cluster
	for _, known := range c.history.records[record.Version] {
		if known == record {
			return
		}
		if !known.Intersect(record.Span).IsEmpty() && !c.isSameWrite(known.Register, record.Register) && !c.mayRepeatVersions(record.Author.Node) {
			c.ReportViolation(Agreement, "%s stored %s, which has the version of %s", h, c.formatValue(record), c.formatValue(known))
		}
	}
	c.history.records[record.Version] = append(c.history.records[record.Version], record)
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
		if adopter != nil && adopter != owner && (!adopter.hasInheritedFrom(owner) || !owner.passedOffsets.Contains(offset)) && adopter.Node.Replica.Ring().Lookup(offset).Version.Compare(record.Version) <= 0 {
			c.ReportViolation(Uniqueness, "offset %d is adopted by %s, but record %s supersedes it", offset, adopter, c.formatValue(record))
		}
	}
}
