package daemon

import (
	"github.com/zeebo/xxh3"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/quarantine"
	"ringlet/internal/daemon/metrics"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/view"
	"ringlet/internal/runtime/scan"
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

// startScanner follows openCleanupQueue, and precedes the first scan.
func (i *instance) startScanner() {
	config := scan.Config{
		Mode: i.runtimes.scanMode, Loop: i.loop, Logger: i.logger, Allocator: i.node.Allocator, Cleanup: i.runtimes.cleanup,
	}
	if i.config.InstallRoutes.IsEnabled() {
		config.RecentReleases = &i.routeWatch.released
	}
	i.runtimes.scanner = scan.Start(i.lifetime, config)
}

// startScan is the gate.Scanner of the node, which exists before the scanner does.
func (i *instance) startScan(ticket quarantine.Ticket, done func(gate.Scan)) {
	i.runtimes.scanner.StartScan(ticket, done)
}

// buildKernelReport runs on the event loop.
func (i *instance) buildKernelReport() api.KernelReport {
	report := view.BuildKernelReport(i.node)
	if collector := i.runtimes.collector.Load(); collector != nil {
		report.SuspectedLeakCount = collector.CountSuspectedLeaks()
	}
	return report
}
