package simulator

import (
	"reflect"
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// These lists repeat what the protocols need of package messaging, so that an error in it does not change the check.
var (
	replicaKinds = []messaging.Kind{
		messaging.KindPlanProposal, messaging.KindWitnessAnswer, messaging.KindRingAnswerBatch, messaging.KindAnswer,
		messaging.KindProposal, messaging.KindLivenessRequest, messaging.KindLivenessAnswer, messaging.KindRelease,
		messaging.KindInitPoll, messaging.KindInitAnswer, messaging.KindInitProposal, messaging.KindInitAcceptance,
		messaging.KindRecoveryPoll, messaging.KindRecoveryAnswer,
	}
	allEpochKinds = []messaging.Kind{messaging.KindNotice, messaging.KindDomainRequest}
	// headerKinds need the epochs of the sender's site, and the one in their header if the sender votes in it.
	// A host that only relays a poll of another site names no more, and a receiver without that epoch drops the poll.
	headerKinds = []messaging.Kind{
		messaging.KindWriteRequest, messaging.KindWriteAcknowledgement, messaging.KindPoll, messaging.KindMemberAnswer,
		messaging.KindAnswerBatch, messaging.KindAcceptance, messaging.KindHeartbeat,
	}
)

// captureRequiredState returns what the receiver of a message that the host sends now must have, or nil.
func (h *Host) captureRequiredState(kind messaging.Kind, body reflect.Value) *replicaState {
	local := h.Node.Replica
	switch {
	case slices.Contains(replicaKinds, kind), kind.IsCausal() && !kind.NeedsOnlyEpochs():
		return h.captureState()
	case slices.Contains(allEpochKinds, kind):
		return &replicaState{hasGenesis: true, flags: local.Version().Flags(), epochs: local.AllEpochs()}
	case !slices.Contains(headerKinds, kind) && !kind.NeedsOnlyEpochs():
		return nil
	}
	epochs := slices.Clone(messaging.SelectEpochs(kind, body.Interface(), h.Node.Peer(), local.AllEpochs()))
	for _, newest := range local.AllEpochs() {
		isVoter := newest.Voters.Contains(h.Node.Peer().Node) || newest.PreviousVoters.Contains(h.Node.Peer().Node)
		if newest.Site == h.Config.Site || (isVoter && slices.Contains(headerKinds, kind) && hasHeaderOf(body, newest)) {
			epochs = append(epochs, newest)
		}
	}
	return &replicaState{hasGenesis: true, flags: local.Version().Flags(), epochs: epochs}
}

// hasHeaderOf reports whether the header of a membership message names named.
func hasHeaderOf(body reflect.Value, named *epoch.Epoch) bool {
	if body.Kind() != reflect.Struct {
		// A flooded poll below cluster version 5 is encoded already.
		return false
	}
	header := body.FieldByName("Header")
	return hostid.Domain(header.FieldByName("Domain").Uint()) == named.Domain && header.FieldByName("Epoch").Uint() == uint64(named.Number)
}

// relayedAnswer is one answer of a wave of polls, at a host that has received it in a batch.
type relayedAnswer struct {
	relay           *Host
	encodedWaveID   string
	encodedResponse string
}

// listRelayedAnswers returns the answers in the body of an answer batch.
func listRelayedAnswers(relay *Host, batch reflect.Value) (answers []relayedAnswer) {
	waveID, encoded := string(codec.Encode(batch.FieldByName("Wave").Interface())), batch.FieldByName("Answers")
	for index := range encoded.Len() {
		answers = append(answers, relayedAnswer{relay, waveID, string(codec.Encode(encoded.Index(index).Interface()))})
	}
	return answers
}

// checkAnswerBatch requires that an answer which has arrived with its sender's ring also leaves with the ring.
// It returns the answers that the receiver of the batch gets with the ring.
func (h *Host) checkAnswerBatch(kind messaging.Kind, body reflect.Value) []relayedAnswer {
	if kind == messaging.KindRingAnswerBatch {
		return listRelayedAnswers(nil, body)
	}
	if kind == messaging.KindAnswerBatch {
		for _, answer := range listRelayedAnswers(h, body) {
			if h.cluster.history.ringAnswers[answer] {
				h.cluster.ReportViolation(Causality, "%s relays an answer without the ring on which that answer relies", h)
			}
		}
	}
	return nil
}
