package checker

import (
	"net/netip"
	"slices"

	"ringlet/internal/testing/testbed/history"
)

// addedBlock may exist from the time when its command began, and must once that has succeeded.
type addedBlock struct {
	netip.Prefix
	from        history.Microseconds
	isConfirmed bool
}

// reservation forbids new allocations from the success of `reserve` to the start of `unreserve`.
type reservation struct {
	netip.Prefix
	Interval
	isStatic bool
}

// applyCommands derives the address plan from the client commands of the run.
func (r *run) applyCommands() {
	r.blocks = []addedBlock{{r.header.CIDR.Masked(), -never, true}}
	slices.SortStableFunc(r.commands, func(first, second history.Record) int { return int(first.SentAt() - second.SentAt()) })
	for _, command := range r.commands {
		var prefix netip.Prefix
		for _, argument := range command.Arguments {
			if parsed, err := netip.ParsePrefix(argument); err == nil && !prefix.IsValid() {
				prefix = parsed
			}
		}
		hasSucceeded := command.Message == ""
		switch name := command.Arguments[0]; {
		case name == "block" && slices.Contains(command.Arguments, "add"):
			if index := slices.IndexFunc(r.blocks, func(known addedBlock) bool { return known.Prefix == prefix }); index >= 0 {
				r.blocks[index].isConfirmed = r.blocks[index].isConfirmed || hasSucceeded
			} else {
				r.blocks = append(r.blocks, addedBlock{prefix, command.SentAt() - r.skew, hasSucceeded})
			}
		case name == "reserve" && hasSucceeded:
			r.reservations = append(r.reservations, reservation{prefix, Interval{command.CompletedAt() + r.skew, never}, slices.Contains(command.Arguments, "--static")})
		case name == "pool":
			r.applyPoolCommand(command, prefix)
		case name == "unreserve":
			for index, reserved := range r.reservations {
				if reserved.Prefix == prefix {
					r.reservations[index].Until = min(reserved.Until, command.SentAt()-r.skew)
				}
			}
		}
	}
	slices.SortFunc(r.blocks, func(first, second addedBlock) int { return first.Addr().Compare(second.Addr()) })
}

// isUsable reports whether a block had address at time at. The network address
// and the gateway come first in each block, and the broadcast address last.
func (r *run) isUsable(address netip.Addr, at history.Microseconds) bool {
	return slices.ContainsFunc(r.blocks, func(known addedBlock) bool {
		return known.from <= at && known.Contains(address.Prev().Prev()) && known.Contains(address.Next())
	})
}

// isReserved reports whether a reservation forbade the whole of a new allocation.
func (r *run) isReserved(granted request) bool {
	return !granted.isRepeat && !granted.mayRepeat && slices.ContainsFunc(r.reservations, func(reserved reservation) bool {
		isAllowed := reserved.isStatic && granted.claimed.IsValid()
		return !isAllowed && reserved.Contains(granted.Address) && reserved.From < granted.From && granted.Until < reserved.Until
	})
}

func (r *run) countAddresses(at history.Microseconds) (count int) {
	for _, known := range r.blocks {
		if known.from <= at {
			count += 1 << (32 - known.Bits())
		}
	}
	return count
}
