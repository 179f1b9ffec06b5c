package cli

import (
	"cmp"
	"fmt"
	"net/netip"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/runtime/ipaddress"
)

func (app *application) newAllocateCommand() *cobra.Command {
	var addressText, pool string
	command := &cobra.Command{
		Use: "allocate ID", Short: "Give ID an address and print it; repeating returns the same address",
		Args: requireArguments(cobra.ExactArgs(1)), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			var requested netip.Addr
			if command.Flags().Changed("address") {
				if requested, err = ipaddress.Parse(addressText); err != nil {
					return err
				}
			}
			allocation, err := app.newClient().AllocateFromPool(command.Context(), arguments[0], pool, requested)
			if err != nil {
				return err
			}
			return app.printResult(allocation, func(text *printer) { text.printRow(allocation.Address) })
		},
	}
	command.Flags().StringVar(&addressText, "address", "", "claim this `IP`, from whichever host owns it")
	command.Flags().StringVar(&pool, "pool", "", "allocate from the pool `NAME` (default: outside all pools)")
	return command
}

func (app *application) newReleaseCommand() *cobra.Command {
	return &cobra.Command{
		Use: "release ID", Short: "Free the address of ID, if it holds one",
		Args: requireArguments(cobra.ExactArgs(1)), ValidArgsFunction: app.completeAllocationIDs,
		RunE: func(command *cobra.Command, arguments []string) error {
			id := arguments[0]
			_, lookupErr := client.Get[api.Allocation](command.Context(), app.newClient(), api.AllocationPrefix+url.PathEscape(id))
			// The release is unconditional: only its reply confirms that an earlier one is durable.
			if err := app.newClient().Release(command.Context(), id); err != nil {
				return err
			}
			if lookupErr != nil && api.ConvertError(lookupErr).Code == api.NotFound {
				command.PrintErrf("ringlet: no allocation of this host has the ID %q; `ringlet allocations` lists the IDs\n", id)
			}
			return app.printResult(api.Empty{}, func(*printer) {})
		},
	}
}

func (app *application) newAllocationsCommand() *cobra.Command {
	return newQueryCommand(app, "allocations", "List this host's allocations", api.AllocationsPath, func(text *printer, list api.AllocationList) {
		header := []any{"ADDRESS", "ID", "NAME", "IPV6"}
		if len(list.Allocations) == 0 || !list.Allocations[0].IPv6Address.IsValid() {
			header = header[:len(header)-1]
		}
		text.printRow(header...)
		for _, allocation := range list.Allocations {
			text.printRow([]any{allocation.Address, allocation.ID, cmp.Or(allocation.Name, "-"), allocation.IPv6Address}[:len(header)]...)
		}
	})
}

func (app *application) newLookupCommand() *cobra.Command {
	var timeText string
	command := &cobra.Command{
		Use: "lookup IP", Short: "Find the host and the container of an address, from any host",
		Args: requireArguments(cobra.ExactArgs(1)), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) error {
			address, err := ipaddress.Parse(arguments[0])
			if err != nil {
				return err
			}
			if command.Flags().Changed("at") {
				at, err := parseTime(timeText, time.Local)
				if err != nil {
					return err
				}
				return app.searchHistory(command.Context(), api.HistoryRequest{Address: address, At: at})
			}
			result, err := postAndPrint(command.Context(), app, api.LookupPath, api.LookupRequest{Address: address}, printLookupResult)
			if result.State == api.AddressUnknown {
				return fmt.Errorf("the owner of %s did not confirm its state; see `ringlet status`", address)
			}
			return err
		},
	}
	command.Flags().StringVar(&timeText, "at", "", "find the holder at this `time`: RFC 3339, or a local date and time")
	return command
}

func printLookupResult(text *printer, result api.LookupResult) {
	text.printRow("Address", result.Address)
	if result.IPv6Address.IsValid() {
		text.printRow("IPv6", result.IPv6Address)
	}
	text.printRow("State", result.State)
	if result.AllocationID != "" {
		text.printRow("Held by", result.AllocationID)
	}
	if result.Name != "" {
		text.printRow("Name", result.Name)
	}
	text.printRow("Host", fmt.Sprintf("%s (site %s, identity %s)", result.Owner, result.Owner.Site, result.Owner.ID))
}
