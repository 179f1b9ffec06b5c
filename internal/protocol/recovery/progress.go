package recovery

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// commandProgress is what the steps of one command have established under one set of closures.
type commandProgress struct {
	// pollID belongs to the latest step.
	pollID       string
	closureCount uint32
	// settledEpochs holds each domain's latest settled epoch whose checkpoint the local ring includes.
	settledEpochs []*epoch.Epoch
	// baseline is nil unless the latest step has checked the acknowledgements.
	baseline *baseline
}

// continueProgress returns the progress of the step with previousPollID, or a new one, and stores it for the step after poll.
func (r *Recovery) continueProgress(previousPollID string, poll *fleetPoll) *commandProgress {
	progress := removeElement(&r.commands, func(stored *commandProgress) bool { return stored.pollID == previousPollID })
	if progress == nil || progress.closureCount != poll.closures.Count() {
		progress = &commandProgress{closureCount: poll.closures.Count()}
	}
	progress.pollID, r.commands = poll.id, appendWithinLimit(r.commands, progress)
	for _, polled := range poll.epochs {
		isSettled := poll.closures != nil && polled.Closure.Count == progress.closureCount && polled.IsSettled()
		if isSettled && polled.IsPollQuorum(poll.answered) {
			others := slices.DeleteFunc(progress.settledEpochs, func(settled *epoch.Epoch) bool { return settled.Domain == polled.Domain })
			progress.settledEpochs = slices.Concat(others, []*epoch.Epoch{polled})
		}
	}
	return progress
}

func (p *commandProgress) hasSettled(domain hostid.Domain) bool {
	return slices.ContainsFunc(p.settledEpochs, func(settled *epoch.Epoch) bool { return settled.Domain == domain })
}
