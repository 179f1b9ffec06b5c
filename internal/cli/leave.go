package cli

import (
	"time"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
)

const leaveRetryInterval = 500 * time.Millisecond

func (app *application) newLeaveCommand() *cobra.Command {
	var timeout time.Duration
	var dataDirectory string
	command := &cobra.Command{
		Use: "leave", Short: "Give this host's space to its peers and stop the daemon; refused while allocations remain", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for deadline := time.Now().Add(timeout); ; time.Sleep(leaveRetryInterval) {
				_, err := client.Post[api.Empty](command.Context(), app.newClient(), api.LeavePath, nil)
				// An earlier attempt may have completed after its reply, and a termination hook may run twice.
				hasLeftEarlier := err != nil && timeout > 0 && isDaemonDown(err) && api.HasLeft(dataDirectory, app.runtimeDirectory)
				if err == nil || hasLeftEarlier {
					break
				}
				if !time.Now().Before(deadline) {
					return err
				}
			}
			return app.printResult(api.Empty{}, func(text *printer) {
				text.printLinef("This host has left the cluster. Its daemon does not start again until you run `ringlet reset`.")
			})
		},
	}
	command.Flags().DurationVar(&timeout, "wait", 0, "retry for this long, as while the last containers stop; for termination hooks")
	addDataDirectoryFlag(command.Flags(), &dataDirectory)
	return command
}
