package audit

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/overlap"
	"ringlet/internal/protocol/joiners"
	"ringlet/internal/protocol/view"
)

// ScanTimeout is how long a poll waits for the namespace scan of a reachable host.
const ScanTimeout = 20 * time.Second

// Inspection is what one reachable host has found in its kernel.
type Inspection struct {
	Host api.Host
	// ScanError, if not empty, says why the host has no complete scan.
	ScanError string
	// Restriction, if not empty, says why the host's daemon may not inspect every namespace.
	Restriction string
	// Unprotected lists addresses that an interface has, and that the host neither holds nor keeps gated as
	// their owner, and those that it holds without owning them. Only a claim can protect such an address,
	// and it may arrive after the owner has allocated it.
	Unprotected []netip.Addr
	// Reserved and UnknownSandboxCount are those of KernelState.
	Reserved            []netip.Addr
	UnknownSandboxCount int
	// Unimported lists, during an import, the addresses of the host's own interfaces that it has not allocated.
	Unimported []netip.Addr
	// Allocated holds the offsets of the host's allocations. It may be nil if ScanError is set.
	Allocated *block.Set
	Overlaps  overlap.Findings
	LacksIPv6 bool
	Joiners   []joiners.Joiner
}

// InspectFleet has every host scan its namespaces, and judge them under the plan after change, which may
// be zero. It calls done once, with an Inspection for each host that has reported or still answers.
// CheckReady must have succeeded.
func (a *Auditor) InspectFleet(change block.Change, done func(*Survey, []Inspection)) {
	byNode, survey := map[hostid.Node]Inspection{}, newSurvey()
	request := pollRequest{NeedsUnprotected: true, NeedsSets: true, Change: change}
	a.startFleetPoll(poll{
		request: request, needsCompleteScan: true, survey: survey,
		receive: func(from hostid.Node, answer *report) {
			kernel := answer.getKernelReport()
			// The list may be truncated, so it does not prove that any other address is protected.
			if count := len(answer.Unprotected); count >= maxUnprotectedCount {
				kernel.ScanError = cmp.Or(kernel.ScanError, fmt.Sprintf("it uses at least %d addresses that it does not own", count))
			}
			byNode[from] = Inspection{
				Host: answer.describeHost(), ScanError: kernel.ScanError, Restriction: kernel.Restriction, UnknownSandboxCount: answer.UnknownSandboxCount,
				Unprotected: answer.Unprotected, Reserved: answer.Reserved, Unimported: answer.Unimported, Allocated: &answer.held,
				Overlaps: answer.Overlaps, LacksIPv6: answer.LacksIPv6, Joiners: answer.Joiners,
			}
		},
		done: func(unanswered hostSet) {
			for node, host := range unanswered {
				byNode[node] = Inspection{Host: host, ScanError: cmp.Or(byNode[node].ScanError, fmt.Sprintf("no result within %s", ScanTimeout))}
			}
			done(survey, slices.SortedFunc(maps.Values(byNode), func(left, right Inspection) int { return view.CompareHosts(left.Host, right.Host) }))
		},
	})
}

// CollectUnreservedSharedOffsets returns the offset of the reservation with IsShared that change ends or opens to requests, if any.
// After an import it covers every static reservation that ends, because one from below cluster version 4 has no IsShared.
func (a *Auditor) CollectUnreservedSharedOffsets(plan *block.Plan, change block.Change) *block.Set {
	offsets := block.NewSet()
	for _, reservation := range plan.ListReservations() {
		isOpened := change.Reserved != nil && change.Reserved.IsStatic && change.Reserved.Prefix == reservation.Prefix
		mayBeShared := reservation.IsStatic && a.state.HasImported()
		span, _ := plan.ToSpan(reservation.Prefix)
		if (isOpened && reservation.IsShared) || (change.Unreserved == reservation.Prefix && (reservation.IsShared || mayBeShared)) {
			offsets.AddSpan(span)
		} else {
			offsets.RemoveSpan(span) // A nested reservation follows the wider one, and outlasts it.
		}
	}
	return offsets
}

// listUnimported returns the local Inspection.Unimported. The gate has the other addresses that lack an allocation.
func (a *Auditor) listUnimported(configured []netip.Addr) (unimported []netip.Addr) {
	if !a.state.IsImporting() {
		return nil
	}
	for _, address := range configured {
		if offset, isUsable := a.state.Plan().ToUsableOffset(address); isUsable && address.Is4() && len(unimported) < MaxSuspectCount {
			_, isGated := a.local.Quarantine.LookupGated(offset)
			if _, isHeld := a.local.LookupOffset(offset); !isHeld && !isGated {
				unimported = append(unimported, address)
			}
		}
	}
	return unimported
}

// listUnprotected returns the local Inspection.Unprotected.
func (a *Auditor) listUnprotected(change block.Change, configured []netip.Addr) (unprotected []netip.Addr) {
	plan := a.state.Plan()
	next, _ := plan.Apply(change) // After an error it is plan.
	for _, address := range configured {
		offset, isUsable := next.ToUsableOffset(address)
		if !isUsable || len(unprotected) == maxUnprotectedCount {
			continue
		}
		// No owner gives such an address to a container, so it needs neither a gate nor the answer to a claim.
		if reservation, _ := next.LookupReservation(offset); reservation.IsShared {
			continue
		}
		// During an import, the gate omits the usable addresses of the host's own interfaces.
		_, wasUsable := plan.ToUsableOffset(address)
		_, isGated := a.local.Quarantine.LookupGated(offset)
		// No allocation covers the IPv6 address of a new prefix.
		_, wasInside := plan.ToOffset(address)
		if _, isHeld := a.local.LookupHolder(offset); !wasInside || (!isHeld && (isGated || !wasUsable)) {
			unprotected = append(unprotected, address)
		}
	}
	for _, allocation := range a.local.ListUnowned() {
		if len(unprotected) < maxUnprotectedCount {
			unprotected = append(unprotected, plan.ToAddress(allocation.Offset))
		}
	}
	return unprotected
}
