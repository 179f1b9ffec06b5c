package command

import (
	"ringlet/internal/api"
	"ringlet/internal/protocol/membership"
)

// DrainHost starts or cancels the handover of the host's free space and votes, and does not wait for it.
func (r *Runner) DrainHost(request api.DrainRequest, done func(api.DrainResult, error)) {
	source := membership.DrainedByOperator
	if request.IsFromAutoscaler {
		source = membership.DrainedByAutoscaler
	}
	var result api.DrainResult
	if r.node.SetDrained(!request.Cancels, source); !request.Cancels {
		result.RemainingCount, result.RemainingVote = r.node.Refill.CollectSurplus().Count(), r.node.Membership.ExplainRemainingVote()
	}
	done(result, nil)
}
