package daemon

import (
	"github.com/zeebo/xxh3"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/quarantine"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/view"
	"ringlet/internal/runtime/scan"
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
