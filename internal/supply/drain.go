package supply

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/block"
	"ringlet/internal/env"
	"ringlet/internal/hostid"
	"ringlet/internal/ownership"
)

const (
	// drainRoundInterval is how long a round waits for the consent of every host that it asked.
	drainRoundInterval = 300 * time.Millisecond
	maxDrainRoundCount = 15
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
	task       *env.Task
	done       func(error)
	roundCount int
	askedCount int
	recipients []ownership.Recipient
}

// Drain grants all owned space to reachable peers, stops refilling, and calls
// done once. After an error the host resumes normal operation.
func (s *Supply) Drain(done func(error)) {
	if s.drain.done != nil {
		done(errors.New("another drain is in progress"))
		return
	}
	s.drain = drainState{isActive: true, task: s.drain.task, done: done}
	s.drain.task.Reschedule(0)
}

// CancelDrain resumes normal operation after a successful Drain.
func (s *Supply) CancelDrain() {
	if s.drain.done == nil {
		s.drain.task.Cancel()
		s.drain = drainState{task: s.drain.task}
		s.postUpdate()
	}
}

// resumeDrain passes on a grant that was in flight when the drain ended.
func (s *Supply) resumeDrain() {
	if s.drain.isActive && s.drain.done == nil {
		s.drain.roundCount = 0
		s.drain.task.ScheduleWithin(0)
	}
}

// continueDrain ends one round and starts the next.
func (s *Supply) continueDrain() {
	s.distributeSpace()
	ownedCount := s.local.Counts().Owned
	if ownedCount > 0 && s.drain.roundCount < maxDrainRoundCount {
		s.drain.roundCount++
		s.proposeDrain()
		s.drain.task.Reschedule(drainRoundInterval)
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

func (s *Supply) proposeDrain() {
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
		if (allowsExport || peer.Site == s.self.Site) && !slices.Contains(nodes, peer.Node) {
			nodes = append(nodes, peer.Node)
		}
	}
	// Every adjacent owner and neighbor may be leaving too.
	for _, newest := range s.state.Epochs() {
		if s.drain.roundCount > 1 && len(newest.Members) > 0 && (allowsExport || s.isOwnDomain(newest.Domain)) {
			if node := newest.Members[s.environment.Random.IntN(len(newest.Members))].ID.Node; !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
	}
	s.drain.askedCount = len(nodes)
	for _, node := range nodes {
		s.network.Send(node, kindHandoverProposal, handoverProposal{})
	}
}

func (s *Supply) addDrainRecipient(recipient ownership.Recipient) {
	if s.drain.task.IsScheduled() && s.owner.CanTransferTo(recipient) && !slices.Contains(s.drain.recipients, recipient) {
		if s.drain.recipients = append(s.drain.recipients, recipient); len(s.drain.recipients) >= s.drain.askedCount {
			s.drain.task.Reschedule(0)
		}
	}
}

// distributeSpace gives each owned range to a consenting host, preferably an
// adjacent owner. It exports only if no host of the own domain has consented.
func (s *Supply) distributeSpace() {
	recipients := slices.DeleteFunc(slices.Clone(s.drain.recipients), func(recipient ownership.Recipient) bool { return !s.isOwnDomain(recipient.ID.Domain) })
	if len(recipients) == 0 {
		recipients = s.drain.recipients
	}
	s.drain.recipients = nil
	if len(recipients) == 0 {
		return
	}
	shares := make([][]block.Span, len(recipients))
	for span := range s.local.CopySpace().Owned.Spans() {
		owners := s.listAdjacentOwners(span)
		index := slices.IndexFunc(recipients, func(recipient ownership.Recipient) bool { return slices.Contains(owners, recipient.ID) })
		if index < 0 {
			index = s.environment.Random.IntN(len(recipients))
		}
		shares[index] = append(shares[index], span)
	}
	for index, spans := range shares {
		s.deliverSpans(spans, recipients[index])
	}
}
