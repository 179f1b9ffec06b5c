package verification

import (
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/protocol/query"
)

// Gossip may take any time to bring a grant that the disk lacks. But its recipient reports it to the next round that
// it answers, and most voters store that round's checkpoint. So their replicas prove that no active member holds one.

const (
	// proofRoundCount rounds follow the confirmation, because the poll of the first may have preceded the grant.
	proofRoundCount = 2
	// proofInterval separates the requests for those rounds, so that hosts that boot together share them, and those to the voters.
	proofInterval = 5 * time.Second
)

// FetchVoterReplicas calls done once the replica includes those that a majority of voters has after the call.
func (v *Verifier) FetchVoterReplicas(voters epoch.Voters, done func()) (cancel func()) {
	id := v.queries.Start(query.Query[witnessAnswer]{
		Targets: voters.ListNodes(), Interval: proofInterval,
		BuildRequest: func(id uint64, _ time.Duration) any { return witnessRequest{QueryID: id} },
		Send: func(pending []hostid.Node, _ bool, request any) {
			for _, node := range pending {
				v.network.Send(node, messaging.KindWitnessRequest, request)
			}
		},
		HandleAnswer: func(hostid.Node, *witnessAnswer) (isAccepted bool, err error) { return true, nil },
		IsSufficient: func(answered paxos.NodeSet) bool { return voters.IsMajority(answered) },
		Done:         func(query.Result) { done() },
	})
	return func() { v.queries.Cancel(id) }
}

// advanceProof requests the rounds up to storedDeferral.ProofEpoch, and then fetches their result.
func (d *Deferral) advanceProof() {
	if d.cancelFetch != nil {
		d.cancelFetch()
		d.cancelFetch = nil
	}
	if d.stored.ProofEpoch == 0 {
		return
	}
	endProof := func() {
		d.proofTask.Cancel()
		d.stored.ProofEpoch = 0
		d.saveDeferral()
		d.checkBlockers()
	}
	switch newest := d.state.Epoch(d.stored.ProofDomain); {
	case newest == nil || d.state.IsClosed(newest.Domain):
		// A recovery collects every host's ring.
		endProof()
	case newest.Number >= d.stored.ProofEpoch:
		// A new attempt follows a change of the voters.
		d.proofTask.Reschedule(MaxSpreadDuration)
		d.cancelFetch = d.host.FetchVoterReplicas(newest.Voters, endProof)
	default:
		d.proofTask.Reschedule(proofInterval)
		if !d.host.LacksQuorum() {
			d.host.RequestRound(newest.Domain)
		}
	}
}
