package messaging

// Kind identifies the body format of a message. Values are part of the wire
// format: never reuse one that a released daemon has sent.
type Kind uint8

// Package planning.
const (
	KindPlanProposal Kind = 0x01
)

// Packages verification and changecount.
const (
	KindWitnessAnswer  Kind = 0x02
	KindWitnessRequest Kind = 0x78
	KindChangeCounts   Kind = 0x79
)

// Package membership.
const (
	KindAnswerBatch               Kind = 0x10
	KindRingAnswerBatch           Kind = 0x11
	KindDelegation                Kind = 0x12
	KindDelegationAcknowledgement Kind = 0x13
	KindWriteRequest              Kind = 0x20
	KindWriteAcknowledgement      Kind = 0x21
	KindPoll                      Kind = 0x22
	KindAnswer                    Kind = 0x23
	KindProposal                  Kind = 0x24
	KindAcceptance                Kind = 0x25
	KindNotice                    Kind = 0x26
	kindResume                    Kind = 0x27 // Only daemons at cluster version 4 send it.
	KindDomainRequest             Kind = 0x28
	KindLivenessRequest           Kind = 0x29
	KindLivenessAnswer            Kind = 0x2a
	KindHeartbeat                 Kind = 0x2f
	KindArchiveRequest            Kind = 0x36
	KindArchiveAnswer             Kind = 0x37
	KindSplitReport               Kind = 0x30
	KindRelease                   Kind = 0x3d
	KindMemberAnswer              Kind = 0x3a
	KindSplitPoll                 Kind = 0x3b
	KindSplitAnswer               Kind = 0x3c
)

// Package bootstrap.
const (
	KindInitPoll       Kind = 0x2b
	KindInitAnswer     Kind = 0x2c
	KindInitProposal   Kind = 0x2d
	KindInitAcceptance Kind = 0x2e
)

// Package recovery.
const (
	KindRecoveryPoll   Kind = 0x3e
	KindRecoveryAnswer Kind = 0x3f
	// KindUnconfirmedAnswer is no KindRecoveryAnswer, which an older daemon would count as an acknowledgement.
	KindUnconfirmedAnswer Kind = 0x38
	KindInventoryProof    Kind = 0x39
)

// Package refill and its subpackages.
const (
	KindSpaceRequest     Kind = 0x40
	KindSpaceReply       Kind = 0x41
	KindSearch           Kind = 0x42
	KindOffer            Kind = 0x43
	KindOfferList        Kind = 0x44
	KindHandoverProposal Kind = 0x49
	KindHandoverConsent  Kind = 0x4a
	KindGrant            Kind = 0x4b
	KindInventoryReport  Kind = 0x4c
	KindSpaceTotals      Kind = 0x4d
	KindOrder            Kind = 0x4e
	KindOrderResult      Kind = 0x4f
	KindPoolMessage      Kind = 0x50
)

// Package claims.
const (
	KindClaimRequest Kind = 0x46
	KindClaimReply   Kind = 0x47
)

// Package audit.
const (
	KindAuditPoll   Kind = 0x60
	KindAuditReport Kind = 0x61
)

// Package timeline.
const (
	KindHistoryRequest    Kind = 0x68
	KindHistoryAnswer     Kind = 0x69
	KindHistoryCopy       Kind = 0x6a
	KindHistoryCopyAnswer Kind = 0x6b
)

// Package endpoints.
const (
	KindEndpoint Kind = 0x70
)

// Package joiners.
const (
	KindJoiners          Kind = 0x74
	KindPredecessorProbe Kind = 0x75
)

// Package overlay.
const (
	KindChallenge       Kind = 0x80
	KindChallengeAnswer Kind = 0x81
	KindGatewayRequest  Kind = 0x82
	KindGatewayAnswer   Kind = 0x83
)

// Liveness kinds, which a host with a failed disk can send and handle.
const (
	KindStorageFailure  Kind = 0x90
	KindUnsyncedRequest Kind = 0x91
	KindUnsyncedAnswer  Kind = 0x92
	KindPresenceRequest Kind = 0x93
	KindPresenceReport  Kind = 0x94
)

// deliveryClass is what the receiver of a message has before it handles that message.
type deliveryClass uint8

const (
	// afterReplica is the sender's whole replica. It is the class of every kind that deliveryClasses omits.
	afterReplica deliveryClass = iota
	// afterEpochs is the epochs that the message names.
	afterEpochs
	// afterPreamble is only the cluster version, the address plan and the closures.
	afterPreamble
	// stateless is afterPreamble for a message that says only that a host runs.
	stateless
)

// deliveryClasses is part of the protocol: every hop, of any supported release, must give a kind the same class.
var deliveryClasses = indexClasses([][]Kind{
	afterEpochs: {
		KindAnswerBatch, KindWriteRequest, KindWriteAcknowledgement, KindPoll, KindAcceptance, KindNotice,
		kindResume, KindDomainRequest, KindHeartbeat, KindSplitReport, KindMemberAnswer, KindSplitPoll,
		KindSplitAnswer,
	},
	afterPreamble: {
		0x51, 0x52, 0x53, // Only daemons at cluster version 4 send these.
		KindWitnessRequest, KindChangeCounts, KindSpaceRequest, KindSpaceReply, KindSearch, KindOffer,
		KindOfferList, KindHandoverProposal, KindHandoverConsent, KindGrant, KindInventoryReport, KindSpaceTotals,
		KindOrder, KindOrderResult, KindPoolMessage, KindClaimRequest, KindClaimReply, KindAuditPoll,
		KindAuditReport, KindHistoryRequest, KindHistoryAnswer, KindHistoryCopy, KindHistoryCopyAnswer,
		KindEndpoint, KindJoiners, KindPredecessorProbe, KindChallenge, KindChallengeAnswer, KindGatewayRequest,
		KindGatewayAnswer,
	},
	stateless: {KindStorageFailure, KindUnsyncedRequest, KindUnsyncedAnswer, KindPresenceRequest, KindPresenceReport},
})

func indexClasses(kindsByClass [][]Kind) (classes [256]deliveryClass) {
	for class, kinds := range kindsByClass {
		for _, kind := range kinds {
			classes[kind] = deliveryClass(class)
		}
	}
	return classes
}

// IsLiveness reports whether k says only that a host runs. Such a message depends on none
// of the host's state, so it waits neither for its log nor for its confirmation.
func (k Kind) IsLiveness() bool { return deliveryClasses[k] == stateless }

// IsCausal reports whether messages of this kind need causal delivery.
func (k Kind) IsCausal() bool { return deliveryClasses[k] == afterReplica || k.NeedsOnlyEpochs() }

// NeedsOnlyEpochs reports whether a causal kind needs its sender's epochs but not its ring or flags.
func (k Kind) NeedsOnlyEpochs() bool { return deliveryClasses[k] == afterEpochs }
