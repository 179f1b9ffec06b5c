package messaging

import "ringlet/internal/core/epoch"

// SelectEpochs returns the epochs that the receiver of a message of kind from sender must have. The messages of
// rounds and quorum writes concern one domain, so they need only those in which the sender takes part. A receiver
// that lacks the epoch in such a message's header drops it.
func SelectEpochs(kind Kind, sender Peer, epochs []*epoch.Epoch) []*epoch.Epoch {
	switch kind {
	case KindWriteRequest, KindWriteAcknowledgement, KindPoll, KindMemberAnswer, KindAnswerBatch, KindAcceptance, KindHeartbeat:
	case KindSplitReport, KindSplitPoll, KindSplitAnswer:
		// These affect only what `status` shows, and an outage causes some for each site.
	default:
		return epochs
	}
	var local []*epoch.Epoch
	for _, newest := range epochs {
		if newest.Site == sender.Site || newest.IsRecentVoter(sender.Node) {
			local = append(local, newest)
		}
	}
	if len(local) == 0 {
		return epochs
	}
	return local
}
