package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
)

// waitSections holds the title of each reason, in the order of the output.
var waitSections = []struct {
	reason api.WaitReason
	title  string
}{
	{api.WaitUnlistedHost, "Running hosts that the inventory lacks: add their names to it"},
	{api.WaitForce, "No site has a quorum: start the silent machines, or pass --force, which admits new hosts but locks all space until they answer"},
	{api.WaitQuorum, "Sites whose voters are in the inventory but silent: start or reconnect them, or remove the destroyed ones from the inventory"},
	{api.WaitSilentMachine, "Listed machines that are silent: start each, remove it from the inventory if it is destroyed or has left, " +
		"or list its identity, as that machine itself last showed it, instead of its name (one that is also a silent member must run once first)"},
	{api.WaitUnconfirmedMachine, "Listed machines that answered while they were unconfirmed: each must run for a minute once no listed machine is silent"},
	{api.WaitUnsettledMember, "Silent members that may hold a record of the lost site: start each, or run `ringlet reclaim IDENTITY --destroyed` if it is gone for good"},
	{api.WaitJoiningHost, "Listed machines that have not finished joining: `ringlet status` on each says why"},
	{api.WaitScan, "Hosts without a complete scan of their interfaces: `ringlet status` on each says why"},
	{api.WaitRound, "Sites whose voters have yet to record a step: this needs no action"},
}

// recoverCommand is one run of `ringlet recover`.
type recoverCommand struct {
	app              *application
	inventoryProgram string
	isForced         bool
	ignoresSandboxes bool
	timeout          time.Duration
	previousPollID   string
}

func (app *application) newRecoverCommand() *cobra.Command {
	run := &recoverCommand{app: app}
	command := &cobra.Command{
		Use: "recover --inventory-command PROGRAM", Short: "Return the space of a site that has lost a majority of its voters for good",
		Long: "Return the space of every site that has lost a majority of its voters for good.\n" +
			"The site's surviving hosts keep their addresses and keep allocating.\n\n" +
			"PROGRAM is an executable or a shell command. It must print the host name of every\n" +
			"machine of the cluster, in all sites, one per line, also of those that are powered\n" +
			"off or cut off. You assert that every other machine will never run again and that\n" +
			"its containers are gone: a false assertion can give one address to two containers.\n" +
			"Never derive the list from `ringlet members` or from Kubernetes Nodes.\n\n" +
			"Each listed machine must answer once while the command runs, not all at the same time.\n" +
			"One that stays unconfirmed must also run after all others have answered.\n" +
			"For a machine that must stay off and has not been reinstalled, PROGRAM may print its\n" +
			"identity (`host_id` in its own `ringlet status --json`) instead of its name. Never look\n" +
			"an identity up by name: another machine may have had that name. If the command\n" +
			"also names that machine as a silent member, it must run once first.\n\n" +
			"The command is safe to interrupt and to repeat. After --timeout it names what it\nwaits for, and exits with 2.",
		Example: "  ringlet recover --inventory-command /usr/local/bin/list-machines",
		Args:    requireArguments(cobra.ExactArgs(0)),
		RunE: func(command *cobra.Command, _ []string) error {
			if strings.TrimSpace(run.inventoryProgram) == "" {
				return errors.New("--inventory-command is required; see `ringlet recover --help`")
			}
			return run.repeatSteps(command.Context(), command.ErrOrStderr())
		},
	}
	command.Flags().StringVar(&run.inventoryProgram, "inventory-command", "", "`PROGRAM` that prints every existing machine of the cluster (required)")
	command.Flags().BoolVar(&run.isForced, "force", false, "close the last site although a listed machine is silent")
	command.Flags().BoolVar(&run.ignoresSandboxes, "ignore-sandboxes", false, "assert that the containers whose addresses no scan shows have none of the cluster")
	command.Flags().DurationVar(&run.timeout, "timeout", 2*time.Minute, "how long to wait for hosts")
	return command
}

func (c *recoverCommand) repeatSteps(ctx context.Context, diagnostics io.Writer) error {
	closedSites, reportedProgress := []string{}, ""
	for deadline := time.Now().Add(c.timeout); ; {
		result, err := c.takeStep(ctx, diagnostics)
		if err != nil {
			return err
		}
		closedSites = append(closedSites, result.ClosedSites...)
		if result.IsComplete || time.Now().After(deadline) {
			result.ClosedSites = closedSites
			return c.reportResult(result)
		}
		if progress := describeProgress(result); progress != reportedProgress && !c.app.usesJSON {
			reportedProgress = progress
			_, _ = fmt.Fprintln(diagnostics, progress)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(progressInterval):
		}
	}
}

// takeStep reads the inventory after the poll, so that it includes every machine that was installed until then.
func (c *recoverCommand) takeStep(ctx context.Context, diagnostics io.Writer) (api.RecoverResult, error) {
	poll, err := client.Post[api.RecoverPoll](ctx, c.app.newClient(), api.RecoverPollPath, nil)
	if err != nil {
		return api.RecoverResult{}, err
	}
	inventory, err := readInventory(ctx, c.inventoryProgram, diagnostics)
	if err != nil {
		return api.RecoverResult{}, fmt.Errorf("--inventory-command %q: %w", c.inventoryProgram, err)
	}
	request := api.RecoverRequest{
		PollID: poll.PollID, PreviousPollID: c.previousPollID, Inventory: inventory, IsForced: c.isForced, IgnoresSandboxes: c.ignoresSandboxes,
	}
	c.previousPollID = poll.PollID
	return client.Post[api.RecoverResult](ctx, c.app.newClient(), api.RecoverPath, request)
}

func describeProgress(result api.RecoverResult) string {
	first := result.Awaited[0]
	progress := fmt.Sprintf("%s locked; waiting for %q (%s)", formatQuantity(result.LockedCount, "address"),
		cmp.Or(first.Name, first.ID, "site "+first.Site), strings.ReplaceAll(string(first.Reason), "_", " "))
	if len(result.Awaited) > 1 {
		progress += fmt.Sprintf(" and %s more", formatCount(len(result.Awaited)-1))
	}
	return progress
}

func (c *recoverCommand) reportResult(result api.RecoverResult) error {
	err := c.app.printResult(result, func(text *printer) {
		for _, site := range result.ClosedSites {
			text.printLinef("Site %s had lost its quorum, and was closed. Its surviving and new hosts join again by themselves.", site)
		}
		if result.IsComplete {
			text.printLinef("No site is lost, and no address waits for a recovery. Check that this address plan has your latest changes:")
			printBlocks(text, result.Plan)
			printSection(text, "Reservations", result.Plan.Reservations, func(reservation api.Reservation) { text.printRow("", reservation.CIDR) })
			if len(result.Plan.Pools) > 0 {
				text.printRow()
				printPools(text, result.Plan.Pools)
			}
			return
		}
		text.printLinef("The recovery has not finished. Locked addresses: %s.", formatCount(result.LockedCount))
		for _, section := range waitSections {
			awaited := slices.DeleteFunc(slices.Clone(result.Awaited), func(wait api.RecoverWait) bool { return wait.Reason != section.reason })
			printSection(text, section.title, awaited, func(wait api.RecoverWait) {
				text.printRow("", "site "+cmp.Or(wait.Site, "unknown"), wait.Name, wait.ID)
			})
		}
	})
	if err != nil || result.IsComplete {
		return err
	}
	return missingAnswersError{fmt.Errorf("the recovery did not finish within %s; repeat the command", c.timeout)}
}
