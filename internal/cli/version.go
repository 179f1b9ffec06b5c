package cli

import (
	"github.com/spf13/cobra"

	"ringlet/internal/api"
)

func (app *application) newClusterVersionCommand() *cobra.Command {
	var request api.ClusterVersionRequest
	sendRequest := func(command *cobra.Command, _ []string) error {
		request.ShouldRaise = command.Name() == "raise"
		_, err := postAndPrint(command.Context(), app, api.ClusterVersionPath, request, printClusterVersion)
		return err
	}
	raise := &cobra.Command{
		Use: "raise", Short: "Enable this release's replicated features; older daemons are refused from then on", Args: cobra.NoArgs, RunE: sendRequest,
	}
	raise.Flags().BoolVar(&request.IsForced, "force", false, "raise it although some hosts run an older daemon, or most hosts of a site do not answer")
	command := &cobra.Command{
		Use: "cluster-version", Short: "Show the cluster version, and the hosts that are not upgraded", Args: cobra.NoArgs, RunE: sendRequest,
	}
	command.AddCommand(raise)
	return command
}

func printClusterVersion(text *printer, result api.ClusterVersion) {
	text.printLinef("The cluster version is %d. This daemon supports up to %d.", result.Version, result.MaxVersion)
	printHost := func(host api.Host) { text.printLinef("  %s", host) }
	printSection(text, "Hosts that run an older daemon", result.Outdated, printHost)
	printSection(text, "Hosts that did not answer", result.Unreached, printHost)
}
