package node

import (
	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// startPartialReplica marks every joiner's replica as partial, and lets one with a new node ID join before it is whole.
// docs/internals/safety.md says why that is safe.
func (n *Node) startPartialReplica(hasNewNodeID bool) {
	n.Replica.SetPartial(n.stored.IsPartial)
	if n.Replica.Genesis() == nil && !n.stored.IsPartial {
		n.savePartial(true)
	}
	if n.config.LargeSiteMemberCount != 0 {
		n.Overlay.SetLargeSiteMemberCount(n.config.LargeSiteMemberCount)
	}
	n.Overlay.Subscribe(messaging.Observer{Connected: n.joinThroughUnconfirmedPeer, Synchronized: func(messaging.Peer) { n.endPartialReplica() }})
	n.Replica.Subscribe(n.unmarkFounder)
	if !hasNewNodeID {
		return
	}
	n.Overlay.FetchSiteFirst(n.Membership.AllowEarlyAdmission)
	n.Ownership.Subscribe(func() {
		if n.Replica.IsPartial() && n.Allocator.Counts().Owned > 0 {
			n.Overlay.ResumeFetch()
		}
	})
}

// unmarkFounder ends the mark of a host that has been a member from the start. It knows no less than one that has been cut off since.
func (n *Node) unmarkFounder(change replica.Change) {
	if n.stored.IsPartial && change.Epoch != nil &&
		change.Epoch.FindMember(hostid.ID{Domain: change.Epoch.Domain, Epoch: epoch.FounderEpoch, Node: n.stored.Node}) != nil {
		n.savePartial(false)
	}
}

// joinThroughUnconfirmedPeer lets a host whose only seed is unconfirmed get its row, and with it links to other sources.
func (n *Node) joinThroughUnconfirmedPeer(peer messaging.Peer) {
	if n.Overlay.IsUnconfirmedSource(peer.Node) {
		n.Membership.MarkSynchronized()
	}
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
