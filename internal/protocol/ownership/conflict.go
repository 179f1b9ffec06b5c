package ownership

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// RemoteHolderLifetime is how long a RecordRemoteHolder call stays in effect.
const RemoteHolderLifetime = 30 * time.Second

// Conflict is an alarm about addresses that another host may also be using.
type Conflict struct {
	Span block.Span
	// Containers lists the IDs of the local allocations in Span.
	Containers []string
	// Message names the cause, the containers and the next step.
	Message string
}

// quarantine stops allocation from the addresses of Span while the ring has them
// at Version, because a different record of that version names OtherOwner.
type quarantine struct {
	Span       block.Span   `cbor:"1,keyasint"`
	Version    ring.Version `cbor:"2,keyasint"`
	OtherOwner hostid.ID    `cbor:"3,keyasint"`
	// WasAdopted means that the host adopted its own record before it saw the other.
	WasAdopted bool `cbor:"4,keyasint,omitempty"`
}

// remoteHolder is a container on another host with the address of a local one.
type remoteHolder struct {
	hostName, containerID string
	expiresAt             time.Duration
}

// disconnection is a local container whose interface this host has set down, because it was a duplicate.
type disconnection struct {
	allocation allocator.Allocation
	// otherHolder describes the container on otherHostName that has kept the address.
	otherHostName, otherHolder string
}

// recordConflicts quarantines the equal-version conflicts that name this host.
func (o *Ownership) recordConflicts(conflicts []ring.Conflict) {
	for _, conflict := range conflicts {
		o.environment.Counters.Increment("ownership.version_conflicts_seen")
		added := quarantine{Span: conflict.Span, Version: conflict.Winner.Version}
		switch {
		case o.isOwnIdentity(conflict.Winner.Owner):
			added.OtherOwner = conflict.Loser.Owner
		case o.isOwnIdentity(conflict.Loser.Owner):
			added.OtherOwner = conflict.Winner.Owner
		default:
			continue
		}
		added.WasAdopted = o.wasAdopted(added)
		if slices.Contains(o.quarantines, added) {
			continue
		}
		o.environment.Counters.Increment("ownership.ranges_quarantined")
		o.environment.Logger.Error("two different ring records have the same version; the addresses are quarantined",
			"addresses", o.state.Plan().FormatSpan(added.Span), "other_owner", added.OtherOwner)
		o.environment.Log.AppendDurable(entryQuarantine, codec.Encode(added))
		o.quarantines = append(o.quarantines, added)
	}
}

// wasAdopted reports whether addresses of added are adopted, or were until an earlier quarantine.
func (o *Ownership) wasAdopted(added quarantine) bool {
	return o.local.CountOwned(added.Span) > 0 || slices.ContainsFunc(o.quarantines, func(earlier quarantine) bool {
		return earlier.WasAdopted && earlier.Version == added.Version && !earlier.Span.Intersect(added.Span).IsEmpty()
	})
}

// endQuarantines removes the quarantines for which shouldEnd is true, and resumes the
// adoptions that they interrupted. mayAdopt does not apply again: it would pool the
// addresses of running containers if the donor has since become ineligible.
func (o *Ownership) endQuarantines(shouldEnd func(quarantine) bool) {
	previous := slices.Clone(o.quarantines)
	o.quarantines = slices.DeleteFunc(o.quarantines, shouldEnd)
	for _, ended := range previous {
		if !ended.WasAdopted || !shouldEnd(ended) || !o.mayWrite() {
			continue
		}
		for record := range o.state.Ring().Ranges(ended.Span) {
			if record.Owner == o.self && record.Version == ended.Version {
				for span := range o.selectUsable(record).Spans() {
					o.adoptSpan(span, record.IsPinned)
				}
			}
		}
	}
}

func (o *Ownership) removeQuarantined(candidates *block.Set, version ring.Version) {
	for _, current := range o.quarantines {
		if current.Version == version {
			candidates.RemoveSpan(current.Span)
		}
	}
}

// hasEnded reports whether the other owner is retired, which implies that its
// containers are gone, or later records have superseded the whole conflict.
func (o *Ownership) hasEnded(current quarantine) bool {
	if newest := o.state.Epoch(current.OtherOwner.Domain); newest != nil && !current.OtherOwner.IsPool() && newest.IsRetired(current.OtherOwner) {
		return true
	}
	for record := range o.state.Ring().Ranges(current.Span) {
		if record.Version == current.Version {
			return false
		}
	}
	return true
}

// ClearQuarantine is the operator's declaration that no other host uses the
// quarantined addresses. It returns the number of alarms that it has ended.
func (o *Ownership) ClearQuarantine() int {
	o.endQuarantines(o.hasEnded)
	clearedCount := len(o.quarantines)
	// The adoptions precede the entry, so that a crash in between keeps the quarantines.
	o.endQuarantines(func(quarantine) bool { return true })
	o.environment.Log.AppendDurable(entryClearQuarantine, nil)
	o.reconcileAll()
	return clearedCount
}

