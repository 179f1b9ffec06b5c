package cli

import (
	"cmp"
	"fmt"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
)

// newPlanCommands returns the commands that show and change the address plan.
func (app *application) newPlanCommands() []*cobra.Command {
	blockCommand := &cobra.Command{Use: "block", Short: "List the cluster's blocks, add one, or enable IPv6", Args: cobra.NoArgs}
	// Cobra checks Args only for a command that can run.
	blockCommand.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	var allowsRouted bool
	enableIPv6 := app.newPlanChangeCommand("enable-ipv6 PREFIX", "Give every allocation a second address, from PREFIX", printBlocks,
		func(prefix netip.Prefix) (api.PlanChange, error) {
			return api.PlanChange{IPv6Prefix: prefix, AllowsRouted: allowsRouted}, nil
		})
	addAllowRoutedFlag(enableIPv6, &allowsRouted)
	blockCommand.AddCommand(app.newBlockAddCommand(), newQueryCommand(app, "list", "List the cluster's blocks", api.PlanPath, printBlocks), enableIPv6)

	var isStatic, isShared bool
	reserve := app.newPlanChangeCommand("reserve CIDR", "Stop every host from allocating CIDR, and name the containers in it", printReservations,
		func(prefix netip.Prefix) (api.PlanChange, error) {
			return api.PlanChange{Reserved: &api.Reservation{CIDR: prefix, IsStatic: isStatic, IsShared: isShared}}, nil
		})
	reserve.Flags().BoolVar(&isStatic, "static", false, "still give an address of CIDR to a request that names it")
	reserve.Flags().BoolVar(&isShared, "shared", false, "CIDR is one address that several hosts have on their own interfaces")
	reserve.MarkFlagsMutuallyExclusive("static", "shared")
	unreserve := app.newPlanChangeCommand("unreserve CIDR", "End a reservation", printReservations,
		func(prefix netip.Prefix) (api.PlanChange, error) { return api.PlanChange{Unreserved: prefix}, nil })
	return []*cobra.Command{blockCommand, app.newPoolCommand(), reserve, unreserve, newQueryCommand(app, "reservations", "List the reservations", api.PlanPath, printReservations)}
}

func (app *application) newBlockAddCommand() *cobra.Command {
	var gateway string
	var exclusions []string
	var allowsRouted bool
	command := app.newPlanChangeCommand("add CIDR", "Add a block to the running cluster; safe to repeat", printBlocks,
		func(prefix netip.Prefix) (api.PlanChange, error) {
			added, err := parseBlockOptions(gateway, exclusions)
			added.CIDR = prefix
			return api.PlanChange{AddedBlock: &added, AllowsRouted: allowsRouted}, err
		})
	command.Long = command.Short + ".\nA block is permanent. Prepare CNI bridge networks and Docker networks first: see address-plan.md."
	command.Flags().StringVar(&gateway, "gateway", "", "gateway `IP` of the block (default: the first address after its network address)")
	command.Flags().StringSliceVar(&exclusions, "exclude", nil, "`CIDR` or address that is never allocated; repeatable")
	addAllowRoutedFlag(command, &allowsRouted)
	return command
}

// newPlanChangeCommand returns a command whose one argument is a CIDR.
func (app *application) newPlanChangeCommand(use, description string, format func(*printer, api.Plan), buildChange func(netip.Prefix) (api.PlanChange, error)) *cobra.Command {
	var skipsSilent bool
	changeCommand := &cobra.Command{
		Use: use, Short: description, Args: requireArguments(cobra.ExactArgs(1)), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) error {
			prefix, err := parsePrefixOrAddress(arguments[0])
			if err != nil {
				return err
			}
			change, err := buildChange(prefix)
			if err != nil {
				return err
			}
			change.SkipsSilent = skipsSilent
			_, err = postAndPrint(command.Context(), app, api.PlanChangePath, change, func(text *printer, result api.PlanChangeResult) {
				format(text, result.Plan)
				printSection(text, "Containers that keep a reserved address until they release it", result.Holders, func(holder api.ReservedHolder) {
					text.printRow("", holder.Address, cmp.Or(holder.AllocationID, unallocatedHolderLabel), holder.Host)
				})
				printSection(text, "Hosts with IPv6 disabled, whose containers get only IPv4", result.WithoutIPv6, func(host api.Host) { text.printRow("", host, "site "+host.Site) })
				printUncheckedHosts(text, result.Unchecked)
			})
			return err
		},
	}
	changeCommand.Flags().BoolVar(&skipsSilent, "skip-silent", false, "proceed without the hosts that do not answer, because none of them uses the addresses")
	return changeCommand
}

// parseBlockOptions parses the values of --gateway and --exclude.
func parseBlockOptions(gateway string, exclusions []string) (options api.Block, err error) {
	if gateway != "" {
		if options.Gateway, err = parseAddress(gateway); err != nil {
			return options, fmt.Errorf("--gateway: %w", err)
		}
	}
	for _, text := range exclusions {
		exclusion, err := parsePrefixOrAddress(text)
		if err != nil {
			return options, fmt.Errorf("--exclude %w", err)
		}
		options.Exclusions = append(options.Exclusions, exclusion)
	}
	return options, nil
}

func parsePrefixOrAddress(text string) (netip.Prefix, error) {
	if address, err := parseAddress(text); err == nil {
		return netip.PrefixFrom(address, address.BitLen()), nil
	}
	prefix, err := netip.ParsePrefix(strings.TrimSpace(text))
	if err != nil {
		return prefix, fmt.Errorf("%.100q is neither a CIDR nor an address", text)
	}
	return prefix, nil
}

func printBlocks(text *printer, plan api.Plan) {
	text.printRow("CIDR", "GATEWAY", "NEVER ALLOCATED")
	for _, listed := range plan.Blocks {
		text.printRow(listed.CIDR, listed.Gateway, strings.Trim(fmt.Sprint(listed.Exclusions), "[]"))
	}
	if plan.IPv6Prefix.IsValid() {
		text.printLinef("IPv6 prefix: %s", plan.IPv6Prefix)
	}
	if plan.DecidingSite != "" {
		text.printLinef("Site %s decides changes.", plan.DecidingSite)
	}
}

func printReservations(text *printer, plan api.Plan) {
	text.printRow("CIDR", "ALLOCATED")
	for _, reservation := range plan.Reservations {
		policy := "never"
		if reservation.IsShared {
			policy = "never (shared by hosts)"
		} else if reservation.IsStatic {
			policy = "on request"
		}
		text.printRow(reservation.CIDR, policy)
	}
}
