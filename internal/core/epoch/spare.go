package epoch

import (
	"cmp"
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
)

// An even number of voters has the same majority as one more. So one drained host, the spare voter,
// can make the number odd: its termination costs no quorum, and until then one more voter may fail.

// spareVoterKey is the extension that holds a spareVoter.
const spareVoterKey = 71

// spareVoter applies only to the epoch with its Number, because a coordinator of commit 6a547762 passes it on unchanged.
type spareVoter struct {
	Node   hostid.Node `cbor:"1,keyasint"`
	Number uint32      `cbor:"2,keyasint"`
}

// IsSpareVoter reports whether node is the drained host that pads the voters of e. All the others have answered, and none is leaving.
func (e *Epoch) IsSpareVoter(node hostid.Node) bool {
	return decodeExtension[spareVoter](e.Extensions, spareVoterKey) == spareVoter{Node: node, Number: e.Number}
}

// padWithSpareVoter adds the first suitable host of leaving to an even number of voters. A host of another domain can only be the third.
func (e *Epoch) padWithSpareVoter(voters Voters, leaving []hostid.ID, polled *Epoch, poll *PollResult) Voters {
	if len(voters) == 0 || len(voters)%2 != 0 || len(voters) >= cmp.Or(poll.MaxVoterCount, MaxVoterCount) {
		return voters
	}
	index := slices.IndexFunc(leaving, func(id hostid.ID) bool {
		return e.isDrainedCandidate(id, polled, poll) && !voters.Contains(id.Node) && (id.Domain == e.Domain || len(voters) < MinVoterCount)
	})
	if index < 0 {
		return voters
	}
	return append(voters, leaving[index])
}

func (e *Epoch) recordSpareVoter(poll *PollResult) {
	others := slices.DeleteFunc(slices.Clone(e.Voters), func(id hostid.ID) bool {
		responder, hasAnswered := poll.Responders[id]
		return hasAnswered && !responder.IsLeaving
	})
	if len(e.Voters) >= MinVoterCount && len(e.Voters)%2 != 0 && len(others) == 1 && poll.Responders[others[0]].IsDrained {
		e.Extensions = e.Extensions.Merge(codec.Extensions{spareVoterKey: codec.Encode(spareVoter{Node: others[0].Node, Number: e.Number})})
	}
}