// RecordRemoteHolder reports that containerID on the host hostName holds the
// address at offset. It raises an alarm if a local container holds it too.
func (o *Ownership) RecordRemoteHolder(offset block.Offset, hostName, containerID string) {
	allocation, isHeld := o.local.LookupOffset(offset)
	if !isHeld {
		return
	}
	if o.remoteHolders[offset].containerID != containerID {
		o.environment.Counters.Increment("ownership.duplicates_detected")
		o.environment.Logger.Error("two containers hold one address", "address", o.state.Plan().ToAddress(offset),
			"container", allocation.ID, "other_host", hostName, "other_container", containerID)
	}
	o.remoteHolders[offset] = remoteHolder{hostName, containerID, o.environment.Now() + RemoteHolderLifetime}
}

// RecordDisconnection raises an alarm until allocation is released: its container has lost its
// interface, because otherHolder on the host otherHostName has the same address.
func (o *Ownership) RecordDisconnection(allocation allocator.Allocation, otherHostName, otherHolder string) {
	if o.disconnections[allocation.Offset].allocation.FirstRevision != allocation.FirstRevision {
		o.environment.Counters.Increment("ownership.duplicates_disconnected")
		o.environment.Logger.Error("disconnected a container whose address another host's container has too",
			"address", o.state.Plan().ToAddress(allocation.Offset), "container", allocation.ID, "name", allocation.Name,
			"other_host", otherHostName, "other_container", otherHolder)
	}
	if o.disconnections == nil {
		o.disconnections = map[block.Offset]disconnection{}
	}
	o.disconnections[allocation.Offset] = disconnection{allocation, otherHostName, otherHolder}
}

// ListConflicts returns the current alarms.
func (o *Ownership) ListConflicts() []Conflict {
	var conflicts []Conflict
	for _, offset := range slices.Sorted(maps.Keys(o.disconnections)) {
		current := o.disconnections[offset]
		allocation, isHeld := o.local.LookupOffset(offset)
		if !isHeld || allocation.FirstRevision != current.allocation.FirstRevision {
			delete(o.disconnections, offset)
			continue
		}
		conflicts = append(conflicts, o.buildAllocationConflict(allocation, fmt.Sprintf(
			"container %s on host %q had too, so this host has set its own container's interface down; delete that container",
			current.otherHolder, current.otherHostName)))
	}
	others := slices.DeleteFunc(o.listHolderConflicts(), func(conflict Conflict) bool {
		_, isDisconnected := o.disconnections[conflict.Span.First]
		return isDisconnected
	})
	return slices.Concat(o.listQuarantineConflicts(), conflicts, others)
}

// listHolderConflicts returns the allocations whose address another host holds or owns.
func (o *Ownership) listHolderConflicts() (conflicts []Conflict) {
	for _, offset := range slices.Sorted(maps.Keys(o.remoteHolders)) {
		holder := o.remoteHolders[offset]
		allocation, isHeld := o.local.LookupOffset(offset)
		if !isHeld || holder.expiresAt <= o.environment.Now() {
			delete(o.remoteHolders, offset)
			continue
		}
		conflicts = append(conflicts, o.buildAllocationConflict(allocation,
			fmt.Sprintf("container %q on host %q holds too; stop one of the two and release its address", holder.containerID, holder.hostName)))
	}
	for _, allocation := range o.local.ListUnowned() {
		if _, isListed := o.remoteHolders[allocation.Offset]; !isListed {
			conflicts = append(conflicts, o.buildAllocationConflict(allocation,
				fmt.Sprintf("this host may no longer use (its owner is %s); the alarm ends when the owner returns the address or the container releases it",
					o.state.Ring().Lookup(allocation.Offset).Owner)))
		}
	}
	return conflicts
}

func (o *Ownership) buildAllocationConflict(allocation allocator.Allocation, relativeClause string) Conflict {
	return Conflict{
		Span:       block.NewSpan(allocation.Offset, allocation.Offset+1),
		Containers: []string{allocation.ID},
		Message:    fmt.Sprintf("container %s holds %s, which %s", allocator.DescribeHolder(allocation.Name, allocation.ID), o.state.Plan().ToAddress(allocation.Offset), relativeClause),
	}
}

func (o *Ownership) listQuarantineConflicts() []Conflict {
	if len(o.quarantines) == 0 {
		return nil
	}
	var conflicts []Conflict
	unowned := o.local.ListUnowned()
	for _, current := range o.quarantines {
		if o.hasEnded(current) {
			continue
		}
		conflict := Conflict{Span: current.Span}
		var holders []string
		for _, allocation := range unowned {
			if current.Span.Contains(allocation.Offset) {
				conflict.Containers = append(conflict.Containers, allocation.ID)
				holders = append(holders, allocator.DescribeHolder(allocation.Name, allocation.ID))
			}
		}
		conflict.Message = advice.CauseConflictingRecords.Explainf("records of equal version give %s both to this host and to host %s, so this host does not allocate from them "+
			"(local containers: %s)",
			o.state.Plan().FormatSpan(current.Span), current.OtherOwner, holders)
		conflicts = append(conflicts, conflict)
	}
	return conflicts
}
