package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
)

// newPoolCommand returns the commands that show and change the pools.
func (app *application) newPoolCommand() *cobra.Command {
	command := &cobra.Command{Use: "pool", Short: "List the named pools, add one, or remove one", Args: cobra.NoArgs}
	// Cobra checks Args only for a command that can run.
	command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	command.AddCommand(app.newPoolAddCommand(), app.newPoolRemoveCommand(), &cobra.Command{
		Use: "list", Short: "List the pools, and their use in each site", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := postAndPrint(command.Context(), app, api.PoolUsagePath, api.Empty{}, printPoolUsage)
			return err
		},
	})
	return command
}

func (app *application) newPoolAddCommand() *cobra.Command {
	var request api.PoolAddition
	var masquerades bool
	command := &cobra.Command{
		Use: "add NAME CIDR", Short: "Keep CIDR for the requests that name the pool; safe to repeat",
		Args: requireArguments(cobra.ExactArgs(2)), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			request.Name = arguments[0]
			request.CIDR, err = parsePrefixOrAddress(arguments[1])
			if err != nil {
				return err
			}
			if command.Flags().Changed("masquerade") {
				request.Masquerades = &masquerades
			}
			_, err = postAndPrint(command.Context(), app, api.PoolAddPath, request, printPoolChange)
			return err
		},
	}
	command.Long = command.Short + ".\nCIDR must lie in a block. Repeat the command with another CIDR to enlarge the pool."
	command.Flags().StringVar(&request.Site, "site", "", "let only the hosts of `SITE` use the pool")
	command.Flags().BoolVar(&masquerades, "masquerade", false, "let hosts that masquerade also hide the pool's addresses")
	return command
}

func (app *application) newPoolRemoveCommand() *cobra.Command {
	return &cobra.Command{
		Use: "remove NAME", Short: "Stop allocating from a pool, and end it once it is unused; safe to repeat",
		Args: requireArguments(cobra.ExactArgs(1)), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) error {
			request := api.PoolRemoval{Name: arguments[0]}
			declared, err := app.newClient().ListDeclaredPools(command.Context())
			if err != nil {
				return fmt.Errorf("cannot tell whether the Helm chart still declares %q; run the command on a node "+
					"that reaches the API server: %w", request.Name, err)
			}
			if slices.Contains(declared, request.Name) {
				return fmt.Errorf("the chart's value pools declares %q, so the nodes would add it again; "+
					"delete that entry with `helm upgrade` first", request.Name)
			}
			result, err := postAndPrint(command.Context(), app, api.PoolRemovePath, request, printPoolChange)
			if result.WasAbsent {
				command.PrintErrf("ringlet: the cluster has no pool %q\n", request.Name)
			}
			return err
		},
	}
}

func printPools(text *printer, pools []api.Pool) {
	text.printRow("POOL", "CIDR", "STATE", "SITE", "MASQUERADE")
	for _, pool := range pools {
		for _, listed := range pool.Ranges {
			cidrs := strings.TrimSpace(listed.CIDR.String() + " " + strings.Trim(fmt.Sprint(listed.IPv6CIDRs), "[]"))
			masquerade := "no"
			if pool.Masquerades {
				masquerade = "yes"
			}
			text.printRow(pool.Name, cidrs, listed.State, cmp.Or(pool.Site, "all"), masquerade)
		}
	}
}

// unallocatedHolderLabel replaces the ID of an address that an interface has without an allocation.
const unallocatedHolderLabel = "(no allocation)"

func printPoolChange(text *printer, result api.PoolChangeResult) {
	printPools(text, result.Pools)
	printSection(text, "Containers that are not in the pool, but keep an address of it until they release it", result.Holders,
		func(holder api.ReservedHolder) {
			text.printRow("", holder.Address, cmp.Or(holder.AllocationID, unallocatedHolderLabel), cmp.Or(holder.Name, "-"), holder.Host)
		})
}

func printPoolUsage(text *printer, list api.PoolUsageList) {
	var pools []api.Pool
	for _, usage := range list.Pools {
		pools = append(pools, usage.Pool)
	}
	printPools(text, pools)
	if len(pools) == 0 {
		return
	}
	text.printRow()
	text.printRow("POOL", "SITE", "ALLOCATED", "FREE", "HOSTS")
	var notes []string
	for _, usage := range list.Pools {
		for _, site := range usage.Sites {
			text.printRow(usage.Name, site.Site,
				formatCount(site.AllocatedCount), formatCount(site.FreeCount), formatCount(site.HostCount))
			subject := fmt.Sprintf("In site %s, pool %s has", site.Site, usage.Name)
			if site.ForeignCount > 0 {
				notes = append(notes, fmt.Sprintf("%s %s from before `pool add`; repeat that command for the list.",
					subject, formatQuantity(site.ForeignCount, "allocation")))
			}
			if site.FreeCount < site.HostCount {
				notes = append(notes, subject+" fewer free addresses than hosts, so starts wait for a peer.")
			}
		}
	}
	printSection(text, "Notes", notes, func(note string) { text.printLinef("  %s", note) })
	printSection(text, "Hosts that did not answer, whose addresses are not counted", list.Unreached,
		func(host api.Host) { text.printRow("", host, "site "+host.Site) })
}

// printPoolStatus prints the pools as one host knows them.
func printPoolStatus(text *printer, pools []api.PoolStatus) {
	printSection(text, "Pools", pools, func(pool api.PoolStatus) {
		usage := fmt.Sprintf("%s allocated and %s free on this host", formatCount(pool.AllocatedCount), formatCount(pool.FreeCount))
		if pool.ReachableFreeCount != nil {
			usage += fmt.Sprintf("; about %s of %s free in reach", formatCount(min(*pool.ReachableFreeCount, pool.Size)), formatCount(pool.Size))
		}
		text.printRow("  "+pool.Name, usage)
	})
}
