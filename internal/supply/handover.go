package supply

import "ringlet/internal/hostid"

// A handover is a transfer that the donor starts. The recipient's consent shows
// that it is reachable and not leaving, so the space stays usable.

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
	if s.drain.isActive {
		s.addDrainRecipient(consent.Recipient)
	} else {
		s.returnFragments(consent.Recipient)
	}
	return nil
}
