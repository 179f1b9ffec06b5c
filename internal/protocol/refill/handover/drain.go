package handover

import (
	"errors"
	"fmt"
	"slices"

	"ringlet/internal/advice"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	maxDrainRoundCount = 12
	// From firstExportRound on, a drain also asks hosts of other domains.
	firstExportRound = 3
	// maxDrainProposalCount limits the adjacent owners that one round asks.
	maxDrainProposalCount = 32
)

// ErrNoRecipient is the error of a Drain that no peer has consented to.
var ErrNoRecipient = errors.New("no reachable peer takes the host's addresses")

// Drainer gives all of a host's space away.
type Drainer struct {
	host     *transfer.Host
	sender   *transfer.Sender
	consents *consentPoll
	// handleDemandChange runs when the host takes space again, or stops keeping a reserve.
	handleDemandChange func()

	done       func(error)
	roundCount int

	retirementTask       *env.Task
	retirementRoundCount int
}

// NewDrainer returns a Drainer that is idle until Drain.
func NewDrainer(host *transfer.Host, sender *transfer.Sender, handleDemandChange func()) *Drainer {
	d := &Drainer{host: host, sender: sender, consents: newConsentPoll(host, sender), handleDemandChange: handleDemandChange}
	d.retirementTask = env.NewTask(host, d.offerSurplus)
	host.Owner.Subscribe(d.resumeDrain)
	return d
}

// Drain grants all owned space to reachable peers, stops refilling, and calls
// done once, possibly before it returns. After an error the host resumes normal operation.
func (d *Drainer) Drain(done func(error)) {
	if d.done != nil {
		done(errors.New("another drain is in progress"))
		return
	}
	d.sender.IsDraining, d.done, d.roundCount = true, done, 0
	d.continueDrain(nil)
}

// CancelDrain resumes normal operation after a successful Drain.
func (d *Drainer) CancelDrain() {
	if d.done == nil {
		d.sender.IsDraining = false
		d.handleDemandChange()
	}
}

// resumeDrain passes on a grant that was in flight when the drain ended.
func (d *Drainer) resumeDrain() {
	if d.sender.IsDraining && d.done == nil {
		d.roundCount = 0
		d.continueDrain(nil)
	}
}

// continueDrain ends one handover, to which recipients have consented, and starts the next.
func (d *Drainer) continueDrain(recipients []ownership.Recipient) {
	if !d.sender.IsDraining {
		return
	}
	if len(recipients) > 0 {
		d.distributeSpace(d.host.Allocator.CopySpace().Owned, recipients)
	}
	if !d.sender.CollectQueued().IsEmpty() {
		// Without nodes, this waits for one timeout.
		d.consents.collectConsent(nil, d.continueDrain)
		return
	}
	// Locked addresses stay with the identity, until the takeover that follows their closure.
	ownedCount := d.host.Allocator.Counts().Owned - d.host.Owner.CollectLocked().Count()
	if ownedCount > 0 && d.roundCount < maxDrainRoundCount {
		d.roundCount++
		d.consents.collectConsent(d.listCandidates(d.roundCount, func(*epoch.Epoch) bool { return true }), d.continueDrain)
		return
	}
	done := d.done
	d.done = nil
	switch {
	case done == nil:
	case ownedCount == 0:
		d.host.Counters.Increment("refill.drains_completed")
		done(nil)
	default:
		d.host.Counters.Increment("refill.drains_failed")
		d.CancelDrain()
		done(d.explainRemainder(ownedCount))
	}
}

func (d *Drainer) explainRemainder(ownedCount int) error {
	space := d.host.Allocator.CopySpace()
	if retainedCount := space.Retained.CopyIntersection(space.Owned).Count(); retainedCount >= ownedCount {
		return advice.CausePortMapping.Errorf("%w, because %d of them still have published ports", ErrNoRecipient, retainedCount)
	}
	return fmt.Errorf("%w (%d remain); restore its links to %s, and retry", ErrNoRecipient, ownedCount, d.describeMissingRecipient())
}

func (d *Drainer) describeMissingRecipient() string {
	owned := d.host.Allocator.CopySpace().Owned
	for _, newest := range d.host.State.Epochs() {
		for _, entry := range newest.ListUnowned() {
			if slices.ContainsFunc(entry.Offsets, owned.Contains) {
				return fmt.Sprintf("host %q, which uses one of them", newest.FindMember(entry.Holder).Name)
			}
		}
	}
	return "a host that is not leaving or drained"
}

// listCandidates returns the hosts to ask in round number roundCount. Those of other domains must pass mayExportTo.
func (d *Drainer) listCandidates(roundCount int, mayExportTo func(*epoch.Epoch) bool) []hostid.Node {
	var nodes []hostid.Node
	for span := range d.host.Allocator.CopySpace().Owned.Spans() {
		for _, id := range d.host.ListAdjacentOwners(span) {
			if d.host.IsOwnDomain(id.Domain) && len(nodes) < maxDrainProposalCount && !slices.Contains(nodes, id.Node) {
				nodes = append(nodes, id.Node)
			}
		}
	}
	allowsExport := roundCount >= firstExportRound || len(d.host.ListActiveNodes(d.host.Member.Self().Domain)) <= 1
	epochs := slices.DeleteFunc(slices.Clone(d.host.State.Epochs()), func(newest *epoch.Epoch) bool {
		return !d.host.IsOwnDomain(newest.Domain) && (!allowsExport || !mayExportTo(newest))
	})
	for _, peer := range d.host.Network.Neighbors() {
		// A joiner that has no row yet can consent too.
		isCandidate := func(newest *epoch.Epoch) bool {
			return newest.FindActiveMember(peer.Node) != nil || (allowsExport && newest.Site == peer.Site)
		}
		if slices.ContainsFunc(epochs, isCandidate) {
			nodes = append(nodes, peer.Node)
		}
	}
	// Every adjacent owner and neighbor may be leaving or drained too.
	for _, newest := range epochs {
		if members := newest.ListUndrainedMembers(); roundCount > 1 && len(members) > 0 {
			nodes = append(nodes, members[d.host.Random.IntN(len(members))].ID.Node)
		}
	}
	return nodes
}

// distributeSpace gives each range of offsets to one of recipients, preferably an
// adjacent owner. It exports only if none of them is of the own domain.
func (d *Drainer) distributeSpace(offsets *block.Set, recipients []ownership.Recipient) {
	isRemote := func(recipient ownership.Recipient) bool { return !d.host.IsOwnDomain(recipient.ID.Domain) }
	if sameDomain := slices.DeleteFunc(slices.Clone(recipients), isRemote); len(sameDomain) > 0 {
		recipients = sameDomain
	}
	planned := make(map[hostid.ID][]block.Span)
	offsets.AndNot(&d.sender.SendToHolders(epoch.Active, epoch.Suspended).Bitmap)
	for span := range offsets.Spans() {
		owners := d.host.ListAdjacentOwners(span)
		index := slices.IndexFunc(recipients, func(recipient ownership.Recipient) bool { return slices.Contains(owners, recipient.ID) })
		if index < 0 {
			index = d.host.Random.IntN(len(recipients))
		}
		planned[recipients[index].ID] = append(planned[recipients[index].ID], span)
	}
	for _, recipient := range recipients {
		if spans := planned[recipient.ID]; len(spans) > 0 {
			d.sender.SendGrants(block.NewSet(spans...), recipient)
		}
	}
}
