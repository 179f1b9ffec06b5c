package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
)

func (app *application) newMembersCommand() *cobra.Command {
	return newQueryCommand(app, "members", "List the hosts of all sites", api.MembersPath, func(text *printer, list api.MemberList) {
		text.printRow("NAME", "SITE", "STATE", "OWNED", "ENDPOINT", "IDENTITY", "MACHINE")
		for _, member := range list.Members {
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
			"--destroyed asserts that the identity will never run again and that its containers\n" +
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
	return command
}

func printHostReport(text *printer, indent string, report api.HostReport) {
	text.printLinef("%s%s (site %s, identity %s): %s, owns %s",
		indent, report.String(), report.Site, report.ID, report.State, formatQuantity(report.OwnedCount, "address"))
	text.printLinef("%s  %s", indent, report.Explanation)
}

func (app *application) newRecoverCommand() *cobra.Command {
	var request api.RecoverRequest
	command := &cobra.Command{
		Use: "recover", Short: "Give new voters to a site that has lost a majority of them for good",
		Long: "Give new voters to every site that has lost a majority of them for good.\n\n" +
			"More than half of the hosts that are not listed in --destroyed must answer.\nThe space of the destroyed hosts returns once the others have answered too, at any later time.",
		Example: "  ringlet recover --no-unknown-daemons --destroyed c-001,c-002",
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				return fmt.Errorf("unexpected argument %q; list the hosts with commas, as --destroyed HOST,HOST", arguments[0])
			}
			for index, host := range request.Destroyed {
				request.Destroyed[index] = strings.TrimSpace(host)
			}
			_, err := postAndPrint(command.Context(), app, api.RecoverPath, request, func(text *printer, result api.RecoverResult) {
				if len(result.Sites) == 0 {
					text.printLinef("No site needed new voters.")
				}
				for _, site := range result.Sites {
					text.printLinef("Site %s has new voters.", site)
				}
				if len(result.Sites) > 0 {
					printSection(text, "The destroyed hosts' space returns once these hosts have answered or have been declared destroyed", result.Absent,
						func(host api.Host) { text.printRow("", host, "site "+host.Site, host.ID) })
				}
			})
			return err
		},
	}
	command.Flags().StringSliceVar(&request.Destroyed, "destroyed", nil, "every host that is gone for good with its containers, as `HOST,...`")
	command.Flags().BoolVar(&request.HasNoUnknownDaemons, "no-unknown-daemons", false, "confirm that silent hosts are down, not cut off, and that every machine that is no member will never run again (required)")
	return command
}
