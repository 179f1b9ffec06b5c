package simulator

import (
	"net/netip"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
)

// reservationCommand is one `reserve` or `unreserve`.
type reservationCommand struct {
	change block.Change
	prefix netip.Prefix
	call   *Call[api.PlanChangeResult]
	// confirmedPlan is the host's plan when the command succeeded, or nil.
	confirmedPlan *block.Plan
	// mayBeUndone means that another command on its addresses has run after its start.
	mayBeUndone bool
}

// trackReservationCommand returns the function that replies to call. It omits a
// reservation of a single address, which a daemon may also make by itself.
func (h *Host) trackReservationCommand(change block.Change, call *Call[api.PlanChangeResult]) func(api.PlanChangeResult, error) {
	added := &reservationCommand{change: change, prefix: change.Unreserved, call: call}
	if change.Reserved != nil {
		added.prefix = change.Reserved.Prefix
	}
	added.mayBeUndone = !added.prefix.IsValid() || added.prefix.IsSingleIP()
	for _, earlier := range h.cluster.reservationCommands {
		if earlier.prefix.Overlaps(added.prefix) {
			earlier.mayBeUndone, added.mayBeUndone = true, added.mayBeUndone || earlier.call.IsRunning()
		}
	}
	h.cluster.reservationCommands = append(h.cluster.reservationCommands, added)
	return func(result api.PlanChangeResult, err error) {
		if err == nil {
			added.confirmedPlan = h.Node.Replica.Plan()
		}
		call.sendDurableReply(result, err)
	}
}

// checkReservationCommands reports a successful command that plan undoes, although every other one had ended before it.
func (h *Host) checkReservationCommands(plan *block.Plan) {
	for _, tracked := range h.cluster.reservationCommands {
		if confirmed := tracked.confirmedPlan; confirmed != nil && !tracked.mayBeUndone && plan.Domain == confirmed.Domain && plan.Revision > confirmed.Revision {
			if next, _ := plan.Apply(tracked.change); next != plan {
				h.cluster.ReportViolation(Agreement, "revision %d of the plan on %s undoes the last command on %s", plan.Revision, h, tracked.prefix)
			}
		}
	}
}
