package node

import (
	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// refusal names an allocation whose rollback, at Sequence, was not saved when its caller got an error.
type refusal struct {
	Process  uint64 `cbor:"1,keyasint"`
	Sequence uint64 `cbor:"2,keyasint"`
	ID       string `cbor:"3,keyasint"`
}

// ReportRefusal tells the neighbors about an unsaved rollback. It is safe for concurrent use.
func (n *Node) ReportRefusal(id string, sequence uint64) {
	n.environment.Post(func() {
		for _, peer := range n.Network.Neighbors() {
			n.Network.SendUnsynced(peer.Node, messaging.KindRefusal, refusal{n.incarnation, sequence, id})
		}
	})
}

// startRefusals logs this process, and applies the refusals of the log's last process during the verification.
func (n *Node) startRefusals() {
	previousProcess, held := n.stored.Process, map[hostid.Node][]refusal{}
	logProcess := func(replica.Change) {
		if n.stored.Process != n.incarnation && n.Replica.Supports(replica.Feature(replica.Version4)) {
			n.stored.Process = n.incarnation
			n.environment.Log.AppendDurable(entryNode, codec.Encode(n.stored))
		}
	}
	logProcess(replica.Change{})
	n.Replica.Subscribe(logProcess)
	messaging.Register(n.Network, messaging.KindRefusal, func(from hostid.Node, body *refusal) error {
		held[from] = append(held[from], *body)
		return nil
	})
	n.Network.Subscribe(messaging.Observer{Connected: func(peer messaging.Peer) {
		for _, body := range held[peer.Node] {
			n.Network.Send(peer.Node, messaging.KindRefusalReturn, body)
		}
	}})
	messaging.Register(n.Network, messaging.KindRefusalReturn, func(_ hostid.Node, body *refusal) error {
		if n.IsVerifying() && body.Process == previousProcess && n.config.RestoredSequence < body.Sequence {
			n.Allocator.Release(body.ID)
		}
		return nil
	})
}
