package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/ownership"
)

// consentTimeout is how long a handover waits for the last consent.
const consentTimeout = 400 * time.Millisecond

// handover is a transfer that the donor starts. A recipient's consent shows that
// it is reachable and not leaving, so the space stays usable. All its transfers
// happen in one event, and so share one fsync and one quorum write.
type handover struct {
	task         *env.Task
	awaitedNodes []hostid.Node
	recipients   []ownership.Recipient
	transfer     func([]ownership.Recipient)
}

// startHandover asks nodes for their consent, and then calls transfer with those
// that have given it. It replaces any handover in progress.
func (s *Supply) startHandover(nodes []hostid.Node, transfer func([]ownership.Recipient)) {
	nodes = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(nodes))), func(node hostid.Node) bool { return node == s.self.Node })
	s.handover = handover{task: s.handover.task, awaitedNodes: nodes, transfer: transfer}
	s.handover.task.Reschedule(consentTimeout)
	for _, node := range nodes {
		s.network.Send(node, kindHandoverProposal, handoverProposal{})
	}
}

func (s *Supply) finishHandover() {
	finished := s.handover
	s.handover = handover{task: finished.task}
	finished.transfer(finished.recipients)
}

func (s *Supply) handleHandoverProposal(from hostid.Node, _ *handoverProposal) error {
	if self, isEligible := s.owner.DescribeSelf(); isEligible && !s.drain.isActive {
		s.network.Send(from, kindHandoverConsent, handoverConsent{self})
	} else {
		s.countEvent("supply.handovers_declined")
	}
	return nil
}

func (s *Supply) handleHandoverConsent(from hostid.Node, consent *handoverConsent) error {
	if err := checkSender(from, consent.Recipient.ID.Node); err != nil {
		return err
	}
	index := slices.Index(s.handover.awaitedNodes, from)
	if index < 0 {
		return nil
	}
	if s.owner.CanTransferTo(consent.Recipient) {
		s.handover.recipients = append(s.handover.recipients, consent.Recipient)
	}
	if s.handover.awaitedNodes = slices.Delete(s.handover.awaitedNodes, index, index+1); len(s.handover.awaitedNodes) == 0 {
		s.handover.task.Reschedule(0)
	}
	return nil
}

// deliverShares transfers to each of recipients its entry in shares.
func (s *Supply) deliverShares(recipients []ownership.Recipient, shares map[hostid.ID][]block.Span) (deliveredSpanCount int) {
	for _, recipient := range recipients {
		if spans := shares[recipient.ID]; s.deliverSpans(spans, recipient) > 0 {
			deliveredSpanCount += len(spans)
		}
	}
	return deliveredSpanCount
}
