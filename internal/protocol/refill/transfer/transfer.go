// Package transfer sends and receives free addresses for the policies that move
// them. It adds two things to package ownership: addresses keep their reuse
// delay, and exports share quorum writes and risk little space.
package transfer

import (
	"fmt"
	"slices"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hold"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
)

// Grant tells a recipient of a transfer sooner than gossip does.
type Grant struct {
	Records ring.Records      `cbor:"1,keyasint,omitempty"`
	Delays  []allocator.Delay `cbor:"2,keyasint,omitempty"`
}

// IsEmpty reports whether the grant has no address.
func (g Grant) IsEmpty() bool { return len(g.Records) == 0 }

// CountAddresses returns the number of granted addresses.
func (g Grant) CountAddresses() (count int) {
	for _, record := range g.Records {
		count += record.Count()
	}
	return count
}

// CollectOffsets returns the granted addresses.
func (g Grant) CollectOffsets() *block.Set {
	var offsets block.Set
	for _, record := range g.Records {
		offsets.AddSpan(record.Span)
	}
	return &offsets
}

// Host holds the components of the local host that every policy uses.
type Host struct {
	*env.Environment
	Network   messaging.Network
	State     *replica.Replica
	Member    ownership.Membership
	Owner     *ownership.Ownership
	Allocator *allocator.Allocator
	// FindJoiningDomain, if not nil, returns the domain whose admission a host with a partial replica awaits, or 0.
	FindJoiningDomain func() hostid.Domain
	// IsStalled, if not nil, reports whether the domain of newest seems to have no quorum.
	IsStalled func(newest *epoch.Epoch) bool
	// Pool selects the addresses of ViewSpace.
	Pool string
	// AwaitSync calls done on the event loop at the end of the running sync of the log, or else of a new one.
	AwaitSync func(done func(error))
	// StartBarrierSync starts the sync that the next frame would wait for.
	StartBarrierSync func()
	// ReleaseLeaks, if not nil, releases the holders of offsets whose containers are gone, and calls done on the event loop.
	ReleaseLeaks func(offsets []block.Offset, done func())
}

// IsStalledSibling reports whether domain is another one of the host's site, and seems to have no quorum.
// That is why a site has a second domain. The first still offers its addresses, but cannot export them.
func (h *Host) IsStalledSibling(domain hostid.Domain) bool {
	if h.IsStalled == nil {
		return false
	}
	own, other := h.State.Epoch(h.Member.Self().Domain), h.State.Epoch(domain)
	return own != nil && other != nil && other != own && other.Site == own.Site && h.IsStalled(other)
}

// ViewSpace returns the allocator's addresses of Pool.
func (h *Host) ViewSpace() allocator.PoolView { return h.Allocator.ViewPool(h.Pool) }

// IsOwnDomain reports whether domain is that of the host's identity.
func (h *Host) IsOwnDomain(domain hostid.Domain) bool { return domain == h.Member.Self().Domain }

// IsEligible reports whether the safety rules let the host transfer addresses.
func (h *Host) IsEligible() bool {
	_, isEligible := h.Owner.DescribeSelf()
	return isEligible
}

// Sender transfers free addresses, and receives those of other hosts.
type Sender struct {
	host    *Host
	exports *exportQueue
	// awaitingFlows has the offsets of each transfer that waits for the deletion of flows.
	awaitingFlows []*block.Set
	// IsDraining means that the host is leaving: it takes no space, and gives space
	// away although its allocator is closed.
	IsDraining bool
	// IsLeaving means that `ringlet leave` has closed the allocator. It precedes IsDraining by the rounds that replace a voter.
	IsLeaving bool
	// IsRetiring means that `ringlet drain` is in effect: the host orders space only for waiting requests, and keeps
	// no reserve.
	IsRetiring bool
}

// NewSender registers the handler for the grants of Deliver.
func NewSender(host *Host) *Sender {
	s := &Sender{host: host}
	s.exports = newExportQueue(host, s.transferNow)
	messaging.Register(host.Network, messaging.KindGrant, func(_ hostid.Node, grant *Grant) error { return s.AdoptGrant(*grant) })
	return s
}

// CanOrder reports whether the host may ask for space for its own starts. During
// an import only claims move space.
func (s *Sender) CanOrder() bool {
	return s.host.Owner.CanReceive() && !s.IsDraining && s.host.Allocator.Mode() == allocator.Open
}

// CanCollect reports whether the host may ask for space that it will pass on. It can give none before its first scan.
func (s *Sender) CanCollect() bool { return s.CanOrder() && !s.host.Allocator.AwaitsFirstScan() }

// CanTrade reports whether the host may both take and give space on its own initiative.
func (s *Sender) CanTrade() bool { return s.CanCollect() && !s.IsRetiring && s.host.IsEligible() }

// CanGive reports whether the host may start a grant. The
// allocator is Closed while a rebooted host checks whether its state is stale.
func (s *Sender) CanGive() bool {
	return s.host.IsEligible() && (s.IsDraining || s.host.Allocator.Mode() != allocator.Closed)
}

// CanExport reports whether the host may start an export.
func (s *Sender) CanExport() bool { return s.CanGive() && !s.exports.isStalled() }

// CanGiveTo reports whether Give would start a transfer to recipient.
func (s *Sender) CanGiveTo(recipient ownership.Recipient) bool {
	return s.CanGive() && s.CanGrantClaim(recipient)
}

// CanGrantClaim is CanGiveTo for addresses that recipient has named. No other host has those, so it also holds while IsLeaving.
func (s *Sender) CanGrantClaim(recipient ownership.Recipient) bool {
	return s.canTransfer() && s.host.Owner.CanTransferTo(recipient) && (!s.host.Owner.NeedsExport(recipient) || !s.exports.isStalled())
}

