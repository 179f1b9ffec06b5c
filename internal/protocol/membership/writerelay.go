package membership

import (
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// acknowledgementDelay is how long a relay holds acknowledgements that complete no majority.
const acknowledgementDelay = 10 * time.Millisecond

// acknowledgementRelay returns the other voters' acknowledgements of one request to its sender in few messages.
type acknowledgementRelay struct {
	*process

	held map[relayedRequest]*heldAcknowledgements
}

type relayedRequest struct {
	header     header
	sender     hostid.Node
	firstToken uint64
}

type heldAcknowledgements struct {
	unsent        []writeAcknowledgement
	receivedCount int
}

func (r *acknowledgementRelay) relayAcknowledgement(message writeAcknowledgement, newest *epoch.Epoch) {
	if len(message.Tokens) == 0 || !r.replica.Supports(replica.FeatureUnicastRounds) {
		r.network.Send(message.Sender, messaging.KindWriteAcknowledgement, message)
		return
	}
	request := relayedRequest{message.Header, message.Sender, message.Tokens[0]}
	held := r.held[request]
	if held == nil {
		held = new(heldAcknowledgements)
		r.held[request] = held
		r.environment.AfterFunc(acknowledgementDelay, func() {
			delete(r.held, request)
			r.sendHeld(held)
		})
	}
	held.unsent, held.receivedCount = append(held.unsent, message), held.receivedCount+1
	// This voter has sent its own acknowledgement directly.
	if held.receivedCount == len(newest.Voters)/2 {
		r.sendHeld(held)
	}
}

func (r *acknowledgementRelay) sendHeld(held *heldAcknowledgements) {
	if len(held.unsent) > 0 {
		message := held.unsent[0]
		message.Others, held.unsent = held.unsent[1:], nil
		r.network.Send(message.Sender, messaging.KindWriteAcknowledgement, message)
	}
}
