package command

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/audit"
	"ringlet/internal/protocol/planning"
	"ringlet/internal/protocol/view"
)

const (
	// shareTimeout limits the wait of AddPool for the sites' shares.
	shareTimeout      = 10 * time.Second
	sharePollInterval = 100 * time.Millisecond
	// shareQuietTime is how long no address must have changed its site for the shares to count as complete.
	shareQuietTime = 2 * time.Second
)

// poolCommand is one call of AddPool or RemovePool. Each makes two changes of a range. The first keeps every request
// from its addresses, and the second follows once all their owners have confirmed that. No option skips an owner,
// because one that is cut off still allocates under its old plan. model/plan/pools.pml checks these rules.
type poolCommand struct {
	*Runner
	api.Cancellation
	name string
	// planRevision, if not nil, is the only revision to which the first change applies.
	planRevision *uint32
	result       api.PoolChangeResult
	// dropped holds the ranges that the command has returned to the default pool.
	dropped []netip.Prefix
	done    func(api.PoolChangeResult, error)
}

// AddPool adds a CIDR to a pool, which it creates if necessary. The containers that already have an address of
// that CIDR keep it, and the result names them. If an owner does not answer, it fails and leaves the range pending.
func (r *Runner) AddPool(request api.PoolAddition, done func(api.PoolChangeResult, error)) {
	c := &poolCommand{Runner: r, Cancellation: request.Cancellation, name: request.Name, planRevision: request.PlanRevision, done: done}
	if err := cmp.Or(r.Auditor.CheckReady(), r.checkPoolSite(request)); err != nil {
		c.finishCommand(err)
		return
	}
	change := block.PoolChange{Step: block.StepAdd, Prefix: request.CIDR, Site: request.Site}
	change.Masquerades = request.Masquerades
	c.beginTransition(change, func() {
		_, added := r.node.Replica.Plan().FindPoolRange(request.CIDR)
		c.activateRange(added)
	})
}

// checkPoolSite keeps a misspelled site from creating a pool that no host can use.
func (r *Runner) checkPoolSite(request api.PoolAddition) error {
	isNamed := func(newest *epoch.Epoch) bool { return newest.Site == request.Site }
	if request.Site == "" || slices.ContainsFunc(r.node.Replica.Epochs(), isNamed) {
		return nil
	}
	return api.NewError(api.InvalidRequest, "%s", advice.CauseUnknownSite.Explainf("the cluster has no site %.100q", request.Site))
}

// beginTransition waits for a revision of its own, which invalidates the proposal of any interrupted command.
func (c *poolCommand) beginTransition(change block.PoolChange, next func()) {
	change.Stamp, change.RecordsReversal = c.environment.Random.Uint64(), c.node.Replica.Supports(replica.FeatureReversedRanges)
	c.requestStep(change, true, func() {
		c.planRevision = nil
		next()
	})
}

// checkProposal precedes each proposal. Voters accept that only for the revision of the local plan.
func (c *poolCommand) checkProposal() error {
	if current := c.node.Replica.Plan().Revision; c.planRevision != nil && *c.planRevision != current {
		return c.refuseCommand(advice.CausePlanChanged, "nothing was changed, because plan_revision is %d, and the address plan has revision %d", *c.planRevision, current)
	}
	return c.CheckCanceled()
}

// requestStep calls next in an event in which the local plan has change, or else ends the command.
func (c *poolCommand) requestStep(change block.PoolChange, needsRevision bool, next func()) {
	change.Name = c.name
	options := planning.Options{NeedsRevision: needsRevision, CheckCanceled: c.checkProposal}
	c.node.Planner.RequestChange(block.Change{Pool: &change}, options, func(err error) {
		if err != nil {
			c.finishCommand(err)
		} else {
			next()
		}
	})
}

// confirmRange calls next once the owners of listed and the voters have the local plan, or else ends the command.
// It adds the allocations that were requested from heldPool to the result.
func (c *poolCommand) confirmRange(listed block.PoolRange, heldPool string, next func()) {
	span, _ := c.node.Replica.Plan().ToSpan(listed.Prefix)
	c.Auditor.ConfirmPool(span, heldPool, func(confirmation *audit.Confirmation) {
		if silent := &confirmation.UnconfirmedOffsets; listed.State == block.RangeActive && !silent.IsEmpty() {
			state := c.node.Replica
			c.finishCommand(c.refuseCommand(advice.CausePlanUnconfirmed,
				"cidr %s of pool %q is active, but the containers of %d addresses are unknown, because owners such as %s have not answered; "+
					"repeat the command once they are reachable or reclaimed",
				listed.Prefix, c.name, silent.Count(), view.DescribeHost(state, state.Ring().Lookup(silent.Minimum()).Owner)))
			return
		}
		if err := c.checkConfirmation(confirmation); err != nil {
			c.finishCommand(fmt.Errorf("cidr %s of pool %q is %s: %w", listed.Prefix, c.name, listed.State, err))
			return
		}
		c.result.HeldCount += confirmation.HeldCount
		c.result.Holders = append(c.result.Holders, confirmation.Holders...)
		next()
	})
}

