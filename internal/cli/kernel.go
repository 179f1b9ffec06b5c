package cli

import "ringlet/internal/api"

const kernelSectionTitle = "Addresses on interfaces that disagree with the allocations: stop or restart their containers"

func printKernelFindings(text *printer, prefix string, report *api.KernelReport) {
	for _, mismatch := range report.Mismatches {
		text.printLinef("  %s%s: %s", prefix, mismatch.Address, mismatch.Message)
	}
	if len(report.Mismatches) == api.MaxMismatchCount {
		text.printLinef("  %sin all, %s not allocated and %s configured twice", prefix, formatCount(report.UnallocatedCount), formatCount(report.DuplicateCount))
	}
	if report.ScanError != "" {
		text.printLinef("  %sthe namespace scan is incomplete, so released addresses may stay unused: %s", prefix, report.ScanError)
	}
}

// printKernelStatus prints the local host's report.
func printKernelStatus(text *printer, report *api.KernelReport) {
	if report.HasFindings() {
		printSection(text, kernelSectionTitle, []*api.KernelReport{report}, func(report *api.KernelReport) { printKernelFindings(text, "", report) })
	}
}

// describeScan returns the row of `ringlet status` on the comparison with the kernel.
func describeScan(report *api.KernelReport) string {
	leaks := formatQuantity(report.SuspectedLeakCount, "suspected leak")
	if report.Restriction != "" {
		return leaks + "; the daemon may not inspect all network namespaces: " + report.Restriction
	}
	return leaks + "; all network namespaces are scanned"
}

func printUncheckedHosts(text *printer, hosts []api.UncheckedHost) {
	printSection(text, "Hosts whose interfaces were not checked", hosts, func(unchecked api.UncheckedHost) {
		text.printRow("", unchecked.Host, "site "+unchecked.Site, unchecked.ID, unchecked.Reason)
	})
}
