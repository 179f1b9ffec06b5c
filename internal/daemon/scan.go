package daemon

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/daemon/metrics"
	"ringlet/internal/platform/netns"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/verification"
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
	_ = metrics.DefineFlag("scan_incomplete", "1 if the latest namespace scan failed, so that no released address is reused.",
		func(overview *api.Overview) bool { return overview.Kernel.ScanError != "" })
	_ = metrics.DefineFlag("scan_restricted", "1 if the daemon may not inspect every network namespace.",
		func(overview *api.Overview) bool { return overview.Kernel.Restriction != "" })
)

func (c *Config) getBoot() allocator.Boot {
	return allocator.Boot(xxh3.HashString(c.Storage.Machine.BootID))
}

// markEarlierBoot tells collection that the restored allocations precede a reboot. It is
// for cluster version 1, whose log records no boot.
func (i *instance) markEarlierBoot(progress verification.Progress) {
	if !progress.Phase.AllowsAllocation() && i.node.Replica.Version() < replica.Version2 {
		i.node.Allocator.SetBoot(^i.config.getBoot())
	}
}

// newScanner returns a scanner that runs off the event loop, except for its first
// scan, which must end before the first allocation.
func (i *instance) newScanner() (gate.Scanner, error) {
	var scanner netns.Scanner
	switch strings.ToLower(i.config.Runtimes.Scan) {
	case "off", "":
		return nil, nil
	case "peers":
		scanner.ReadsOnlyPeers = true
	case "all":
	default:
		return nil, fmt.Errorf("--scan is %q, expected all, peers or off", i.config.Runtimes.Scan)
	}
	readNamespaces := func() gate.Scan {
		plan := i.node.Allocator.Plan()
		return convertScan(scanner.ReadNamespaces(plan.IPv6Prefix.IsValid()), plan)
	}
	// The gate runs one scan at a time, so a send never blocks.
	requests, isFirst := make(chan func(gate.Scan), 1), true
	return func(done func(gate.Scan)) {
		if !isFirst {
			requests <- done
			return
		}
		isFirst = false
		done(readNamespaces())
		go func() {
			defer scanner.Close()
			for {
				select {
				case <-i.lifetime.Done():
					return
				case done := <-requests:
					scan := readNamespaces()
					i.loop.Post(func() { done(scan) })
				}
			}
		}()
	}, nil
}

func convertScan(scan netns.Scan, plan *block.Plan) gate.Scan {
	converted := gate.Scan{Configured: make(map[block.Offset][]allocator.Namespace, len(scan.Namespaces)), Err: scan.Err, Restriction: scan.Restriction}
	for index, namespace := range scan.Namespaces {
		reference := allocator.Namespace(namespace.Reference)
		if index == 0 {
			converted.Host = reference
		}
		converted.Namespaces = append(converted.Namespaces, reference)
		converted.Addresses = append(converted.Addresses, namespace.Addresses...)
		for _, address := range namespace.Addresses {
			if offset, isInside := plan.ToOffset(address); isInside && !slices.Contains(converted.Configured[offset], reference) {
				converted.Configured[offset] = append(converted.Configured[offset], reference)
			}
		}
	}
	return converted
}

// buildKernelReport runs on the event loop.
func (i *instance) buildKernelReport() api.KernelReport {
	scan := i.node.Gate.LatestScan()
	report := api.KernelReport{Restriction: scan.Restriction, GatedCount: i.node.Allocator.Counts().Gated}
	if scan.Err != nil {
		report.ScanError = scan.Err.Error()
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
	if finding.IsDuplicate() {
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
	return api.Mismatch{Address: i.node.Allocator.Plan().ToAddress(finding.Offset), Message: message}
}

// claimConfigured returns once this host owns every address that its containers have.
// It also records the namespaces of the imported allocations.
func (i *instance) claimConfigured() error {
	if _, err := i.runtimes.gcStore.ListCandidates(i.lifetime); err != nil {
		return err
	}
	_, err := awaitLoop(i, operationTimeout, func(done func(api.Empty, error)) {
		i.node.Gate.AwaitClaims(func() {
			failures := []error{i.node.Gate.LatestScan().Err}
			for _, finding := range i.node.Gate.ListFindings() {
				if finding.ClaimErr != nil && len(failures) <= api.MaxMismatchCount {
					mismatch := i.describeFinding(finding)
					failures = append(failures, fmt.Errorf("%s is %s", mismatch.Address, mismatch.Message))
				}
			}
			done(api.Empty{}, errors.Join(failures...))
		})
	})
	return err
}
