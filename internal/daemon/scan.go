package daemon

import (
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/daemon/metrics"
	"ringlet/internal/protocol/gate"
)

var (
	_ = metrics.DefineGauge("configured_unallocated_addresses", "Addresses that an interface of this host has without an allocation.",
		func(overview *api.Overview) int { return overview.Kernel.UnallocatedCount })
	_ = metrics.DefineGauge("configured_duplicate_addresses", "Addresses that several network namespaces of this host have.",
		func(overview *api.Overview) int { return overview.Kernel.DuplicateCount })
	_ = metrics.DefineGauge("suspected_leaks", "Allocations whose container neither the kernel nor a runtime shows.",
		func(overview *api.Overview) int { return overview.Kernel.SuspectedLeakCount })
	_ = metrics.DefineGauge("gated_addresses", "Addresses without an allocation that no namespace scan has passed yet.",
		func(overview *api.Overview) int { return overview.Kernel.GatedCount })
	_ = metrics.DefineFlag("scan_incomplete", "1 if the latest namespace scan failed, or the running one has taken over a second.",
		func(overview *api.Overview) bool { return overview.Kernel.ScanError != "" })
	_ = metrics.DefineFlag("scan_restricted", "1 if the daemon may not inspect every network namespace.",
		func(overview *api.Overview) bool { return overview.Kernel.Restriction != "" })
)

func (c *Config) getBoot() allocator.Boot { return hashBootID(c.Storage.Machine.BootID) }

func hashBootID(bootID string) allocator.Boot { return allocator.Boot(xxh3.HashString(bootID)) }

// buildKernelReport runs on the event loop.
func (i *instance) buildKernelReport() api.KernelReport {
	scan := i.node.Gate.LatestScan()
	report := api.KernelReport{Restriction: scan.Restriction, GatedCount: i.node.Allocator.Counts().Gated}
	if err := i.node.Gate.GetScanError(); err != nil {
		report.ScanError = err.Error()
	}
	if collector := i.runtimes.collector.Load(); collector != nil {
		report.SuspectedLeakCount = collector.CountSuspectedLeaks()
	}
	for _, finding := range i.node.Gate.ListFindings() {
		if finding.IsUnallocated {
			report.UnallocatedCount++
		}
		if finding.IsDuplicate() {
			report.DuplicateCount++
		}
		if len(report.Mismatches) < api.MaxMismatchCount {
			report.Mismatches = append(report.Mismatches, i.describeFinding(finding))
		}
	}
	return report
}

func (i *instance) describeFinding(finding gate.Finding) api.Mismatch {
	message := fmt.Sprintf("configured in %q", finding.Namespaces[0].Path)
	if finding.IsHidden {
		message = fmt.Sprintf("possibly in use on an interface without an address in %q", finding.Namespaces[0].Path)
	} else if finding.IsDuplicate() {
		message = fmt.Sprintf("DUPLICATE in %d namespaces: %s and %q", len(finding.Namespaces), message, finding.Namespaces[1].Path)
	}
	if holder, isHeld := i.node.Allocator.LookupOffset(finding.Offset); isHeld {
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
		message += fmt.Sprintf("; if hosts share it, run `ringlet reserve --shared %s`", i.node.Allocator.Plan().ToAddress(finding.Offset))
	}
	return api.Mismatch{Address: i.node.Allocator.Plan().ToAddress(finding.Offset), Message: message}
}
