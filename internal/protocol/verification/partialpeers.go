package verification

import (
	"iter"
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/query"
)

// A partial peer is no witness until a confirmed host has supplied its replica. If it has no link to one, that may have
// to be this host. Its answer has then shown all that it knows, so no decision waits for it.

// askPartialPeers repeats its requests, because a peer may find a source.
func (v *Verifier) askPartialPeers() {
	if v.partialQueryID != 0 || len(v.listPartialPeers()) == 0 {
		return
	}
	v.lacksSource = make(map[hostid.Node]bool)
	v.partialQueryID = v.queries.Start(query.Query[witnessAnswer]{
		Interval:     requestInterval,
		BuildRequest: func(id uint64, _ time.Duration) any { return witnessRequest{QueryID: id, AcceptsPartial: true} },
		Send: func(_ []hostid.Node, _ bool, request any) {
			for _, node := range v.listPartialPeers() {
				v.network.Send(node, messaging.KindWitnessRequest, request)
			}
		},
		HandleAnswer: func(from hostid.Node, answer *witnessAnswer) (isAccepted bool, err error) {
			v.lacksSource[from] = answer.LacksSource
			v.updatePhase()
			return false, nil
		},
	})
}

func (v *Verifier) listPartialPeers() (nodes []hostid.Node) {
	for _, peer := range v.overlay.ListLivePeers() {
		if peer.State == messaging.PeerPartial {
			nodes = append(nodes, peer.Node)
		}
	}
	return nodes
}

// areAllWithoutSource reports whether every node in sites is a partial peer that has answered that it lacks a source.
func (v *Verifier) areAllWithoutSource(sites iter.Seq2[hostid.Node, string]) bool {
	for node := range sites {
		if !v.lacksSource[node] || !slices.Contains(v.listPartialPeers(), node) {
			return false
		}
	}
	return true
}
