package checker

import (
	"net/netip"
	"slices"

	"ringlet/internal/testing/testbed/history"
)

// addedBlock may exist from the time when its command began, and must once that has succeeded.
type addedBlock struct {
	netip.Prefix
	// confirmedAt is never until then.
	from, confirmedAt history.Microseconds
}

// hasUsableAddress is false for the network address and the gateway, which come first, and the broadcast address.
func (b addedBlock) hasUsableAddress(address netip.Addr) bool {
	return b.Contains(address.Prev().Prev()) && b.Contains(address.Next())
}

// reservation forbids new allocations from the success of `reserve` to the start of `unreserve`.
type reservation struct {
	netip.Prefix
	Interval
	// possible runs from the start of `reserve` to the success of `unreserve`.
	possible Interval
	isStatic bool
}

// applyCommands derives the address plan from the client commands of the run.
func (r *run) applyCommands() {
	r.blocks = []addedBlock{{r.header.CIDR.Masked(), -never, -never}}
	slices.SortStableFunc(r.commands, func(first, second history.Record) int { return int(first.SentAt() - second.SentAt()) })
	for _, command := range r.commands {
		var prefix netip.Prefix
		for _, argument := range command.Arguments {
			if parsed, err := netip.ParsePrefix(argument); err == nil && !prefix.IsValid() {
				prefix = parsed
			}
		}
		succeededAt := never
		if command.Message == "" {
			succeededAt = command.CompletedAt() + r.skew
		}
		switch name := command.Arguments[0]; {
		case name == "block" && slices.Contains(command.Arguments, "add"):
			if index := slices.IndexFunc(r.blocks, func(known addedBlock) bool { return known.Prefix == prefix }); index >= 0 {
				r.blocks[index].confirmedAt = min(r.blocks[index].confirmedAt, succeededAt)
			} else {
				r.blocks = append(r.blocks, addedBlock{prefix, command.SentAt() - r.skew, succeededAt})
			}
		case name == "reserve":
			r.reservations = append(r.reservations, reservation{prefix, Interval{succeededAt, never}, Interval{command.SentAt() - r.skew, never}, slices.Contains(command.Arguments, "--static")})
		case name == "pool":
			r.applyPoolCommand(command, prefix)
		case name == "unreserve":
			for index, reserved := range r.reservations {
				if reserved.Prefix == prefix {
					r.reservations[index].Until = min(reserved.Until, command.SentAt()-r.skew)
					r.reservations[index].possible.Until = min(reserved.possible.Until, succeededAt)
				}
			}
		}
	}
	slices.SortFunc(r.blocks, func(first, second addedBlock) int { return first.Addr().Compare(second.Addr()) })
}

// isUsable reports whether a block had address at time at.
func (r *run) isUsable(address netip.Addr, at history.Microseconds) bool {
	return slices.ContainsFunc(r.blocks, func(known addedBlock) bool {
		return known.from <= at && known.hasUsableAddress(address)
	})
}

// isReserved reports whether a reservation forbade the whole of a new allocation.
func (r *run) isReserved(granted request) bool {
	return !granted.isRepeat && !granted.mayRepeat && slices.ContainsFunc(r.reservations, func(reserved reservation) bool {
		isAllowed := reserved.isStatic && granted.claimed.IsValid()
		return !isAllowed && reserved.Contains(granted.Address) && reserved.From < granted.From && granted.Until < reserved.Until
	})
}

// countAddresses counts a block only once `block add` has succeeded, because no host may use it before.
func (r *run) countAddresses(at history.Microseconds) (count int) {
	for _, known := range r.blocks {
		if known.confirmedAt <= at {
			count += 1 << (32 - known.Bits())
		}
	}
	return count
}
