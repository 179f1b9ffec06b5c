package cli

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"ringlet/internal/platform/fencehook"
)

func newFenceHookCommand() *cobra.Command {
	return &cobra.Command{
		Use: "fence-hook LIST", Short: "Act as a fence hook that reports the machines in LIST; fence-hook.sh calls it",
		Long: "Read a fence hook's input, and print the hosts whose machine IDs are in LIST: a file with\n" +
			"one ID on each line, or a directory with one entry named after each ID.\nFor every other active host, print \"ID exists\".\n\n" +
			"List a machine only when it will never run again. Listing one that is merely\nunreachable or powered off causes duplicate addresses.",
		Args: requireArguments(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, arguments []string) error {
			var input fencehook.Input
			if err := json.NewDecoder(command.InOrStdin()).Decode(&input); err != nil {
				return fmt.Errorf(`standard input is not {"hosts": [...]}: %w`, err)
			}
			lines, err := fencehook.AnswerFromList(input, arguments[0])
			for _, line := range lines {
				fmt.Fprintln(command.OutOrStdout(), line)
			}
			return err
		},
	}
}
