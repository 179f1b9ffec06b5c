package command

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/overlap"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/audit"
	"ringlet/internal/protocol/planning"
	"ringlet/internal/protocol/view"
)

// errGuardOutdated makes a change start again.
var errGuardOutdated = errors.New("the reservations have changed since the guard read them")

// PlanRequest is the parameter of ChangePlan.
type PlanRequest struct {
	Change block.Change
	// AllowsRouted accepts addresses to which a host has a route.
	AllowsRouted bool
	// SkipsSilent accepts addresses although a host that does not answer may use them.
	SkipsSilent bool
	api.Cancellation
}

func (r PlanRequest) getToleratedOverlap() overlap.Kind {
	switch addsPrefix := r.Change.AddedBlock != nil || r.Change.IPv6Prefix.IsValid(); {
	case !addsPrefix:
		// The routes and the addresses inside a block may be the cluster's own.
		return overlap.InterfaceAddress
	case r.AllowsRouted:
		return overlap.Route
	default:
		return 0
	}
}

// planChange is one call of ChangePlan.
type planChange struct {
	*Runner
	PlanRequest
	result    api.PlanChangeResult
	isStarted bool
	// wasRequested means that the planner has completed the change.
	wasRequested bool
	done         func(api.PlanChangeResult, error)
}

// ChangePlan changes the address plan. It makes no address usable while a host does not answer, unless
// request.SkipsSilent. It succeeds only if the change would survive the loss of any site: a majority of the
// voters of every domain has it, in two sites if two have members, and for a reservation so have the owners
// of its addresses.
func (r *Runner) ChangePlan(request PlanRequest, done func(api.PlanChangeResult, error)) {
	request.Change.IsUnrouted = request.Change.AddedBlock != nil && !request.AllowsRouted
	r.planChanges = append(r.planChanges, &planChange{Runner: r, PlanRequest: request, done: done})
	r.startUnblockedChanges()
}

// startUnblockedChanges runs the changes of one reservation in the order of their
// arrival, so that an earlier one cannot undo a later one that has succeeded.
func (r *Runner) startUnblockedChanges() {
	for index, change := range r.planChanges {
		if !change.isStarted && !slices.ContainsFunc(r.planChanges[:index], func(earlier *planChange) bool {
			return earlier.getReservedPrefix().Overlaps(change.getReservedPrefix())
		}) {
			change.isStarted = true
			r.environment.Post(change.startChange)
		}
	}
}

// getReservedPrefix is not valid for a change of the blocks.
func (r PlanRequest) getReservedPrefix() netip.Prefix {
	if r.Change.Reserved != nil {
		return r.Change.Reserved.Prefix
	}
	return r.Change.Unreserved
}

// getPlannerOptions asks for a revision if the change has an opposite, which an interrupted command may have left undecided.
func (r PlanRequest) getPlannerOptions() planning.Options {
	return planning.Options{NeedsRevision: r.getReservedPrefix().IsValid(), CheckCanceled: r.CheckCanceled}
}

func (c *planChange) startChange() {
	plan := c.node.Replica.Plan()
	c.Change.IsNested = plan.IsNestedOrEnded(c.Change.Unreserved)
	c.Change.RecordsEnd = c.Change.IsNested && c.node.Replica.Supports(replica.FeatureEndedReservations)
	next, err := c.node.Planner.ApplyChange(c.Change)
	if err == nil {
		err = cmp.Or(c.checkInnerReservations(next), c.Auditor.CheckReady())
	}
	switch isRestriction := c.Change.Reserved != nil && (!c.Change.Reserved.IsStatic || c.Change.Reserved.IsShared); {
	case err != nil:
		c.finishChange(err)
	case next == plan:
		// The local plan may be outdated. The request is empty, because no guard has checked the change.
		c.node.Planner.RequestChange(block.Change{}, c.getPlannerOptions(), c.confirmChange)
	case isRestriction:
		c.requestChange(c.getPlannerOptions())
	default:
		c.Auditor.InspectFleet(c.Change, func(survey *audit.Survey, inspections []audit.Inspection) { c.checkHosts(plan, survey, inspections) })
	}
}

// checkInnerReservations refuses to unreserve a prefix inside which next, the plan after the change, keeps the reservation of a shared address.
func (c *planChange) checkInnerReservations(next *block.Plan) error {
	var inner []netip.Prefix
	for _, reservation := range next.Reservations {
		if reservation.IsShared && c.Change.Unreserved.Overlaps(reservation.Prefix) {
			inner = append(inner, reservation.Prefix)
		}
	}
	if len(inner) == 0 {
		return nil
	}
	return api.NewRefusal(api.InvalidRequest, advice.CauseInvalidPlanChange, "cidr %s contains these reservations of addresses that hosts share: %s; end each of them first",
		c.Change.Unreserved, formatList("%s", inner))
}

