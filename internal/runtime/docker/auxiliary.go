package docker

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/runtime/gc"
)

const (
	// reservationCheckBackoff is how long, after an unanswered check, runOptionalCheck waits only backoffCheckTimeout for each.
	reservationCheckBackoff, backoffCheckTimeout = 30 * time.Second, 500 * time.Millisecond
	// ipv6OffsetPrefixLength is that of the part of the IPv6 prefix that a block.Offset can reach.
	ipv6OffsetPrefixLength = 96
)

var errInStaticReservation = errors.New("is inside a static reservation, where a container could request it")

// ReserveAddress implements Host.
func (h *LocalHost) ReserveAddress(address netip.Addr, isFirst bool) error {
	plan := h.Plan()
	offset, isInside := plan.ToOffset(address)
	if !isInside && (address.Is4() || netip.PrefixFrom(plan.IPv6Prefix.Addr(), ipv6OffsetPrefixLength).Contains(address)) {
		return fmt.Errorf("--aux-address %s cannot be reserved, because it is outside the blocks, and a later block may contain it; "+
			"omit it, and exclude it from such a block", address)
	}
	if !isInside || h.recordIfReserved(address) {
		if isFirst && len(plan.Reservations) > 0 {
			// The revision invalidates the proposal of any interrupted unreserve, as a new reservation would.
			isDecided := runOptionalCheck(h, func() (bool, bool) {
				err := h.AwaitPlanRevision()
				return err == nil, err == nil
			})
			if !isDecided {
				h.beginRenewal()
			}
			return h.ReserveAddress(address, false)
		}
		return h.checkReservedUnused(plan, address)
	}
	prefix := netip.PrefixFrom(plan.ToAddress(offset), plan.ToAddress(offset).BitLen())
	current, err := h.LookupAddress(api.LookupRequest{Address: address})
	switch {
	case err != nil:
		return err
	case current.State == api.AddressUnknown:
		return fmt.Errorf("%s, the owner of %s, did not confirm that it is unused; see `ringlet status`", current.Owner, address)
	case isHeldByContainer(current.AllocationID, current.Name):
		return fmt.Errorf("%w: %q on %s holds %s", allocator.ErrAddressInUse, current.AllocationID, current.Owner, address)
	case slices.ContainsFunc(plan.Reservations, func(static block.Reservation) bool { return !static.IsShared && static.Prefix.Overlaps(prefix) }):
		return fmt.Errorf("--aux-address %s %w; replace that reservation with ones that omit the address (see `ringlet reservations`)",
			address, errInStaticReservation)
	}
	return h.ReserveUnlessHeld(prefix, address)
}

// checkReservedUnused returns an error if address has a reservation in plan, and a reachable container has kept it.
func (h *LocalHost) checkReservedUnused(plan *block.Plan, address netip.Addr) error {
	var current api.LookupResult
	if offset, isInside := plan.ToOffset(address); isInside {
		if _, isReserved := plan.LookupReservation(offset); isReserved {
			current = runOptionalCheck(h, func() (api.LookupResult, bool) {
				result, err := h.LookupAddress(api.LookupRequest{Address: address})
				return result, err == nil && result.State != api.AddressUnknown
			})
		}
	}
	// A local Docker allocation that collection has not named can be the auxiliary address of an earlier network.
	isUnnamedLocal := (current.Name == "" || current.Name == gc.OtherEngineName) && container.IsDockerID(current.AllocationID) && current.Owner.Name == h.Name
	if isHeldByContainer(current.AllocationID, current.Name) && (!isUnnamedLocal || h.isInContainer(plan, address)) {
		return fmt.Errorf("%w: %q on %s holds %s", allocator.ErrAddressInUse, current.AllocationID, current.Owner, address)
	}
	return nil
}

// isInContainer reports whether a new scan finds address in another namespace than the host's.
func (h *LocalHost) isInContainer(plan *block.Plan, address netip.Addr) bool {
	offset, _ := plan.ToOffset(address)
	scan, _ := h.Scan() // A failed scan finds nothing.
	return slices.ContainsFunc(scan.Configured[offset], func(holder allocator.Namespace) bool { return holder.IsKnown() && !holder.Matches(scan.Host) })
}

// runOptionalCheck returns the result of a check of a reserved address, or the zero value if it has stopped waiting.
// A host that is cut off must create its networks, and can wait in full neither for each address nor for each network.
// The check runs in any case, because the host that it asks may not be the silent one.
func runOptionalCheck[Result any](h *LocalHost, check func() (_ Result, isAnswered bool)) (result Result) {
	var timeout <-chan time.Time
	isBackingOff, results := h.Now() < time.Duration(h.checksResumeAt.Load()), make(chan Result, 1)
	if isBackingOff {
		timeout = time.After(backoffCheckTimeout)
	}
	go func() {
		answer, isAnswered := check()
		if !isAnswered && !isBackingOff {
			h.checksResumeAt.Store(int64(h.Now() + reservationCheckBackoff))
		}
		results <- answer
	}()
	select {
	case result = <-results:
	case <-timeout:
	}
	return result
}

// ReserveUnlessHeld reserves prefix, the IPv4 form of address, and undoes that if a container has got it since the lookup.
func (h *LocalHost) ReserveUnlessHeld(prefix netip.Prefix, address netip.Addr) error {
	result, err := h.ChangePlan(api.PlanChange{Reserved: &api.Reservation{CIDR: prefix}})
	for _, holder := range result.Holders {
		if isHeldByContainer(holder.AllocationID, holder.Name) {
			// The reservation would let a repeated command succeed.
			_, undoErr := h.ChangePlan(api.PlanChange{Unreserved: prefix, SkipsSilent: true})
			return errors.Join(fmt.Errorf("%w: %q on %s holds %s", allocator.ErrAddressInUse, holder.AllocationID, holder.Host, address), undoErr)
		}
	}
	return err
}

// isHeldByContainer is false for no holder, and for an --aux-address that was allocated to one
// network, as at cluster version 1. Collection names that a second after its allocation.
func isHeldByContainer(allocationID, name string) bool {
	return allocationID != "" && (name != gc.AuxiliaryName || !container.IsDockerID(allocationID))
}
