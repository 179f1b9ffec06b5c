package command

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/overlap"
	"ringlet/internal/protocol/audit"
)

// checkInterfaces is the guard of every command that makes addresses allocatable. It refuses if an
// interface has an unprotected address that isAffected selects, or a reachable host has no complete scan.
func (r *Runner) checkInterfaces(inspections []audit.Inspection, isAffected func(netip.Addr) bool) error {
	var configured []string
	for _, inspection := range inspections {
		// A host reports an address once for each reason why it is unprotected.
		for _, address := range slices.Compact(slices.SortedFunc(slices.Values(inspection.Unprotected), netip.Addr.Compare)) {
			if isAffected(address) {
				configured = append(configured, fmt.Sprintf("%s on host %q", address, inspection.Host))
			}
		}
	}
	if len(configured) == 0 {
		return r.checkScansComplete(inspections)
	}
	return r.refuseCommand(advice.CauseAddressConfigured, "nothing was changed, because a container could then get an address that an interface has: %s; "+
		"first stop those containers or remove the addresses, and release any allocation that holds one; "+
		"a gateway that several hosts share needs a shared reservation instead", formatList("%s", configured))
}

// checkReservedAddresses refuses if a container of one of successors has a reserved address that isAffected selects. The lost
// state may have allocated it, and the next owner would report it as vacant. On any other host the container is a router.
func (r *Runner) checkReservedAddresses(successors []audit.Inspection, isAffected func(netip.Addr) bool) error {
	var reserved []string
	for _, inspection := range successors {
		for _, address := range inspection.Reserved {
			if isAffected(address) {
				reserved = append(reserved, fmt.Sprintf("%s on host %q", address, inspection.Host))
			}
		}
	}
	if len(reserved) == 0 {
		return nil
	}
	return r.refuseCommand(advice.CauseAddressConfigured, "nothing was changed, because containers have reserved addresses whose allocations may have been lost with "+
		"their host's state: %s; first stop those containers", formatList("%s", reserved))
}

func (r *Runner) checkScansComplete(inspections []audit.Inspection) error {
	var incomplete []string
	for _, inspection := range inspections {
		if inspection.ScanError != "" {
			incomplete = append(incomplete, fmt.Sprintf("%q (%.200s)", inspection.Host, inspection.ScanError))
		}
	}
	if len(incomplete) == 0 {
		return nil
	}
	return r.refuseCommand(advice.CauseScanIncomplete, "nothing was changed, because these hosts are reachable but have no complete scan of their interfaces: %s; "+
		"retry once their scans succeed", formatList("%s", incomplete))
}

// checkRecoveryFinished is the guard of every command that relies on a complete survey, which omits the closed domains.
func (r *Runner) checkRecoveryFinished() error {
	if !r.node.Replica.HasUnreleasedClosure() {
		return nil
	}
	return r.refuseCommand(advice.CauseRecoveryUnfinished, "nothing was changed, because the recovery of a lost site has not finished, "+
		"so that site may have surviving hosts that were not asked")
}

// listUnchecked returns the hosts for which checkInterfaces proves nothing.
func listUnchecked(survey *audit.Survey, inspections []audit.Inspection) (unchecked []api.UncheckedHost) {
	for _, host := range survey.ListUnreached() {
		unchecked = append(unchecked, api.UncheckedHost{Host: host, Reason: "no answer"})
	}
	for _, inspection := range inspections {
		if inspection.Restriction != "" {
			unchecked = append(unchecked, api.UncheckedHost{Host: inspection.Host, Reason: inspection.Restriction})
		}
	}
	return unchecked
}

// listRefusals describes the refused links whose remote endpoint isSelected accepts.
func listRefusals(survey *audit.Survey, isSelected func(endpoint string) bool) (refusals []string) {
	for _, answer := range survey.ListAnswers() {
		for _, refusal := range answer.Refusals {
			if isSelected(refusal.Endpoint) {
				refusals = append(refusals, fmt.Sprintf("between host %q and %s (%.300s)", answer.Host, refusal.Endpoint, refusal.Message))
			}
		}
	}
	return refusals
}

// checkOverlaps reports a finding that no flag overrides before one that a flag does.
func (r *Runner) checkOverlaps(inspections []audit.Inspection, tolerated overlap.Kind) error {
	for _, limit := range []overlap.Kind{max(tolerated, overlap.Route), tolerated} {
		for _, inspection := range inspections {
			if err := inspection.Overlaps.CheckTolerated(inspection.Host.String(), limit); err != nil {
				return r.convertOverlapError(err)
			}
		}
	}
	return nil
}

// convertOverlapError gives an *overlap.Error its cause, and returns any other err unchanged.
func (r *Runner) convertOverlapError(err error) error {
	refusal, isOverlap := errors.AsType[*overlap.Error](err)
	if !isOverlap {
		return err
	}
	cause, remedy := advice.CauseOverlap, "choose other addresses, or exclude those"
	if refusal.HasOnlyRoutes() {
		cause = advice.CauseRouteOverlap
	} else if slices.ContainsFunc(refusal.Findings, func(finding overlap.Finding) bool { return finding.Kind == overlap.Unreadable }) {
		remedy = "correct that, and repeat the command"
	}
	return r.refuseCommand(cause, "nothing was changed, because %v; %s", err, remedy)
}
