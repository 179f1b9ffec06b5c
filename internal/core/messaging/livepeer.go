package messaging

import "ringlet/internal/core/hostid"

// LivePeer is a host that has proved to run, by accepting or refusing a connection.
type LivePeer struct {
	// Node is 0 if it is unknown, as for a seed.
	Node     hostid.Node
	Endpoint string
	State    LivePeerState
}

// LivePeerState tells what has become of the connections to a LivePeer.
type LivePeerState uint8

// The states.
const (
	// PeerConnecting means that a connection is open, and that no recent one has failed.
	PeerConnecting LivePeerState = iota
	// PeerRefusing means that the peer has another key, a later cluster version or other settings.
	PeerRefusing
	// PeerStalled means that a connection has failed although the peer runs, as when it is paused or its disk hangs.
	PeerStalled
	// PeerPartial means that a link is open to a peer that is still fetching the replica.
	PeerPartial
)
