package messaging

import (
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// DomainMessage is the body of a message that concerns one domain.
type DomainMessage interface {
	GetDomain() hostid.Domain
}

// SelectEpochs returns the epochs that the receiver of a message of kind from sender must have. The messages of
// rounds and quorum writes need those of the sender's site, and that of their own domain if the sender votes in it. A receiver
// that lacks the epoch in such a message's header drops it.
func SelectEpochs(kind Kind, body any, sender Peer, epochs []*epoch.Epoch) []*epoch.Epoch {
	switch kind {
	case KindWriteRequest, KindWriteAcknowledgement, KindPoll, KindMemberAnswer, KindAnswerBatch, KindAcceptance, KindHeartbeat:
	case KindSplitReport, KindSplitPoll, KindSplitAnswer:
		// These affect only what `status` shows, and an outage causes some for each site.
	default:
		return epochs
	}
	var local []*epoch.Epoch
	message, hasDomain := body.(DomainMessage)
	for _, newest := range epochs {
		isConcerned := !hasDomain || newest.Domain == message.GetDomain()
		if newest.Site == sender.Site || (isConcerned && newest.IsRecentVoter(sender.Node)) {
			local = append(local, newest)
		}
	}
	if len(local) == 0 {
		return epochs
	}
	return local
}
