package refill

import (
	"errors"
	"fmt"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/ownership"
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

type drainState struct {
	// isActive stays true after a successful drain, so that the host takes no more space.
	isActive   bool
	done       func(error)
	roundCount int
}

// Drain grants all owned space to reachable peers, stops refilling, and calls
// done once, possibly before it returns. After an error the host resumes normal operation.
func (s *Supply) Drain(done func(error)) {
	if s.drain.done != nil {
		done(errors.New("another drain is in progress"))
		return
	}
	s.drain = drainState{isActive: true, done: done}
	s.continueDrain(nil)
}

// CancelDrain resumes normal operation after a successful Drain.
func (s *Supply) CancelDrain() {
	if s.drain.done == nil {
		s.drain = drainState{}
		s.postUpdate()
	}
}

// resumeDrain passes on a grant that was in flight when the drain ended.
func (s *Supply) resumeDrain() {
	if s.drain.isActive && s.drain.done == nil {
		s.drain.roundCount = 0
		s.continueDrain(nil)
	}
}

// continueDrain ends one handover, to which recipients have consented, and starts the next.
func (s *Supply) continueDrain(recipients []ownership.Recipient) {
	if !s.drain.isActive {
		return
	}
	if len(recipients) > 0 {
		s.distributeSpace(recipients)
	}
	ownedCount := s.local.Counts().Owned
	if ownedCount > 0 && s.drain.roundCount < maxDrainRoundCount {
		s.drain.roundCount++
		s.startHandover(s.listDrainCandidates(), s.continueDrain)
		return
	}
	done := s.drain.done
	s.drain.done = nil
	switch {
	case done == nil:
	case ownedCount == 0:
		s.countEvent("supply.drains_completed")
		done(nil)
	default:
		s.countEvent("supply.drains_failed")
		s.CancelDrain()
		done(fmt.Errorf("%w (%d remain); restore its links to a host that is not leaving, and retry", ErrNoRecipient, ownedCount))
	}
}

func (s *Supply) listDrainCandidates() []hostid.Node {
	var nodes []hostid.Node
	for span := range s.local.CopySpace().Owned.Spans() {
		for _, id := range s.listAdjacentOwners(span) {
			if s.isOwnDomain(id.Domain) && len(nodes) < maxDrainProposalCount && !slices.Contains(nodes, id.Node) {
				nodes = append(nodes, id.Node)
			}
		}
	}
	allowsExport := s.drain.roundCount >= firstExportRound || s.getOwnTotals().hostCount <= 1
	for _, peer := range s.network.Neighbors() {
		if allowsExport || peer.Site == s.self.Site {
			nodes = append(nodes, peer.Node)
		}
	}
	// Every adjacent owner and neighbor may be leaving too.
	for _, newest := range s.state.Epochs() {
		if s.drain.roundCount > 1 && len(newest.Members) > 0 && (allowsExport || s.isOwnDomain(newest.Domain)) {
			nodes = append(nodes, newest.Members[s.environment.Random.IntN(len(newest.Members))].ID.Node)
		}
	}
	return nodes
}

// distributeSpace gives each owned range to one of recipients, preferably an
// adjacent owner. It exports only if none of them is of the own domain.
func (s *Supply) distributeSpace(recipients []ownership.Recipient) {
	isRemote := func(recipient ownership.Recipient) bool { return !s.isOwnDomain(recipient.ID.Domain) }
	if sameDomain := slices.DeleteFunc(slices.Clone(recipients), isRemote); len(sameDomain) > 0 {
		recipients = sameDomain
	}
	shares := make(map[hostid.ID][]block.Span)
	for span := range s.local.CopySpace().Owned.Spans() {
		owners := s.listAdjacentOwners(span)
		index := slices.IndexFunc(recipients, func(recipient ownership.Recipient) bool { return slices.Contains(owners, recipient.ID) })
		if index < 0 {
			index = s.environment.Random.IntN(len(recipients))
		}
		shares[recipients[index].ID] = append(shares[recipients[index].ID], span)
	}
	s.deliverShares(recipients, shares)
}
