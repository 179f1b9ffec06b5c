package verification

import (
	"slices"
	"time"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

const (
	// holdTimeout covers the time from the first link to the confirmation. An older
	// message is lost, which every protocol tolerates.
	holdTimeout = 2 * WitnessTimeout
	// maxHeldBytes limits the held messages, each counted with heldOverheadBytes.
	maxHeldBytes      = 4 << 20
	heldOverheadBytes = 256
	heldFloodDelay    = 100 * time.Millisecond
)

// HeldNetwork delays the messages to and from an unconfirmed host, those to itself
// included. The host therefore casts no vote, whatever protocol asks for one.
type HeldNetwork struct {
	messaging.Network
	environment *env.Environment
	isHolding   bool
	held        []heldMessage
	heldBytes   int
}

type heldMessage struct {
	heldAt    time.Duration
	byteCount int
	proceed   func()
}

// NewHeldNetwork returns a decorator of network that holds nothing yet.
func NewHeldNetwork(environment *env.Environment, network messaging.Network) *HeldNetwork {
	return &HeldNetwork{Network: network, environment: environment}
}

// SetHolding starts or ends the holding.
func (n *HeldNetwork) SetHolding(isHolding bool) {
	if n.isHolding = isHolding; isHolding || len(n.held) == 0 {
		return
	}
	n.environment.Post(func() {
		for n.dropMessages(); len(n.held) > 0 && !n.isHolding; {
			n.takeOldest().proceed()
		}
	})
}

// Send implements messaging.Network.
func (n *HeldNetwork) Send(to hostid.Node, kind messaging.Kind, body any) {
	n.sendOrHold(body, func(body any) { n.Network.Send(to, kind, body) })
}

// SendThroughRelay implements messaging.Network.
func (n *HeldNetwork) SendThroughRelay(relay, to hostid.Node, kind messaging.Kind, body any) {
	n.sendOrHold(body, func(body any) { n.Network.SendThroughRelay(relay, to, kind, body) })
}

// Multicast implements messaging.Network.
func (n *HeldNetwork) Multicast(scope messaging.Scope, to []hostid.Node, kind messaging.Kind, body any) {
	to = slices.Clone(to)
	n.sendOrHold(body, func(body any) { n.Network.Multicast(scope, to, kind, body) })
}

// Broadcast implements messaging.Network.
func (n *HeldNetwork) Broadcast(scope messaging.Scope, kind messaging.Kind, body any) {
	n.sendOrHold(body, func(body any) { n.Network.Broadcast(scope, kind, body) })
}

// DrawFloodDelay implements messaging.Network. A host that holds its messages does
// not see the floods that would replace its own, so it postpones those.
func (n *HeldNetwork) DrawFloodDelay() time.Duration {
	if n.isHolding {
		return heldFloodDelay
	}
	return n.Network.DrawFloodDelay()
}

// SetHandler implements messaging.Network.
func (n *HeldNetwork) SetHandler(kind messaging.Kind, handler messaging.Handler) {
	n.Network.SetHandler(kind, func(from hostid.Node, payload []byte) error {
		if !n.isHolding || kind.IsLiveness() {
			return handler(from, payload)
		}
		n.holdMessage(len(payload), func() {
			if handler(from, payload) != nil {
				n.environment.Counters.Increment("verification.payloads_rejected")
			}
		})
		return nil
	})
}

func (n *HeldNetwork) sendOrHold(body any, send func(body any)) {
	if !n.isHolding {
		send(body)
		return
	}
	encoded := codec.Raw(codec.Encode(body))
	n.holdMessage(len(encoded), func() { send(encoded) })
}

func (n *HeldNetwork) holdMessage(payloadBytes int, proceed func()) {
	n.environment.Counters.Increment("verification.messages_held")
	n.held = append(n.held, heldMessage{n.environment.Now(), payloadBytes + heldOverheadBytes, proceed})
	n.heldBytes += payloadBytes + heldOverheadBytes
	n.dropMessages()
}

// dropMessages enforces holdTimeout and maxHeldBytes.
func (n *HeldNetwork) dropMessages() {
	for len(n.held) > 0 && (n.heldBytes > maxHeldBytes || n.environment.Now()-n.held[0].heldAt > holdTimeout) {
		n.takeOldest()
	}
}

func (n *HeldNetwork) takeOldest() heldMessage {
	oldest := n.held[0]
	n.held[0] = heldMessage{}
	n.held, n.heldBytes = n.held[1:], n.heldBytes-oldest.byteCount
	return oldest
}
