package command

import "ringlet/internal/api"

// DrainHost starts or cancels the handover of the host's free space, and does not wait for it.
func (r *Runner) DrainHost(request api.DrainRequest, done func(api.DrainResult, error)) {
	var result api.DrainResult
	if r.node.Refill.SetRetiring(!request.Cancels); !request.Cancels {
		result.RemainingCount = r.node.Refill.CollectSurplus().Count()
	}
	done(result, nil)
}
