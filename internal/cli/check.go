package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/core/allocator"
)

const progressInterval = 500 * time.Millisecond

// missingAnswersError makes the exit code 2.
type missingAnswersError struct{ error }

func (e missingAnswersError) Unwrap() error { return e.error }

func (app *application) newCheckCommand() *cobra.Command {
	var checksConnectivity bool
	var connectivity api.ConnectivityRequest
	command := &cobra.Command{
		Use: "check", Short: "Audit the whole fleet for duplicate addresses and disagreement", Args: cobra.NoArgs,
		Long: "Audit the whole fleet for duplicate addresses and disagreement.\n\n" +
			"The exit code is 1 for a finding, and 2 if there is none but answers are missing.",
		RunE: func(command *cobra.Command, _ []string) error {
			if connectivity.MTU != 0 && !checksConnectivity {
				return errors.New("--mtu needs --connectivity")
			}
			var progress sync.WaitGroup
			progressContext, stopProgress := context.WithCancel(command.Context())
			if !app.usesJSON {
				progress.Go(func() { app.printCheckProgress(progressContext, command.ErrOrStderr()) })
			}
			checked, err := client.Post[api.CheckResult](command.Context(), app.newClient(), api.CheckPath, nil)
			stopProgress()
			progress.Wait()
			result := checkOutput{CheckResult: checked}
			if err == nil && checksConnectivity {
				var probed api.ConnectivityResult
				probed, err = client.Post[api.ConnectivityResult](command.Context(), app.newClient(), api.ConnectivityPath, connectivity)
				result.addConnectivity(probed)
			}
			if err == nil {
				err = app.printResult(result, func(text *printer) {
					printCheckResult(text, checked)
					printConnectivity(text, result.Connectivity)
				})
			}
			switch {
			case err != nil:
				return missingAnswersError{err}
			case result.HasPassed:
				return nil
			case result.HasFindings:
				return errors.New("the check did not pass")
			default:
				return missingAnswersError{result.explainMissingAnswers()}
			}
		},
	}
	command.Flags().BoolVar(&checksConnectivity, "connectivity", false, "also send packets between temporary containers on a sample of the hosts of every site")
	command.Flags().IntVar(&connectivity.MTU, "mtu", 0, "`size` of those packets, if your network's configuration sets an MTU (default: that of ringlet-veth)")
	return command
}

func (app *application) printCheckProgress(ctx context.Context, output io.Writer) {
	var previous api.CheckProgress
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(progressInterval):
		}
		progress, err := client.Get[api.CheckProgress](ctx, app.newClient(), api.CheckProgressPath)
		if err == nil && progress.Pass > 0 && progress != previous {
			_, _ = fmt.Fprintf(output, "pass %d: %s of %s answered\n", progress.Pass, formatCount(progress.AnsweredCount), formatQuantity(progress.HostCount, "host"))
			previous = progress
		}
	}
}

func printCheckResult(text *printer, result api.CheckResult) {
	text.printLinef("Checked %s on %s of %s.", formatQuantity(result.AllocationCount, "allocation"),
		formatCount(result.AnsweredCount), formatQuantity(result.AnsweredCount+len(result.Unreached), "host"))
	if len(result.Mismatched)+len(result.Duplicates)+result.UnexaminedCount+len(result.Disagreeing)+len(result.Cloned) == 0 {
		text.printLinef("These hosts share no address and agree on the ring.")
	}
	printSection(text, "DUPLICATES: stop all containers but one for each address", result.Duplicates, func(duplicate api.Duplicate) {
		holders := make([]string, len(duplicate.Holders))
		for index, holder := range duplicate.Holders {
			if holders[index] = "free on " + holder.Host.String(); holder.AllocationID != "" {
				holders[index] = fmt.Sprintf("held by %s on %s", allocator.DescribeHolder(holder.Name, holder.AllocationID), holder.Host)
			}
		}
		text.printRow("", duplicate.Address, strings.Join(holders, ", "))
	})
	if result.UnexaminedCount > 0 {
		text.printLinef("  %s more, not listed; repeat the check after resolving these", formatCount(result.UnexaminedCount))
	}
	printSection(text, kernelSectionTitle, result.Mismatched, func(report api.HostKernelReport) {
		printKernelFindings(text, report.Host.String()+": ", &report.KernelReport)
	})
	printSection(text, "Hosts whose containers may be unreachable", result.Misrouted, func(report api.HostRouteProblems) {
		for _, problem := range report.Problems {
			text.printLinef("  %s: %s", report.Host, problem)
		}
	})
	if result.SuspectedLeakCount > 0 {
		text.printLinef("Garbage collection is watching %s.", formatQuantity(result.SuspectedLeakCount, "suspected leak"))
	}
	printHost := func(host api.Host) { text.printRow("", host, "site "+host.Site, host.ID) }
	printSection(text, "Hosts whose ring persistently differs from this host's: run `ringlet status` on each", result.Disagreeing, printHost)
	printSection(text, "Hosts that run twice, and may share addresses: stop the copy's containers and daemon, and run `ringlet reset` there", result.Cloned, printHost)
	printSection(text, "Hosts with conflict alarms: run `ringlet status` on each", result.Alarmed, printHost)
	printSection(text, "Sites without a quorum: bring back their voters, or run `ringlet recover --inventory-command PROGRAM` if most are gone for good", result.SitesWithoutQuorum,
		func(site string) { text.printRow("", "site "+site) })
	if result.IsPlanBlocked {
		text.printLinef("  One of them decides the address plan, which cannot change until then.")
	}
	if result.HasUnfinishedRecovery {
		text.printRow()
		text.printLinef("A lost site is closed, and its space is locked: run `ringlet recover --inventory-command PROGRAM` until it succeeds.")
	}
	printSection(text, "Hosts that are reachable, but not checked because their namespace scan did not end: run `ringlet status` on each", result.Scanning, printHost)
	silent := slices.DeleteFunc(slices.Clone(result.Unreached), func(host api.Host) bool { return slices.Contains(result.Scanning, host) })
	printSection(text, "Hosts that did not answer, and are not checked", silent, printHost)
}

func (app *application) newClearConflictsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "clear-conflicts", Short: "Declare that no other host uses this host's quarantined addresses", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := postAndPrint(command.Context(), app, api.ClearConflictsPath, nil, func(text *printer, result api.ClearConflictsResult) {
				text.printLinef("Cleared %s. An alarm about a container ends when its address is released.", formatQuantity(result.ClearedCount, "quarantined range"))
			})
			return err
		},
	}
}
