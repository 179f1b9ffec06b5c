// Command simulate runs the deterministic simulator. docs/internals/simulation.md
// describes its subcommands.
package main

import (
	"os"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "simulate", Short: "Run the protocol code on a virtual clock, network and disk", SilenceUsage: true}
	root.AddCommand(newCampaignCommand(), newWorkerCommand(), newTraceCommand(), newMutateCommand(), newWeekCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}
