package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/core/replica"
)

const (
	// daemonStartTimeout lets a script run init directly after `ringlet daemon &`.
	daemonStartTimeout = 3 * time.Second
	daemonPollInterval = 20 * time.Millisecond
)

func (app *application) newInitCommand() *cobra.Command {
	var request api.InitRequest
	command := &cobra.Command{
		Use: "init", Short: "Found the cluster: once, on any host, with every seed running; safe to repeat", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			overview, err := app.waitForDaemon(command.Context())
			if err != nil {
				return err
			}
			_, err = postAndPrint(command.Context(), app, api.InitPath, request, func(text *printer, result api.InitResult) {
				printInitResult(text, result)
				printPeerProblems(text, "Hosts that were refused", listRefusals(&overview))
			})
			return err
		},
	}
	command.Flags().BoolVar(&request.NeedsImport, "import", false, "hand out no new address until ringlet import --finish")
	command.Flags().BoolVar(&request.IsStandalone, "standalone", false, "found a cluster although the daemon has no --join seeds")
	command.Flags().BoolVar(&request.WithoutToken, "without-token", false,
		"found a cluster although no host has the founding token of ringlet keygen; never use it in provisioning")
	addAllowRoutedFlag(command, &request.AllowsRouted)
	return command
}

func addAllowRoutedFlag(command *cobra.Command, allowsRouted *bool) {
	command.Flags().BoolVar(allowsRouted, "allow-routed", false, "accept addresses to which a host has a route, because no other machine uses them")
}

func (app *application) waitForDaemon(ctx context.Context) (api.Overview, error) {
	for deadline := time.Now().Add(daemonStartTimeout); ; time.Sleep(daemonPollInterval) {
		overview, err := client.Get[api.Overview](ctx, app.newClient(), api.OverviewPath)
		if !isDaemonDown(err) || time.Now().After(deadline) {
			return overview, err
		}
	}
}

func isDaemonDown(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED)
}

func listRefusals(overview *api.Overview) []api.PeerProblem {
	return slices.DeleteFunc(slices.Clone(overview.PeerProblems), func(problem api.PeerProblem) bool { return !problem.IsRefusal })
}

func printInitResult(text *printer, result api.InitResult) {
	if result.IsNew {
		text.printLinef("Founded cluster %s with %s.", result.ClusterID, formatQuantity(result.MemberCount, "host"))
	} else {
		text.printLinef("This host already belongs to cluster %s, which has %s.", result.ClusterID, formatQuantity(result.MemberCount, "host"))
	}
	text.printLinef("Set cluster-id = %q on every host, so that none can found a second cluster on this block.", result.ClusterID)
	if result.IsImporting {
		text.printLinef("Next: run `ringlet import PATH` or `ringlet import --empty` on every host, then `ringlet import --finish` on a seed.")
	}
}

// parseClusterID returns 0 for an empty text.
func parseClusterID(text string) (replica.ClusterID, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if text != "" && (err != nil || id == 0 || len(text) != len(replica.ClusterID(id).String())) {
		return 0, fmt.Errorf("--cluster-id %q is not the 16 hexadecimal digits that `ringlet init` and `ringlet status` print", text)
	}
	return replica.ClusterID(id), nil
}