func (s *Sender) canTransfer() bool { return s.CanGive() || (s.IsLeaving && s.host.IsEligible()) }

// CollectQueued returns the addresses whose transfer waits for the deletion of flows,
// or for an export. They stay allocatable until it starts.
func (s *Sender) CollectQueued() *block.Set {
	queued := s.exports.collectOffsets()
	for _, offsets := range s.awaitingFlows {
		queued.Or(&offsets.Bitmap)
	}
	return queued
}

// awaitFlowDeletion is Allocator.EndFlowHolds, with offsets in CollectQueued meanwhile.
func (s *Sender) awaitFlowDeletion(offsets *block.Set, done func()) {
	s.awaitingFlows = append(s.awaitingFlows, offsets)
	s.host.Allocator.EndFlowHolds(offsets, func() {
		index := slices.Index(s.awaitingFlows, offsets)
		s.awaitingFlows = slices.Delete(s.awaitingFlows, index, index+1)
		done()
	})
}

// CopyTransferable returns the space of view. Its free sets lack the addresses
// of CollectQueued, and those that a closure has locked.
func (s *Sender) CopyTransferable(view allocator.PoolView) allocator.Space {
	space, withheld := view.CopySpace(), s.CollectQueued()
	withheld.Or(&s.host.Owner.CollectLocked().Bitmap)
	for _, free := range space.ListFreeSets() {
		free.Subtract(withheld)
	}
	return space
}

// WriteGrants transfers those of offsets that are still free. It calls done once for a grant, before it returns
// unless flows must be deleted first, and once for each quorum write of an export. Only the last grant can be empty.
func (s *Sender) WriteGrants(offsets *block.Set, recipient ownership.Recipient, done func(grant Grant, isLast bool)) {
	s.awaitFlowDeletion(offsets, func() { s.startTransfer(offsets, recipient, done) })
}

func (s *Sender) startTransfer(offsets *block.Set, recipient ownership.Recipient, done func(grant Grant, isLast bool)) {
	switch {
	case !s.CanGrantClaim(recipient):
		done(Grant{}, true)
	case !s.host.Owner.NeedsExport(recipient):
		s.transferNow(offsets, recipient, func(grant Grant) { done(grant, true) })
	default:
		s.exports.enqueueExport(offsets, recipient, done)
	}
}

// SendGrants is WriteGrants with each grant sent to recipient in a message of its own. An export
// does not wait poolDelay, which alone would make the start of a claim late.
func (s *Sender) SendGrants(offsets *block.Set, recipient ownership.Recipient) {
	sendGrant := func(grant Grant, _ bool) {
		if !grant.IsEmpty() {
			// Gossip delivers any records beyond the limit.
			grant.Records = grant.Records[:min(len(grant.Records), ring.BatchSize)]
			s.host.Network.Send(recipient.ID.Node, messaging.KindGrant, grant)
		}
	}
	s.awaitFlowDeletion(offsets, func() {
		s.startTransfer(offsets, recipient, sendGrant)
		if len(s.exports.queued) > 0 {
			s.exports.task.ScheduleWithin(0)
		}
	})
}

// AdoptGrant adopts a grant that another host has written.
func (s *Sender) AdoptGrant(grant Grant) error {
	for _, delay := range grant.Delays {
		if err := s.host.CheckSpans(delay.Spans); err != nil {
			return err
		}
	}
	if err := s.host.Owner.ReceiveRecords(grant.Records); err != nil {
		return err
	}
	s.host.Allocator.ResumeDelays(grant.Delays)
	return nil
}

// transferNow calls done once the records may be sent, or at once if there are none.
func (s *Sender) transferNow(offsets *block.Set, recipient ownership.Recipient, done func(Grant)) {
	unused := s.host.Allocator.FilterTransferable(offsets, hold.TransferOnDemand)
	delays := s.host.Allocator.ListDelays(unused)
	handleRecords := func(records ring.Records) {
		s.host.Counters.Increment("refill.grants_sent")
		grant := Grant{Records: records}
		grant.Delays = intersectDelays(delays, grant.CollectOffsets())
		done(grant)
	}
	if !s.canTransfer() || s.host.Owner.Transfer(slices.Collect(unused.Spans()), recipient, handleRecords) == 0 {
		done(Grant{})
	}
}

func intersectDelays(delays []allocator.Delay, granted *block.Set) (result []allocator.Delay) {
	for _, delay := range delays {
		offsets := block.NewSet(delay.Spans...)
		if offsets.And(&granted.Bitmap); !offsets.IsEmpty() {
			result = append(result, allocator.Delay{RemainingSeconds: delay.RemainingSeconds, Spans: slices.Collect(offsets.Spans())})
		}
	}
	return result
}

// CheckSpans returns an error if a message has a span outside the address plan.
func (h *Host) CheckSpans(spans []block.Span) error {
	for _, span := range spans {
		if err := span.Validate(h.State.Plan().Size()); err != nil {
			return err
		}
	}
	return nil
}

// CheckSender returns an error if a message from one node names another as its sender.
func CheckSender(from, named hostid.Node) error {
	if from != named {
		return fmt.Errorf("a message from node %s names node %s as its sender", from, named)
	}
	return nil
}

// CheckLength returns an error if a message has more than limit elements of the given name.
func CheckLength(name string, length, limit int) error {
	if length > limit {
		return fmt.Errorf("%d %s exceed the limit of %d per message", length, name, limit)
	}
	return nil
}
