package checker

import (
	"fmt"
	"net/netip"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
)

// holding is the time in which a container certainly used an address: from the
// reply to its allocation until its first release was attempted.
type holding struct {
	Interval
	address   netip.Addr
	host      *host
	container string
}

type containerState struct {
	// holdingIndex is valid while isHolding.
	holdingIndex int
	isHolding    bool
	// mayBeAllocated is false once the daemon certainly holds nothing for it.
	mayBeAllocated bool
}

// containerTracker replays the requests of one host.
type containerTracker struct {
	host       *host
	durability *Verdict
	states     map[string]containerState
	holdings   []holding
	// confirmationCount counts the times at which a holding was verified.
	confirmationCount int
}

// checkContainers reports lost and changed allocations to durability, and leaks
// to spaceReturn. It returns every holding.
func (r *run) checkContainers(durability, spaceReturn *Verdict) (holdings []holding) {
	confirmationCount := 0
	for _, h := range r.hosts {
		tracker := containerTracker{host: h, durability: durability, states: map[string]containerState{}}
		for index := range h.requests {
			tracker.applyRequest(&h.requests[index])
		}
		for _, listing := range h.listings {
			tracker.checkListing(listing)
		}
		tracker.checkLeaks(spaceReturn)
		holdings = append(holdings, tracker.holdings...)
		confirmationCount += tracker.confirmationCount
	}
	durability.Summary = fmt.Sprintf("%d lost or changed in %d checks of a held address (repeats, restarts, final state)",
		durability.ViolationCount, confirmationCount)
	return holdings
}

func (t *containerTracker) applyRequest(r *request) {
	state := t.states[r.container]
	if r.isRelease {
		t.endHolding(&state, r.From)
		state.mayBeAllocated = state.mayBeAllocated && r.Outcome != localapi.OK
	} else {
		t.applyAllocation(&state, r)
	}
	t.states[r.container] = state
}

func (t *containerTracker) endHolding(state *containerState, at history.Microseconds) {
	if state.isHolding {
		held := &t.holdings[state.holdingIndex]
		held.Until, state.isHolding = min(held.Until, at), false
	}
}

func (t *containerTracker) applyAllocation(state *containerState, r *request) {
	r.isRepeat, r.mayRepeat = state.isHolding, state.mayBeAllocated
	isGranted := r.Outcome == localapi.OK
	state.mayBeAllocated = state.mayBeAllocated || isGranted || r.Outcome.IsIndeterminate()
	if state.isHolding && (isGranted || r.Outcome == localapi.NoSpace) {
		held := t.holdings[state.holdingIndex]
		t.confirmHolding(held, r.Address, r.Until, "a repeated allocation")
		if isGranted && r.Address != held.address {
			t.endHolding(state, r.From)
		}
	}
	if isGranted && !state.isHolding {
		state.isHolding, state.holdingIndex = true, len(t.holdings)
		t.holdings = append(t.holdings, holding{Interval{r.Until, t.host.getEndTime()}, r.Address, t.host, r.container})
	}
}

// confirmHolding compares held with the address that source showed at time at.
// A host that lost both its disk and its runtime directory cannot remember its
// allocations; uniqueness still applies to them.
func (t *containerTracker) confirmHolding(held holding, shown netip.Addr, at history.Microseconds, source string) {
	if t.host.stateLosses.overlapsInterval(Interval{held.From, at}) {
		return
	}
	t.confirmationCount++
	switch {
	case !shown.IsValid():
		t.durability.addViolation("lost: container %q on %q got %s at %v, but %s at %v shows no address",
			held.container, t.host.Name, held.address, held.From, source, at)
	case shown != held.address:
		t.durability.addViolation("changed: container %q on %q got %s at %v, but %s at %v shows %s",
			held.container, t.host.Name, held.address, held.From, source, at, shown)
	}
}

func (t *containerTracker) checkListing(listing history.Record) {
	addresses := make(map[string]netip.Addr, len(listing.Allocations))
	for _, allocation := range listing.Allocations {
		addresses[allocation.ID] = allocation.Address
	}
	for _, held := range t.holdings {
		if held.From < listing.At && listing.CompletedAt() < held.Until {
			t.confirmHolding(held, addresses[held.container], listing.CompletedAt(), "the listing")
		}
	}
}

func (t *containerTracker) checkLeaks(verdict *Verdict) {
	listing, exists := t.host.findFinalListing()
	if !exists {
		return
	}
	for _, allocation := range listing.Allocations {
		state, wasRequested := t.states[allocation.ID]
		// A driver that loses power may have sent a filler request without recording it.
		mayBeUnrecorded := !wasRequested && len(t.host.shard.outages) > 0
		if !state.mayBeAllocated && !mayBeUnrecorded {
			verdict.addViolation("leak: %q still holds %s for container %q, which was released or never given an address",
				t.host.Name, allocation.Address, allocation.ID)
		}
	}
}