// checkHosts needs the deciding domain's voters in survey. Otherwise a host that is cut off
// would check nobody, and its request would take effect on healing.
func (c *planChange) checkHosts(plan *block.Plan, survey *audit.Survey, inspections []audit.Inspection) {
	if deciding := c.node.Replica.FindDecidingEpoch(); deciding != nil && !deciding.Voters.IsMajority(survey.CollectNodes()) {
		c.finishChange(c.refuseCommand(advice.CauseNoQuorum, "nothing was changed, because site %q decides the address plan, "+
			"and no majority of its %d voters has answered this host; retry once they are reachable", deciding.Site, len(deciding.Voters)))
		return
	}
	sharedOffsets := c.Auditor.CollectUnreservedSharedOffsets(plan, c.Change)
	isAffected := func(address netip.Addr) bool {
		offset, wasUsable := plan.ToUsableOffset(address)
		return !wasUsable || sharedOffsets.Contains(offset)
	}
	err := c.checkInterfaces(inspections, isAffected)
	if err == nil {
		err = c.checkOverlaps(inspections, c.getToleratedOverlap())
	}
	if err == nil && !c.SkipsSilent {
		err = c.checkSilentHosts(plan, survey.ListUnreached())
	}
	if err != nil {
		c.finishChange(err)
		return
	}
	for _, inspection := range inspections {
		if inspection.LacksIPv6 && c.Change.IPv6Prefix.IsValid() {
			c.result.WithoutIPv6 = append(c.result.WithoutIPv6, inspection.Host)
		}
	}
	c.result.Unchecked = listUnchecked(survey, inspections)
	// Each proposal names the revision on which it builds, so none takes effect on reservations that the guard has not judged.
	options := c.getPlannerOptions()
	options.CheckCanceled = func() error {
		if !slices.Equal(c.listAffectedReservations(plan), c.listAffectedReservations(c.node.Replica.Plan())) {
			return errGuardOutdated
		}
		return c.CheckCanceled()
	}
	c.requestChange(options)
}

// listAffectedReservations returns the reservations of plan that decide which addresses the change makes usable.
func (r PlanRequest) listAffectedReservations(plan *block.Plan) []block.Reservation {
	return slices.DeleteFunc(slices.Clone(plan.ListReservations()), func(reservation block.Reservation) bool {
		return !reservation.Prefix.Overlaps(r.getReservedPrefix())
	})
}

// checkSilentHosts refuses a change that makes addresses usable, because any of silent may have one of them.
func (c *planChange) checkSilentHosts(plan *block.Plan, silent []api.Host) error {
	next, _ := plan.Apply(c.Change) // startChange has validated the change.
	freesShared := !c.Auditor.CollectUnreservedSharedOffsets(plan, c.Change).IsEmpty()
	if !freesShared && overlap.ComputeAddition(plan, next).IsEmpty() {
		return nil
	}
	if err := c.checkRecoveryFinished(); len(silent) == 0 || err != nil {
		return err
	}
	return c.refuseCommand(advice.CauseHostsSilent, "nothing was changed, because these hosts do not answer, and may use one of the addresses: %s", formatList("%q", silent))
}

func (c *planChange) requestChange(options planning.Options) {
	c.node.Planner.RequestChange(c.Change, options, func(err error) {
		switch c.wasRequested = err == nil; {
		case errors.Is(err, errGuardOutdated):
			c.startChange()
		case err != nil:
			c.finishChange(err)
		default:
			c.confirmChange(nil)
		}
	})
}

// confirmChange also fetches any newer plan. revisionErr says why a command that changes nothing has no revision of its own.
func (c *planChange) confirmChange(revisionErr error) {
	var reserved block.Span
	if c.Change.Reserved != nil {
		reserved, _ = c.node.Replica.Plan().ToSpan(c.Change.Reserved.Prefix)
	}
	c.Auditor.ConfirmPlan(reserved, func(confirmation *audit.Confirmation) {
		plan := c.node.Replica.Plan()
		switch next, err := plan.Apply(c.Change); {
		case err == nil && next == plan:
			c.result.HeldCount, c.result.Holders = confirmation.HeldCount, append([]api.ReservedHolder{}, confirmation.Holders...)
			c.finishChange(cmp.Or(c.checkInnerReservations(plan), c.checkConfirmation(confirmation), revisionErr))
		case c.wasRequested:
			c.finishChange(errors.New("another command has undone the change; repeat this one to restore it"))
		default:
			c.startChange()
		}
	})
}

func (r *Runner) checkConfirmation(confirmation *audit.Confirmation) error {
	state := r.node.Replica
	var missing string
	switch {
	case !confirmation.UnconfirmedOffsets.IsEmpty():
		first := confirmation.UnconfirmedOffsets.Minimum()
		missing = fmt.Sprintf("the owners of %d addresses have not confirmed it and may still allocate them, such as %s with %s",
			confirmation.UnconfirmedOffsets.Count(), view.DescribeHost(state, state.Ring().Lookup(first).Owner), state.Plan().ToAddress(first))
	case len(confirmation.UnconfirmedSites) > 0:
		missing = "it may not last, because no host or no majority of the voters of these sites has confirmed it: " + formatList("%q", confirmation.UnconfirmedSites)
	case state.Plan().Domain != 0 && r.node.Replica.FindDecidingEpoch() == nil:
		return r.refuseCommand(advice.CauseRecoveryUnfinished, "this host's address plan has the change, but it may not last, because the site that decided it is closed; "+
			"repeat the command once that site is recovered")
	default:
		return nil
	}
	return r.refuseCommand(advice.CausePlanUnconfirmed, "this host's address plan has the change, but %s; repeat the command once they are reachable or reclaimed", missing)
}

func (c *planChange) finishChange(err error) {
	c.result.Plan = view.DescribePlan(c.node.Replica)
	c.planChanges = slices.DeleteFunc(c.planChanges, func(other *planChange) bool { return other == c })
	c.startUnblockedChanges()
	c.done(c.result, err)
}
