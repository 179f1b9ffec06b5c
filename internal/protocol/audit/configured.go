package audit

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/view"
)

// maxNamedAddressCount limits the addresses in one error.
const maxNamedAddressCount = 10

// listUnprotected returns those of configured that are usable after change, and that this host
// neither holds nor keeps gated as their owner. Only a claim can protect such an address, and it
// may arrive after the owner has allocated it. A zero change selects the current plan.
func (a *Auditor) listUnprotected(change block.Change, configured []netip.Addr) (unprotected []netip.Addr) {
	plan := a.state.Plan()
	next, _ := plan.Apply(change) // After an error it is plan.
	for _, address := range configured {
		offset, isUsable := next.ToUsableOffset(address)
		if !isUsable || len(unprotected) == MaxSuspectCount {
			continue
		}
		// The gate omits the usable addresses that hosts may share, such as a bridge's old gateway.
		_, wasUsable := plan.ToUsableOffset(address)
		_, isGated := a.local.LookupGated(offset)
		if _, isHeld := a.local.LookupHolder(offset); !isHeld && (isGated || !wasUsable) {
			unprotected = append(unprotected, address)
		}
	}
	return unprotected
}

// findUnprotected calls done with an error that contains advice if a host reports an unprotected
// address that isAffected selects. A host that does not answer causes no error.
func (a *Auditor) findUnprotected(change block.Change, isAffected func(netip.Addr) bool, advice string, done func(error)) {
	var found []string
	a.pollFleet(pollRequest{NeedsUnprotected: true, Change: change}, a.listTargets(), func(_ hostid.Node, answer *report) {
		for _, address := range answer.Unprotected {
			if len(found) < maxNamedAddressCount && isAffected(address) {
				found = append(found, fmt.Sprintf("%s on host %q", address, answer.Name))
			}
		}
	}, func(targetSet) {
		if len(found) == 0 {
			done(nil)
			return
		}
		slices.Sort(found)
		done(fmt.Errorf("nothing was changed, because a container could then get an address that an interface has: %s; %s", strings.Join(found, ", "), advice))
	})
}

// CheckChange calls done with an error if change makes an unprotected address usable.
func (a *Auditor) CheckChange(change block.Change, done func(error)) {
	plan := a.state.Plan()
	// The planner reports an invalid change, and a host without a cluster.
	if next, _ := plan.Apply(change); next == plan || change.IPv6Prefix.IsValid() || change.Reserved != nil && !change.Reserved.IsStatic || a.state.Genesis() == nil {
		done(nil)
		return
	}
	if err := a.checkPollCount(); err != nil {
		done(err)
		return
	}
	isAffected := func(address netip.Addr) bool {
		_, wasUsable := plan.ToUsableOffset(address)
		return !wasUsable
	}
	a.findUnprotected(change, isAffected, "first stop those containers or remove the addresses, or pass --exclude to `block add`", done)
}

// CheckDestroyed calls done with an error if one of hosts, which are identities or names, owns
// an unprotected address. That happens after a host has lost its state while its containers run.
func (a *Auditor) CheckDestroyed(hosts []string, done func(error)) {
	if err := a.checkPollCount(); err != nil || a.state.Genesis() == nil {
		done(err)
		return
	}
	declared := make(map[string]bool, len(hosts))
	for _, host := range hosts {
		declared[strings.ToLower(strings.TrimSpace(host))] = true
	}
	isAffected := func(address netip.Addr) bool {
		offset, isInside := a.state.Plan().ToOffset(address)
		if !isInside {
			return false
		}
		owner := view.DescribeHost(a.state, a.state.Ring().Lookup(offset).Owner)
		return declared[owner.ID] || declared[strings.ToLower(owner.Name)]
	}
	// The wait for the declared hosts gives a successor, which no member table may list yet, the time to answer.
	a.findUnprotected(block.Change{}, isAffected, "a declared host owns the address, so first stop or restart the container that has it", done)
}
