// Package messaging is the interface between the overlay and the protocols that
// run on it.
//
// Delivery is best effort: a message may be lost, delayed, duplicated or
// reordered. It is also causal for every kind whose IsCausal is true: when the
// handler runs, the local replica (genesis, ring, epochs and flags) includes
// everything that the sender's replica held when it sent the message. This is
// how a voter's answer carries its ring, and a Paxos value its checkpoint. For a
// kind whose NeedsOnlyEpochs is true, the guarantee covers the genesis, the cluster
// version, the address plan and the epochs, so the message never waits for a ring.
package messaging

import (
	"time"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

// MaxPayloadBytes limits the encoded body of one message.
const MaxPayloadBytes = 3 << 20

// Scope selects the hosts that relay a flood.
type Scope uint8

// Flood scopes.
const (
	// Site floods use only links between hosts of the sender's site.
	Site Scope = iota + 1
	// Fleet floods reach every host that is connected by any path.
	Fleet
)

// Peer describes a host as it describes itself.
type Peer struct {
	Node     hostid.Node `cbor:"1,keyasint,omitempty"`
	Name     string      `cbor:"2,keyasint,omitempty"`
	Site     string      `cbor:"3,keyasint,omitempty"`
	Endpoint string      `cbor:"4,keyasint,omitempty"`
	// MachineID identifies the machine to the fence hook.
	MachineID string `cbor:"5,keyasint,omitempty"`
	// Incarnation identifies one run of the daemon. It is random and never zero.
	Incarnation uint64 `cbor:"6,keyasint,omitempty"`
	// MaxVersion is the highest cluster version that the daemon supports. Between linked
	// hosts it is at least replica.MinPeerVersion.
	MaxVersion replica.Version `cbor:"7,keyasint,omitempty"`
}

// SeedResult is the outcome of contacting one configured seed.
type SeedResult struct {
	Endpoint string
	// Peer is the host that answered, which may be the local host.
	Peer Peer
	// HasCluster is true if that host already belongs to a cluster.
	HasCluster bool
	// Err is set if the seed did not answer or refused the connection.
	Err error
}

// Handler processes the payload of one message. It returns an error, and changes
// nothing, if the payload is malformed.
type Handler func(from hostid.Node, payload []byte) error

// Observer receives overlay events. Any field may be nil.
type Observer struct {
	// Connected reports that a link to peer is established and that the local
	// replica includes all that the peer's held when the link opened. On a confirmed host that
	// follows the waves, this and Synchronized may precede the peer's records in flight.
	Connected func(peer Peer)
	// Synchronized reports, once per link of any purpose, that the local replica
	// includes a state of the peer's that has a genesis. On a link that opened
	// before init it therefore follows Connected.
	Synchronized func(peer Peer)
	// ReachabilityChanged reports that the result of Network.FindLinkedPeer or
	// Network.IsUnreachable for node may have changed. It repeats while dials fail.
	ReachabilityChanged func(node hostid.Node)
	// Resumed reports that Network.IsResuming has become false.
	Resumed func()
}

// UnreachableRetention is how long a failed dial counts. It exceeds the interval between redials.
const UnreachableRetention = 15 * time.Second

// MaxStandingLinkCount limits the standing links that one host dials. A host
// accepts four times as many.
const MaxStandingLinkCount = 128

// StandingLinks keeps connections open for messages that must not wait for a
// dial. A standing link carries no gossip, and the non-causal messages on it
// start no ring comparison.
type StandingLinks interface {
	// KeepLinks replaces the set of members to which the host keeps a link. Entries
	// after MaxStandingLinkCount are ignored. A failed link is redialed with a
	// back-off from 50 ms to 1 s, or to 8 s if the peer's machine accepts the
	// connection. A gossip link, or a standing link that the peer dialed, serves as well.
	KeepLinks(nodes []hostid.Node)
	// FindLinkedPeer returns node's description if a standing link or a gossip link
	// to it is established, in either direction. Network.Send then uses that link
	// for non-causal kinds, and does not dial.
	FindLinkedPeer(node hostid.Node) (peer Peer, isLinked bool)
}

// Network sends messages between hosts. Handlers and observers never run inside
// a Network call. Bodies are encoded with package codec before the call returns.
type Network interface {
	StandingLinks
	// Send delivers a message to one host, which may be the local host, by the
	// cheapest means: a link, the reverse path of a recent message from that
	// host, or a new connection.
	Send(to hostid.Node, kind Kind, body any)
	// ExpireRoute keeps Send from using the known reverse path to node, which a cut may have broken.
	ExpireRoute(node hostid.Node)
	// SendThroughRelay delivers a message through the member relay, if that has a link or a
	// reverse path to its target. It sends nothing if the target's machine has accepted a
	// connection of this host, because a slow target indicates overload.
	SendThroughRelay(relay, to hostid.Node, kind Kind, body any)
	// SendUnsynced delivers a message of a non-causal kind to another member
	// without waiting for the local log, so body must promise nothing. Each call
	// costs a connection. It is for a host whose storage has failed or hangs.
	SendUnsynced(to hostid.Node, kind Kind, body any)
	// Multicast floods a message and delivers it to the listed hosts, which may
	// include the local host. It succeeds over any path within scope.
	Multicast(scope Scope, to []hostid.Node, kind Kind, body any)
	// Broadcast floods a message and delivers it to every host within scope,
	// the local host included.
	Broadcast(scope Scope, kind Kind, body any)
	// DrawFloodDelay returns 0 while the fleet's floods are within their budget.
	// Otherwise it returns a random time for which to postpone a flood that many
	// hosts may send at once, before asking again.
	DrawFloodDelay() time.Duration
	// CanFloodClaim reports whether the separate budget for floods of KindClaimRequest allows another.
	CanFloodClaim() bool
	// SetHandler registers the handler for a kind. Unknown kinds are dropped.
	SetHandler(kind Kind, handler Handler)
	// Subscribe registers an observer.
	Subscribe(observer Observer)
	// Neighbors returns the peers with an established gossip link, sorted by
	// Node. The caller must not modify the result.
	Neighbors() []Peer
	// IsUnreachable reports whether a dial to the member node has failed within
	// UnreachableRetention, and no link to it has opened since. The overlay redials failed
	// links, and a few hosts dial each unfenced member, so those notice one that goes away.
	IsUnreachable(node hostid.Node) bool
	// ListUnreachable returns the nodes for which IsUnreachable is true, sorted.
	ListUnreachable() []hostid.Node
	// StartPresenceCheck returns a check that sends nothing before its first Update.
	StartPresenceCheck() PresenceCheck
	// IsResuming reports whether this process was paused within the last few seconds.
	// A link that ends meanwhile says nothing about its peer.
	IsResuming() bool
	// ComputeReadmissionDelay returns how long a suspended host that has just started should wait before it asks to be admitted again, or 0.
	ComputeReadmissionDelay() time.Duration
	// ProbeSeeds contacts every configured seed and calls done exactly once.
	ProbeSeeds(done func([]SeedResult))
}

// Register sets a handler that receives the decoded body of a kind.
func Register[Body any](network Network, kind Kind, handle func(from hostid.Node, body *Body) error) {
	network.SetHandler(kind, func(from hostid.Node, payload []byte) error {
		var body Body
		if err := codec.Decode(payload, &body); err != nil {
			return err
		}
		return handle(from, &body)
	})
}
