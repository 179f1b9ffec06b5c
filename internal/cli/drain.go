package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
)

const (
	// drainTimeout limits the wait for the free addresses, and drainVoteTimeout that for the rounds that move the votes.
	drainTimeout      = 5 * time.Second
	drainVoteTimeout  = 30 * time.Second
	drainPollInterval = 50 * time.Millisecond
)

func (app *application) newDrainCommand() *cobra.Command {
	var request api.DrainRequest
	command := &cobra.Command{
		Use: "drain", Short: "Give this host's free space and votes to its peers before its removal; it still serves starts",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for startedAt, emptyAt := time.Now(), time.Now(); ; time.Sleep(drainPollInterval) {
				result, err := client.Post[api.DrainResult](command.Context(), app.newClient(), api.DrainPath, request)
				if result.RemainingCount == 0 {
					emptyAt = time.Now()
				}
				switch {
				case err != nil:
					return err
				case result == api.DrainResult{}:
					return app.printDrainResult(request, result)
				case time.Since(emptyAt) >= drainTimeout || time.Since(startedAt) >= drainVoteTimeout:
					return explainUnfinishedDrain(result)
				}
			}
		},
	}
	command.Flags().BoolVar(&request.Cancels, "cancel", false, "end the drain, so that the host keeps free space and votes again")
	return command
}

func explainUnfinishedDrain(result api.DrainResult) error {
	var reasons []string
	if result.RemainingCount > 0 {
		reasons = append(reasons, fmt.Sprintf("no peer of this site has taken the free addresses within %s, because each is unreachable, drained or leaving", drainTimeout))
	}
	if result.RemainingVote != "" {
		reasons = append(reasons, "do not terminate this host yet: "+result.RemainingVote)
	}
	return fmt.Errorf("the host stays drained and keeps trying, but %s", strings.Join(reasons, "; "))
}

func (app *application) printDrainResult(request api.DrainRequest, result api.DrainResult) error {
	return app.printResult(result, func(text *printer) {
		if request.Cancels {
			text.printLinef("This host keeps free space again, and may vote.")
		} else {
			text.printLinef("This host keeps no free space until `ringlet drain --cancel`, and no quorum needs it now.")
		}
	})
}
