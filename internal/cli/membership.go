package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
)

func (app *application) newMembersCommand() *cobra.Command {
	return newQueryCommand(app, "members", "List the hosts of all sites", api.MembersPath, func(text *printer, list api.MemberList) {
		text.printRow("NAME", "SITE", "STATE", "OWNED", "ENDPOINT", "IDENTITY", "MACHINE")
		for _, member := range list.Members {
			if member.IsUnreachable && member.State == epoch.Active.String() {
				member.State = "unreachable"
			}
			if member.IsVoter {
				member.State += ",voter"
			}
			text.printRow(member.Name, member.Site, member.State, member.OwnedCount, member.Endpoint, member.ID, cmp.Or(member.MachineID, "-"))
		}
	})
}

func (app *application) newReclaimCommand() *cobra.Command {
	var request api.ReclaimRequest
	command := &cobra.Command{
		Use: "reclaim HOST...", Short: "Report what the return of a dead host's space needs, or record that it is destroyed",
		Long: "Report what the return of each HOST's space needs. HOST is an identity or an\nunambiguous name.\n\n" +
			"--destroyed takes identities only, because a replacement may have the same name.\n" +
			"It asserts that the identity will never run again and that its containers\n" +
			"are gone. An unreachable host may still be running: a false assertion can give one\naddress to two containers.",
		Args: requireArguments(cobra.MinimumNArgs(1)), ValidArgsFunction: app.completeHostNames,
		RunE: func(command *cobra.Command, hosts []string) error {
			request.Hosts = hosts
			result, err := postAndPrint(command.Context(), app, api.ReclaimPath, request, func(text *printer, result api.ReclaimResult) {
				for _, report := range result.Hosts {
					printHostReport(text, "", report)
				}
				printUncheckedHosts(text, result.Unchecked)
			})
			for _, report := range result.Hosts {
				if report.IsRefused && request.IsDestroyed {
					err = errors.Join(err, fmt.Errorf("no evidence was recorded for %q", report.String()))
				}
			}
			return err
		},
	}
	command.Flags().BoolVar(&request.IsDestroyed, "destroyed", false, "record that the hosts and their containers are gone for good")
	command.Flags().BoolVar(&request.SkipsSilent, "skip-silent", false, "ignore a later daemon on the same machine that went silent before it had joined")
	command.Flags().BoolVar(&request.IgnoresSandboxes, "ignore-sandboxes", false, "assert that the containers whose addresses no scan shows have none of these hosts")
	return command
}

func printHostReport(text *printer, indent string, report api.HostReport) {
	text.printLinef("%s%s (site %s, identity %s): %s, owns %s",
		indent, report.String(), report.Site, report.ID, report.State, formatQuantity(report.OwnedCount, "address"))
	text.printLinef("%s  %s", indent, report.Explanation)
}
