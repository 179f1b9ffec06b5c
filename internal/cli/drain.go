package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
)

const (
	drainTimeout      = 5 * time.Second
	drainPollInterval = 50 * time.Millisecond
)

func (app *application) newDrainCommand() *cobra.Command {
	var request api.DrainRequest
	command := &cobra.Command{
		Use: "drain", Short: "Give this host's free space to its peers before its removal; it still serves starts",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for deadline := time.Now().Add(drainTimeout); time.Now().Before(deadline); time.Sleep(drainPollInterval) {
				result, err := client.Post[api.DrainResult](command.Context(), app.newClient(), api.DrainPath, request)
				if err != nil {
					return err
				}
				if result.RemainingCount == 0 {
					return app.printDrainResult(request, result)
				}
			}
			return fmt.Errorf("no peer of this site has taken the free addresses within %s, because each is "+
				"unreachable, drained or leaving; the host stays drained and keeps offering them", drainTimeout)
		},
	}
	command.Flags().BoolVar(&request.Cancels, "cancel", false, "end the drain, so that the host keeps free space again")
	return command
}

func (app *application) printDrainResult(request api.DrainRequest, result api.DrainResult) error {
	return app.printResult(result, func(text *printer) {
		if request.Cancels {
			text.printLinef("This host keeps free space again.")
		} else {
			text.printLinef("This host keeps no free space until `ringlet drain --cancel` or a restart of its daemon.")
		}
	})
}
