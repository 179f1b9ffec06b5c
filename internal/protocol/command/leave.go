package command

import (
	"ringlet/internal/advice"
	"ringlet/internal/core/env"
	"ringlet/internal/protocol/audit"
)

// LeaveCluster grants the host's space to its peers and ends its identity. It refuses without a
// complete scan of the local interfaces, and if the voters that must record the leave do not answer.
func (r *Runner) LeaveCluster(done func(error)) {
	refuse := func(reason any) {
		done(r.refuseCommand(advice.CauseScanIncomplete, "a container may still have an address, because the namespace scan is incomplete: %v", reason))
	}
	timeout := env.NewTask(r.environment, func() { refuse("no result within " + audit.ScanTimeout.String()) })
	timeout.Reschedule(audit.ScanTimeout)
	r.node.Allocator.Quarantine.AwaitScan(func() {
		if !timeout.IsScheduled() {
			return
		}
		timeout.Cancel()
		if err := r.node.Gate.LatestScan().Err; err != nil {
			refuse(err)
		} else {
			r.node.Leave(done)
		}
	})
}