func (c *poolCommand) activateRange(added block.PoolRange) {
	activation := block.PoolChange{Step: block.StepActivate, Prefix: added.Prefix, Stamp: added.Stamp}
	c.confirmRange(added, block.DefaultPool, func() {
		c.requestStep(activation, false, func() {
			span, _ := c.node.Replica.Plan().ToSpan(added.Prefix)
			if added.State == block.RangeActive {
				c.finishCommand(nil)
			} else {
				c.confirmLastStep(func() { c.awaitShares(span) })
			}
		})
	})
}

// confirmLastStep calls next once the loss of a site cannot undo the local plan, or else ends the command.
func (c *poolCommand) confirmLastStep(next func()) {
	c.Auditor.ConfirmPlan(block.Span{}, func(confirmation *audit.Confirmation) {
		if err := c.checkConfirmation(confirmation); err != nil {
			c.finishCommand(err)
		} else {
			next()
		}
	})
}

// awaitShares ends the command once span has stopped moving between sites, so that a split that follows
// the command finds each site with its share. The shares are only policy, so a timeout is no failure.
func (c *poolCommand) awaitShares(span block.Span) {
	startedAt := c.environment.Now()
	previous, changedAt := c.countOwnedByDomain(span), startedAt
	var pollShares func()
	pollShares = func() {
		now := c.environment.Now()
		if current := c.countOwnedByDomain(span); !slices.Equal(current, previous) {
			previous, changedAt = current, now
		}
		if now-changedAt >= shareQuietTime || now-startedAt >= shareTimeout {
			c.finishCommand(nil)
		} else {
			c.environment.AfterFunc(sharePollInterval, pollShares)
		}
	}
	pollShares()
}

// countOwnedByDomain returns how many addresses of span each domain owns, in the order of the epochs.
func (c *poolCommand) countOwnedByDomain(span block.Span) []int {
	epochs := c.node.Replica.Epochs()
	counts := make([]int, len(epochs))
	for record := range c.node.Replica.Ring().Ranges(span.Intersect(c.node.Replica.Ring().Span())) {
		isOwner := func(newest *epoch.Epoch) bool { return newest.Domain == record.Owner.Domain }
		if index := slices.IndexFunc(epochs, isOwner); index >= 0 {
			counts[index] += record.Intersect(span).Count()
		}
	}
	return counts
}

// RemovePool stops all allocations from a pool, and returns its ranges to the default pool once none has an
// allocation of the pool. Until then, or while an owner does not answer, it fails and leaves them draining.
func (r *Runner) RemovePool(request api.PoolRemoval, done func(api.PoolChangeResult, error)) {
	c := &poolCommand{Runner: r, Cancellation: request.Cancellation, name: request.Name, done: done}
	if err := block.ValidatePoolName(c.name); err != nil {
		c.finishCommand(api.NewError(api.InvalidRequest, "%v", err))
		return
	}
	if err := r.Auditor.CheckReady(); err != nil {
		c.finishCommand(err)
		return
	}
	c.beginTransition(block.PoolChange{Step: block.StepDrain}, func() {
		var ranges []block.PoolRange
		if pool := r.node.Replica.Plan().FindPool(c.name); pool != nil {
			ranges = pool.Ranges
		}
		c.result.WasAbsent = len(ranges) == 0
		c.confirmUnused(ranges, func() { c.dropRanges(ranges) })
	})
}

// confirmUnused calls next only if all of ranges are confirmed and unused. A firewall admits the whole pool while it has a container.
func (c *poolCommand) confirmUnused(ranges []block.PoolRange, next func()) {
	if len(ranges) > 0 {
		c.confirmRange(ranges[0], c.name, func() { c.confirmUnused(ranges[1:], next) })
	} else if err := c.checkHolders(); err != nil {
		c.finishCommand(err)
	} else {
		next()
	}
}

func (c *poolCommand) dropRanges(ranges []block.PoolRange) {
	if len(ranges) == 0 {
		c.confirmLastStep(func() { c.finishCommand(nil) })
		return
	}
	c.requestStep(block.PoolChange{Step: block.StepDrop, Prefix: ranges[0].Prefix, Stamp: ranges[0].Stamp}, false, func() {
		c.dropped = append(c.dropped, ranges[0].Prefix)
		c.dropRanges(ranges[1:])
	})
}

func (c *poolCommand) checkHolders() error {
	if c.result.HeldCount == 0 {
		return nil
	}
	var holders []string
	for _, holder := range c.result.Holders {
		container := cmp.Or(holder.Name, holder.AllocationID)
		holders = append(holders, fmt.Sprintf("%s (%q on host %q)", holder.Address, container, holder.Host.Name))
	}
	return advice.CausePoolInUse.Errorf("pool %q is draining: it gives no more addresses, but these are still allocated: %s",
		c.name, formatList("%s", holders))
}

func (c *poolCommand) finishCommand(err error) {
	if err != nil && len(c.dropped) > 0 {
		err = fmt.Errorf("any request may already get the addresses of %s, but: %w", formatList("%s", c.dropped), err)
	}
	c.result.Pools = view.DescribePools(c.node.Replica.Plan())
	c.result.Holders = append([]api.ReservedHolder{}, c.result.Holders...)
	c.done(c.result, err)
}
