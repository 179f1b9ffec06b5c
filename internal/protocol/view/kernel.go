package view

import (
	"errors"
	"fmt"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/node"
)

// BuildKernelReport compares the latest scan with the allocations. It omits the collector's SuspectedLeakCount.
func BuildKernelReport(host *node.Node) api.KernelReport {
	scan := host.Gate.LatestScan()
	report := api.KernelReport{Restriction: scan.Restriction, GatedCount: host.Allocator.Counts().Gated}
	if err := host.Gate.GetScanError(); err != nil {
		report.ScanError = err.Error()
	}
	for _, finding := range host.Gate.ListFindings() {
		if finding.IsUnallocated {
			report.UnallocatedCount++
		}
		if finding.IsDuplicate() {
			report.DuplicateCount++
		}
		if len(report.Mismatches) < api.MaxMismatchCount {
			report.Mismatches = append(report.Mismatches, DescribeFinding(host.Allocator, finding))
		}
	}
	return report
}

// DescribeFinding explains finding to an operator.
func DescribeFinding(local *allocator.Allocator, finding gate.Finding) api.Mismatch {
	address := local.Plan().ToAddress(finding.Offset)
	message := fmt.Sprintf("configured in %q", finding.Namespaces[0].Path)
	if finding.IsHidden {
		message = fmt.Sprintf("possibly in use on an interface without an address in %q", finding.Namespaces[0].Path)
	} else if finding.IsDuplicate() {
		message = fmt.Sprintf("DUPLICATE in %d namespaces: %s and %q", len(finding.Namespaces), message, finding.Namespaces[1].Path)
	}
	if holder, isHeld := local.LookupOffset(finding.Offset); isHeld {
		message += ", allocated to " + allocator.DescribeHolder(holder.Name, holder.ID)
	}
	if finding.ReleasedID != "" {
		message += fmt.Sprintf(", although %q has released it", finding.ReleasedID)
	} else if finding.IsUnallocated {
		message += ", but not allocated"
	}
	if finding.ClaimErr != nil {
		message += fmt.Sprintf("; this host cannot claim it: %v", finding.ClaimErr)
	}
	if holder, isHeld := errors.AsType[*allocator.RemoteHolderError](finding.ClaimErr); isHeld && holder.IsHostInterface() {
		message += "; " + advice.SuggestSharedReservation(address)
	}
	return api.Mismatch{Address: address, Message: message}
}
