package node

import (
	"ringlet/internal/core/codec"
	"ringlet/internal/core/messaging"
)

// startPartialReplica lets a host with a new node ID join before it has the whole replica.
// docs/internals/safety.md says why that is safe.
func (n *Node) startPartialReplica(hasNewNodeID bool) {
	n.Replica.SetPartial(n.stored.IsPartial)
	if n.config.LargeSiteMemberCount != 0 {
		n.Overlay.SetLargeSiteMemberCount(n.config.LargeSiteMemberCount)
	}
	n.Overlay.Subscribe(messaging.Observer{Synchronized: func(messaging.Peer) { n.endPartialReplica() }})
	if !hasNewNodeID {
		return
	}
	n.Overlay.FetchSiteFirst(func() {
		n.savePartial(true)
		n.Membership.AllowEarlyAdmission()
	})
	n.Ownership.Subscribe(func() {
		if n.Replica.IsPartial() && n.Allocator.Counts().Owned > 0 {
			n.Overlay.ResumeFetch()
		}
	})
}

// savePartial needs no barrier: the entry precedes the genesis when it sets the mark, and follows the ring when it clears it.
func (n *Node) savePartial(isPartial bool) {
	n.stored.IsPartial = isPartial
	n.environment.Log.Append(entryNode, codec.Encode(n.stored))
	n.Replica.SetPartial(isPartial)
}

// endPartialReplica runs when the replica includes a whole one.
func (n *Node) endPartialReplica() {
	if n.Replica.IsPartial() {
		n.savePartial(false)
		n.Overlay.AnnounceWholeReplica()
		for _, observer := range n.wholeReplicaObservers {
			observer()
		}
	}
}

// SubscribeToWholeReplica registers an observer that runs when the replica stops being partial.
func (n *Node) SubscribeToWholeReplica(observer func()) {
	n.wholeReplicaObservers = append(n.wholeReplicaObservers, observer)
}
