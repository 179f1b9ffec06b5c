package simulator

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/node"
)

// replaceStaleState is WipeDisk for a stale state. The containers of inheritance pass to the Successor.
func (h *Host) replaceStaleState(inheritance node.Inheritance) {
	if !h.IsAlive() {
		return
	}
	successor := h.WipeDisk()
	if len(inheritance.Allocations) == 0 {
		return
	}
	h.Counters.Increment("simulator.allocations_inherited")
	h.passed = inheritance.Allocations
	successor.inherited, successor.isExcluded, successor.requestCount = inheritance.Allocations, h.isExcluded, h.requestCount
	adopted, held := h.adopted.Copy(), h.held.Copy()
	for _, allocation := range inheritance.Allocations {
		offset, _ := h.Node.Replica.Plan().ToOffset(allocation.Address)
		h.passedOffsets.Add(offset)
		adopted.Remove(offset)
		held.Remove(offset)
		delete(h.containers, allocation.ID)
	}
	h.updateLedger(adopted, held)
}

// hasInheritedFrom reports whether the allocations of predecessor, whose disk is gone, have passed to h.
func (h *Host) hasInheritedFrom(predecessor *Host) bool {
	return predecessor != nil && len(predecessor.passed) > 0 && (predecessor.Successor == h || h.hasInheritedFrom(predecessor.Successor))
}

// hasAnsweredRound reports whether a decided round has had an answer of h. That must
// be a round of domain, or else one whose epoch every member has. A recovery of domain requires a release instead.
func (h *Host) hasAnsweredRound(domain hostid.Domain) bool {
	if h.Node == nil || h.IsDestroyed() || h.ID().IsZero() || h.Node.Replica.IsClosed(domain) {
		return false
	}
	return !slices.ContainsFunc(h.cluster.Hosts, func(other *Host) bool {
		isRequired := other == h || (h.ID().Domain != domain && other.IsAlive() && other.Node != nil && !other.ID().IsZero())
		return isRequired && !showsAnswer(other.Node.Replica.Epoch(h.ID().Domain), h.ID())
	})
}

func showsAnswer(newest *epoch.Epoch, id hostid.ID) bool {
	if newest == nil {
		return false
	}
	member := newest.FindMember(id)
	return member != nil && (member.State == epoch.Active || newest.GetInterval(member).LastAnswered > member.ID.Epoch)
}

// ListUnreportedContainers returns the IDs of the containers of h that still run under its Successor, until
// that host has answered a round that the owner's domain knows. Evidence against h is false while the cluster cannot know of them.
func (h *Host) ListUnreportedContainers() (ids []string) {
	if len(h.passed) == 0 || h.Successor.hasAnsweredRound(h.Node.Replica.Ring().Lookup(h.passedOffsets.Minimum()).Owner.Domain) {
		return nil
	}
	for _, allocation := range h.passed {
		if h.Successor.holdsOrHasPassedID(allocation.ID) {
			ids = append(ids, allocation.ID)
		}
	}
	return ids
}

func (h *Host) holdsOrHasPassedID(id string) bool {
	if len(h.passed) > 0 {
		return h.Successor.holdsOrHasPassedID(id)
	}
	if h.IsDestroyed() || h.Node == nil {
		return !h.IsDestroyed()
	}
	_, isHeld := h.Node.Allocator.LookupID(id)
	// An allocation in an added block is pending until the host has the address plan.
	return isHeld || h.Node.CheckAllocationsComplete() != nil
}
