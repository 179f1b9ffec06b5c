package simulator

import (
	"net/netip"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/command"
)

// RaiseVersion runs `ringlet cluster-version raise`.
func (h *Host) RaiseVersion() *Call[api.ClusterVersion] { return h.requestVersion(false) }

// ForceVersion is RaiseVersion with --force.
func (h *Host) ForceVersion() *Call[api.ClusterVersion] { return h.requestVersion(true) }

func (h *Host) requestVersion(isForced bool) *Call[api.ClusterVersion] {
	return startCall(h, "raise the cluster version", func(call *Call[api.ClusterVersion]) {
		h.Commands.ServeClusterVersion(api.ClusterVersionRequest{ShouldRaise: true, IsForced: isForced}, call.sendDurableReply)
	})
}

// ChangePlan runs `ringlet block add`, `reserve` and their like.
// It passes --skip-silent, so that the plan also changes during faults.
func (h *Host) ChangePlan(change block.Change) *Call[api.PlanChangeResult] {
	return startCall(h, "change the plan", func(call *Call[api.PlanChangeResult]) {
		h.Commands.ChangePlan(command.PlanRequest{Change: change, SkipsSilent: true}, h.trackReservationCommand(change, call))
	})
}

// AddBlock is ChangePlan for a block without exclusions. It panics if cidr is invalid.
func (h *Host) AddBlock(cidr string) *Call[api.PlanChangeResult] {
	added, err := block.New(netip.MustParsePrefix(cidr), netip.Addr{}, nil)
	if err != nil {
		panic(err)
	}
	return h.ChangePlan(block.Change{AddedBlock: &added})
}

// observePlan checks that the running hosts' plans form one sequence, apart from those of closed domains.
func (h *Host) observePlan(plan *block.Plan) {
	c := h.cluster
	c.history.ring.Grow(plan.Size())
	c.ledger = append(c.ledger, make(ledger, max(0, int(plan.Size())-len(c.ledger)))...)
	h.checkReservationCommands(plan)
	c.observePools(plan)
	for _, other := range c.FilterHosts((*Host).IsRunning) {
		earlier, later := other.Node.Replica.Plan(), plan
		if earlier.Revision > later.Revision {
			earlier, later = later, earlier
		}
		isReplaced := earlier.Domain != later.Domain && (h.Node.Replica.IsClosed(earlier.Domain) || other.Node.Replica.IsClosed(earlier.Domain))
		isSuccessor := later.Extends(earlier) && (earlier.Domain == 0 || earlier.Domain == later.Domain)
		if !isSuccessor && !isReplaced {
			c.ReportViolation(Agreement, "%s and %s have two address plans: %s decided by %s, and %s decided by %s",
				h, other, earlier.FormatPrefixes(), earlier.Domain, later.FormatPrefixes(), later.Domain)
		}
	}
}

// checkReservations reports a free address that the host's own plan reserves.
func (h *Host) checkReservations(space allocator.Space) {
	plan := h.Node.Replica.Plan()
	if len(plan.Reservations) == 0 {
		return
	}
	unavailable, static := plan.ListUnavailable()
	unavailable.Or(&static.Bitmap)
	if unavailable.Intersects(&space.Ready.Bitmap) || unavailable.Intersects(&space.Delayed.Bitmap) || unavailable.Intersects(&space.Pinned.Bitmap) {
		h.cluster.ReportViolation(Uniqueness, "%s may allocate an address that revision %d of the plan reserves", h, plan.Revision)
	}
}

// recordDonor notes the plan under which h has given offset to another host of its domain.
func (h *Host) recordDonor(offset block.Offset) {
	if !h.IsRunning() || h.Node.Replica.Plan().Revision == 0 || offset >= h.Node.Replica.Plan().Size() {
		return
	}
	if register := h.Node.Replica.Ring().Lookup(offset); register.Author == h.ID() && register.Kind() == ring.Grant {
		h.cluster.donations[offset] = donation{register, h.Node.Replica.Plan().Revision}
	}
}

// donation is a grant, and the revision of its author's plan.
type donation struct {
	register ring.Register
	revision uint32
}

// checkPlanOfRecipient reports an offset that reached h before the plan that its previous host had.
func (h *Host) checkPlanOfRecipient(offset block.Offset) {
	donated, state := h.cluster.donations[offset], h.Node.Replica
	if donated.revision > state.Plan().Revision && donated.register == state.Ring().Lookup(offset) {
		h.cluster.ReportViolation(Uniqueness, "%s adopted offset %d without revision %d of the plan, which its donor had", h, offset, donated.revision)
	}
}
