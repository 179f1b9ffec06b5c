package rollout

import (
	"context"
	"errors"
	"fmt"
	"net/netip"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/platform/routetable"
	"ringlet/internal/runtime/kubernetes/kubeapi"
)

// routingSettings are the settings of a daemon that decide which other nodes it can exchange packets with.
type routingSettings struct {
	// mode is --install-routes.
	mode                   string
	acceptsVXLAN, runsBIRD bool
}

func parseRoutingSettings(variables []string) routingSettings {
	settings := routingSettings{
		mode:     findVariable(variables, "RINGLET_INSTALL_ROUTES"),
		runsBIRD: findVariable(variables, "RINGLET_BGP_SOCKET") != "",
	}
	settings.acceptsVXLAN = settings.sendsVXLAN() || findVariable(variables, "RINGLET_ACCEPT_VXLAN") == "true"
	return settings
}

func (s routingSettings) sendsVXLAN() bool { return s.mode == "auto" || s.mode == "vxlan" }

func (s routingSettings) routesToPeers() bool { return s.sendsVXLAN() || s.mode == "all" }

// findMissingValue returns the value that a node with receiver lacks for the packets of a node with sender, or "".
func findMissingValue(sender, receiver routingSettings) string {
	// Where "all" works, "auto" takes the same path.
	hasSamePath := sender.mode == "auto" && receiver.mode == "all"
	switch {
	case sender.mode == "own" && sender.runsBIRD && receiver.routesToPeers() && !receiver.runsBIRD:
		return "routing.bgp.peers"
	case sender.sendsVXLAN() && !receiver.acceptsVXLAN && !hasSamePath && (receiver.mode == "own" || receiver.mode == "all"):
		return "routing.acceptVXLAN=true"
	}
	return ""
}

// checkRoutingStep returns an error unless nodes with previous and nodes with next can reach each other.
func checkRoutingStep(previous, next routingSettings) error {
	if value := findMissingValue(previous, next); value != "" {
		return fmt.Errorf("the nodes that the rollout has yet to reach need %s in the new revision", value)
	}
	if value := findMissingValue(next, previous); value != "" {
		return fmt.Errorf("the new routing.mode needs %s in the revision that the nodes run", value)
	}
	return nil
}

// CheckRouting returns an error if a daemon with environment would lose pods' traffic that the running one carries.
// It reads only configuration, so a split or a failed peer does not change the result. The chart's templates have
// the same steps, but Helm renders none for a rollback, and Argo CD renders them without the installed release.
func (p *Pod) CheckRouting(ctx context.Context, environment []string, running RunningDaemon) error {
	previous, next := parseRoutingSettings(p.LoadRevision().Variables), parseRoutingSettings(environment)
	if running.Status.MemberCount == 1 || previous == next {
		return nil
	}
	err := checkRoutingStep(previous, next)
	if err != nil {
		err = fmt.Errorf("this revision skips a step between two routing modes: %w; "+
			"go back to the revision that the nodes run, and then take one step at a time", err)
	} else if next.mode == "all" && (previous.sendsVXLAN() || previous.mode == "own") {
		err = checkPeersAreOnLink(ctx, running.Client)
	}
	if err == nil {
		return nil
	}
	// A node that was down during the steps must follow the others.
	isFollowing, statusErr := p.Server.HasUpdatedHalfOfNodes(ctx, "ringlet")
	if isFollowing {
		return nil
	}
	return errors.Join(err, statusErr)
}

func checkPeersAreOnLink(ctx context.Context, daemonClient *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, kubeapi.Timeout)
	defer cancel()
	routes, err := client.Get[api.Routes](ctx, daemonClient, api.RoutesPath+"?all=true")
	if err != nil {
		return fmt.Errorf("read the routes of the running daemon: %w", err)
	}
	table, err := routetable.Open()
	if err != nil {
		return err
	}
	defer table.Close()
	return findRoutedPeer(routes.Hosts, table.FindPath)
}

// findRoutedPeer returns an error that names a host behind a router. No mode reaches a host without any route.
func findRoutedPeer(hosts []api.HostRoutes, findPath func(netip.Addr) routetable.Path) error {
	for _, host := range hosts {
		endpoint, err := netip.ParseAddrPort(host.Endpoint)
		if err != nil {
			continue // A former member has no endpoint.
		}
		if path := findPath(endpoint.Addr()); path.OutputIndex != 0 && path.DeviceIndex == 0 {
			return fmt.Errorf("routing.mode is direct, which cannot reach the pods of %q, because its address %s "+
				"is behind a router; use auto, vxlan or bgp", host.Name, endpoint.Addr())
		}
	}
	return nil
}
