package feed

import (
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

// routeChanges is what the reconciler has yet to learn. Only the event loop uses it.
type routeChanges struct {
	offsets block.Set
	// movedHosts holds the hosts that have joined, gone, or changed their endpoint.
	movedHosts  []hostid.ID
	hasNewEpoch bool
	// isUnbounded means that any route may have changed.
	isUnbounded bool
	self        hostid.ID
}

func (c *routeChanges) recordChange(change replica.Change) {
	c.isUnbounded = c.isUnbounded || change.Genesis != nil || change.Plan != nil || change.Closures != nil ||
		change.Flags != 0 ||
		(change.Epoch != nil && change.Previous == nil)
	for _, record := range change.Changed {
		c.offsets.AddSpan(record.Span)
	}
	if change.Epoch == nil || c.isUnbounded {
		return
	}
	c.hasNewEpoch = true
	added, removed := change.Epoch.Members, change.Previous.Members
	if delta := change.Delta; delta != nil {
		added, removed = delta.Added, nil
		for _, index := range delta.Removed {
			removed = append(removed, change.Previous.Members[index])
		}
	}
	for _, member := range added {
		if previous := change.Previous.FindMember(member.ID); previous == nil || previous.Endpoint != member.Endpoint {
			c.movedHosts = append(c.movedHosts, member.ID)
		}
	}
	for _, previous := range removed {
		if change.Epoch.FindMember(previous.ID) == nil {
			c.movedHosts = append(c.movedHosts, previous.ID)
		}
	}
}

// addResolvedHosts adds to movedHosts the hosts that have one of changedEndpoints, and those whose routes an epoch may
// have changed.
func (c *routeChanges) addResolvedHosts(state *replica.Replica, changedEndpoints map[string]bool) {
	for _, newest := range state.AllEpochs() {
		// A closed domain's ranges are routed to their hosts' new identities, which any epoch can confirm.
		isRerouted := c.hasNewEpoch && state.IsClosed(newest.Domain)
		if !isRerouted && len(changedEndpoints) == 0 {
			continue
		}
		for _, member := range newest.Members {
			if isRerouted || changedEndpoints[member.Endpoint] {
				c.movedHosts = append(c.movedHosts, member.ID)
			}
		}
	}
}

// collectOffsets returns the changed offsets, and those of movedHosts.
func (c *routeChanges) collectOffsets(state *replica.Replica) *block.Set {
	for record := range state.Ring().IterateOwnedRanges(c.movedHosts...) {
		c.offsets.AddSpan(record.Span)
	}
	return &c.offsets
}
