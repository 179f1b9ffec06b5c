package claims

import (
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/refill/transfer"
)

// watchSilentHolders replaces the claims of the suspended members, whose unowned addresses the epochs list.
func watchSilentHolders(host *transfer.Host, sender *transfer.Sender) {
	var task *env.Task
	task = env.NewTask(host, func() {
		if !sender.SendToHolders(epoch.Suspended).IsEmpty() {
			task.Reschedule(claimRetryInterval)
		}
	})
	hasEntries := false
	scheduleTransfer := func() {
		if hasEntries && !task.IsScheduled() {
			task.Reschedule(0)
		}
	}
	readEpochs := func() {
		hasEntries = false
		for _, newest := range host.State.Epochs() {
			hasEntries = hasEntries || len(newest.ListUnowned()) > 0
		}
		scheduleTransfer()
	}
	host.State.Subscribe(func(change replica.Change) {
		if change.Epoch != nil {
			readEpochs()
		}
	})
	host.Owner.Subscribe(scheduleTransfer)
	readEpochs()
}
