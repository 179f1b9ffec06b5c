package simulator

import (
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// ExplainReplicaDifference returns "" if all running hosts have the same ring and
// the same epochs. Otherwise it names a difference.
func (c *Cluster) ExplainReplicaDifference() string {
	var first *Host
	for _, host := range c.Hosts {
		switch {
		case !host.IsRunning():
		case first == nil:
			first = host
		case host.Node.Replica.Ring().Digest() != first.Node.Replica.Ring().Digest():
			return "the rings of " + first.String() + " and " + host.String() + " differ"
		case host.Node.Replica.Plan().Revision != first.Node.Replica.Plan().Revision:
			return "the address plans of " + first.String() + " and " + host.String() + " differ"
		case host.Node.Replica.Closures().Count() != first.Node.Replica.Closures().Count():
			return "the closures of " + first.String() + " and " + host.String() + " differ"
		case !slices.EqualFunc(first.Node.Replica.AllEpochs(), host.Node.Replica.AllEpochs(), isSameEpoch):
			return "the epochs of " + first.String() + " and " + host.String() + " differ"
		}
	}
	return ""
}

// ExplainDivergence is ExplainReplicaDifference that also requires all running
// hosts to serve and every address to have an owner.
func (c *Cluster) ExplainDivergence() string {
	for _, host := range c.Hosts {
		switch {
		case !host.IsRunning():
		case !host.IsServing():
			return host.String() + " is " + string(host.Node.State())
		case host.Node.Replica.Ring().CountOwned(hostid.ID{}) > 0:
			return "the ring of " + host.String() + " has addresses without an owner"
		}
	}
	return c.ExplainReplicaDifference()
}

func isSameEpoch(left, right *epoch.Epoch) bool {
	return left.Domain == right.Domain && left.Number == right.Number
}

// RequireWithin runs until explainFailure returns "", and returns the time that
// took. It reports a violation after timeout.
func (c *Cluster) RequireWithin(timeout time.Duration, explainFailure func() string) time.Duration {
	startedAt := c.Now()
	if !c.PollUntil(timeout, func() bool { return explainFailure() == "" }) {
		c.ReportViolation(Liveness, "after %v, %s", timeout, explainFailure())
	}
	return c.Now() - startedAt
}

// RequireConvergence is RequireWithin for ExplainDivergence.
func (c *Cluster) RequireConvergence(timeout time.Duration) time.Duration {
	return c.RequireWithin(timeout, c.ExplainDivergence)
}

// ExplainStrandedSpace returns "" if the running hosts have converged, are
// exactly the members, are all active, and have adopted the whole block.
func (c *Cluster) ExplainStrandedSpace() string {
	if divergence := c.ExplainDivergence(); divergence != "" {
		return divergence
	}
	hosts := c.FilterHosts((*Host).IsRunning)
	local := hosts[0].Node.Replica
	if local.HasUnreleasedClosure() || local.CountLocked() > 0 || local.IsClosed(local.Plan().Domain) {
		return "a recovery has not finished"
	}
	for _, newest := range local.Epochs() {
		for _, member := range newest.Members {
			if !c.isRunningAs(member.ID) {
				return fmt.Sprintf("%s is not retired in epoch %d", c.formatValue(member), newest.Number)
			}
		}
	}
	for _, owner := range local.Ring().ListOwners() {
		if !c.isRunningAs(owner) {
			return fmt.Sprintf("%s still owns %d addresses", c.formatValue(owner), local.Ring().CountOwned(owner))
		}
	}
	for _, host := range hosts {
		id := host.ID()
		if id.IsZero() || !local.Epoch(id.Domain).HasState(id, epoch.Active) {
			return fmt.Sprintf("%s is not active", host)
		}
		if ownedCount, adoptedCount := local.Ring().CountOwned(id), host.Node.Allocator.Counts().Owned; ownedCount != adoptedCount {
			return fmt.Sprintf("%s owns %d addresses but has adopted %d", host, ownedCount, adoptedCount)
		}
	}
	return ""
}

func (c *Cluster) isRunningAs(id hostid.ID) bool {
	host := c.byNode[id.Node]
	return host != nil && host.IsRunning() && host.ID() == id
}

// WaitForQuiescence reports whether a minute without frames and dials begins
// within timeout. A host that is alone may dial: it must keep looking for its seeds.
// So may every host, but only to probe a seed that does not answer.
func (c *Cluster) WaitForQuiescence(timeout time.Duration) bool {
	const silenceDuration = time.Minute
	isAlone := len(c.FilterHosts((*Host).IsRunning)) == 1
	for deadline := c.Now() + timeout; c.Now() <= deadline; {
		before, probeCount := c.Network.Sent, c.countSeedProbes()
		hasSent := func() bool {
			dialCount := c.Network.Sent.Dials - before.Dials
			hasDialedPeer := !isAlone && dialCount > 0 && dialCount > c.countSeedProbes()-probeCount
			return c.Network.Sent.Frames != before.Frames || hasDialedPeer
		}
		if !c.RunUntil(silenceDuration, hasSent) {
			return true
		}
	}
	return false
}

func (c *Cluster) countSeedProbes() (count uint64) {
	for _, host := range c.Hosts {
		count += host.Counters["overlay.seed_probes"]
	}
	return count
}

// CountUnusedAddresses returns the number of usable addresses outside the pools that no container has.
func (c *Cluster) CountUnusedAddresses() int { return c.countUnused(block.DefaultPool) }

func (c *Cluster) countUnused(pool string) int {
	plan := c.FilterHosts((*Host).IsRunning)[0].Node.Replica.Plan()
	unavailable, static := plan.ListUnavailable()
	unavailable.Or(&static.Bitmap)
	for _, host := range c.Hosts {
		for _, offset := range host.containers {
			unavailable.Add(offset)
		}
	}
	return plan.CollectPoolOffsets(pool).CopyDifference(unavailable).Count()
}

// RequireFullAllocation allocates every unused address on host, and reports a
// violation if any request is refused.
func (c *Cluster) RequireFullAllocation(host *Host) { c.RequireFullPool(host, block.DefaultPool) }

// RequireFullPool is RequireFullAllocation for the addresses of pool.
func (c *Cluster) RequireFullPool(host *Host, pool string) {
	expectedCount := c.countUnused(pool)
	if actualCount := host.AllocateManyFrom(pool, expectedCount); actualCount != expectedCount {
		c.ReportViolation(Liveness, "%s could allocate only %d of %d unused addresses in pool %q",
			host, actualCount, expectedCount, block.FormatPoolName(pool))
	}
}
