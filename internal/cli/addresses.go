package cli

import (
	"net/netip"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
)

func (app *application) newAllocateCommand() *cobra.Command {
	var addressText string
	command := &cobra.Command{
		Use: "allocate ID", Short: "Give ID an address and print it; repeating returns the same address",
		Args: requireArguments(cobra.ExactArgs(1)), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			var requested netip.Addr
			if command.Flags().Changed("address") {
				if requested, err = parseAddress(addressText); err != nil {
					return err
				}
			}
			allocation, err := app.newClient().Allocate(command.Context(), arguments[0], requested)
			if err != nil {
				return err
			}
			return app.printResult(allocation, func(text *printer) { text.printRow(allocation.Address) })
		},
	}
	command.Flags().StringVar(&addressText, "address", "", "claim this `IP`, from whichever host owns it")
	return command
}

func (app *application) newReleaseCommand() *cobra.Command {
	return &cobra.Command{
		Use: "release ID", Short: "Free the address of ID, if it holds one",
		Args: requireArguments(cobra.ExactArgs(1)), ValidArgsFunction: app.completeAllocationIDs,
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := app.newClient().Release(command.Context(), arguments[0]); err != nil {
				return err
			}
			return app.printResult(api.Empty{}, func(*printer) {})
		},
	}
}

func (app *application) newAllocationsCommand() *cobra.Command {
	return newQueryCommand(app, "allocations", "List this host's allocations", api.AllocationsPath, func(text *printer, list api.AllocationList) {
		text.printRow("ADDRESS", "ID")
		for _, allocation := range list.Allocations {
			text.printRow(allocation.Address, allocation.ID)
		}
	})
}
