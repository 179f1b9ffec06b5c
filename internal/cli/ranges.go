package cli

import (
	"context"
	"fmt"
	"net/url"
	"reflect"
	"time"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
)

// fleetWatchInterval limits how often `routes --all --watch` makes the daemon scan its whole ring.
const fleetWatchInterval = time.Second

func (app *application) newRangesCommand() *cobra.Command {
	return &cobra.Command{
		Use: "ranges", Short: "List the owner of every range of the block", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ring, err := client.Get[api.Ring](command.Context(), app.newClient(), api.RingPath)
			if err != nil {
				return err
			}
			list, err := client.Get[api.MemberList](command.Context(), app.newClient(), api.MembersPath)
			if err != nil {
				return err
			}
			return app.printResult(ring, func(text *printer) { printRanges(text, ring, list.Members) })
		},
	}
}

func printRanges(text *printer, ring api.Ring, members []api.Member) {
	hostsByID := make(map[string]api.Host, len(members))
	for _, member := range members {
		hostsByID[member.ID] = member.Host
	}
	text.printRow("FIRST", "LAST", "OWNER", "SITE", "IDENTITY")
	for _, owned := range ring.Ranges {
		owner, isMember := hostsByID[owned.Owner]
		if !isMember {
			owner = api.Host{Name: "-", Site: "-"}
		}
		text.printRow(owned.First, owned.Last, owner.Name, owner.Site, owned.Owner)
	}
}

func (app *application) newRoutesCommand() *cobra.Command {
	var includesFleet, isWatch bool
	command := &cobra.Command{
		Use: "routes", Short: "Print this host's ranges as aggregated CIDRs, for a routing daemon", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.printRoutes(command.Context(), includesFleet, isWatch)
		},
	}
	command.Flags().BoolVar(&includesFleet, "all", false, "print the CIDRs of every host, each with its endpoint and name")
	command.Flags().BoolVar(&isWatch, "watch", false, "print the whole list, then an empty line, now and after each change")
	return command
}

func (app *application) printRoutes(ctx context.Context, includesFleet, isWatch bool) error {
	var previous api.Routes
	for {
		path := fmt.Sprintf("%s?all=%t&after=%s", api.RoutesPath, includesFleet, url.QueryEscape(previous.Revision))
		routes, err := client.Get[api.Routes](ctx, app.newClient(), path)
		if err == nil && !reflect.DeepEqual(routes.Hosts, previous.Hosts) {
			err = app.printResult(routes, func(text *printer) {
				printRouteList(text, routes, includesFleet)
				if isWatch {
					text.printRow()
				}
			})
		}
		if err != nil || !isWatch {
			return err
		}
		if previous = routes; includesFleet {
			time.Sleep(fleetWatchInterval)
		}
	}
}

func printRouteList(text *printer, routes api.Routes, includesFleet bool) {
	for _, host := range routes.Hosts {
		if host.Endpoint == "" {
			host.Endpoint = "-"
		}
		for _, cidr := range host.CIDRs {
			if includesFleet {
				text.printRow(cidr, host.Endpoint, host.String())
			} else {
				text.printRow(cidr)
			}
		}
	}
}
