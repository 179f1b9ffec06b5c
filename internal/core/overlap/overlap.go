// Package overlap finds the other uses of the addresses that an address plan gives to
// containers. It is the one check of init, joining and every change of the plan.
package overlap

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"go4.org/netipx"

	"ringlet/internal/core/block"
)

// maxFindingCount limits the findings of one host.
const maxFindingCount = 8

// uniqueLocalPrefixLength is that of fc00::/7.
const uniqueLocalPrefixLength = 7

// specialRanges cannot hold a container's address. The rest of 240.0.0.0/4 can, on Linux.
var specialRanges = []Finding{
	{SpecialRange, netip.MustParsePrefix("0.0.0.0/8"), "unspecified"},
	{SpecialRange, netip.MustParsePrefix("127.0.0.0/8"), "loopback"},
	{SpecialRange, netip.MustParsePrefix("169.254.0.0/16"), "link-local"},
	{SpecialRange, netip.MustParsePrefix("224.0.0.0/4"), "multicast"},
	{SpecialRange, netip.MustParsePrefix("255.255.255.252/30"), "broadcast"},
}

// foreignBridges always have an allocator of their own, even if their address is a block's gateway.
var foreignBridges = []string{"docker0", "podman0", "lxcbr0", "lxdbr0", "virbr0"}

// Network is the configuration of a host's own network namespace.
type Network struct {
	// Endpoint is the HOST:PORT that peers dial.
	Endpoint     string
	ServiceCIDRs []netip.Prefix
	Interfaces   []Interface
	// Routes holds the destinations of the routes that Ringlet has not installed.
	Routes []netip.Prefix
	// LacksIPv6 means that a new interface gets no IPv6.
	LacksIPv6 bool
	// Err is not nil if ServiceCIDRs, Interfaces or Routes are incomplete.
	Err error
}

// AddServiceCIDRs adds the result of a request to Kubernetes.
func (n *Network) AddServiceCIDRs(prefixes []netip.Prefix, err error) {
	if err != nil && n.Err == nil {
		n.Err = fmt.Errorf("cannot read the address ranges of the Kubernetes Services: %w", err)
	}
	isKnown := func(prefix netip.Prefix) bool { return slices.Contains(n.ServiceCIDRs, prefix) }
	n.ServiceCIDRs = slices.Concat(n.ServiceCIDRs, slices.DeleteFunc(prefixes, isKnown))
}

// Interface is one address of an interface, with its prefix length.
type Interface struct {
	Name    string
	Address netip.Prefix
}

// Reader returns the local Network, without Endpoint. It keeps the routes that isRelevant selects, and
// reads none if that is nil. It may block, and is safe for concurrent use.
type Reader func(isRelevant func(route netip.Prefix) bool) Network

// Addition holds the addresses that a plan newly gives to containers.
type Addition struct {
	plan      *block.Plan
	addresses *netipx.IPSet
}

// ComputeAddition returns the addresses that are usable in next and not in previous, which may be nil.
func ComputeAddition(previous, next *block.Plan) Addition {
	var builder netipx.IPSetBuilder
	builder.AddSet(collectUsable(next))
	if previous != nil {
		builder.RemoveSet(collectUsable(previous))
	}
	addresses, _ := builder.IPSet() // A plan has only valid prefixes.
	return Addition{next, addresses}
}

// IsEmpty reports whether no address becomes usable.
func (a Addition) IsEmpty() bool { return len(a.addresses.Ranges()) == 0 }

func collectUsable(plan *block.Plan) *netipx.IPSet {
	var builder netipx.IPSetBuilder
	for _, prefix := range plan.ListPrefixes() {
		builder.AddPrefix(prefix)
	}
	reserved, _ := plan.ListUnavailable()
	for span := range reserved.Spans() {
		for _, prefix := range plan.ToPrefixes(span) {
			builder.RemovePrefix(prefix)
		}
	}
	usable, _ := builder.IPSet() // A plan has only valid prefixes.
	return usable
}

// OverlapsRoute ignores a default route, and the parts into which a VPN splits one.
func (a Addition) OverlapsRoute(route netip.Prefix) bool {
	minLength := block.MinPrefixLength
	if route.Addr().Is6() {
		minLength = uniqueLocalPrefixLength
	}
	return route.Bits() >= minLength && a.addresses.OverlapsPrefix(route)
}

// FindOverlaps returns the uses of the added addresses in network, those of the highest Kind first.
func (a Addition) FindOverlaps(network Network) Findings {
	var findings Findings
	addIf := func(isFound bool, finding Finding) {
		if isFound {
			findings = append(findings, finding)
		}
	}
	if network.Err != nil {
		findings = append(findings, Finding{Kind: Unreadable, Detail: network.Err.Error()})
	}
	for _, special := range specialRanges {
		addIf(a.addresses.OverlapsPrefix(special.Prefix), special)
	}
	endpoint, _ := netip.ParseAddrPort(network.Endpoint) // A host name is inside no block.
	addIf(a.addresses.Contains(endpoint.Addr()), Finding{Kind: Endpoint, Prefix: netip.PrefixFrom(endpoint.Addr(), endpoint.Addr().BitLen())})
	for _, prefix := range network.ServiceCIDRs {
		addIf(a.addresses.OverlapsPrefix(prefix), Finding{Kind: ServiceCIDR, Prefix: prefix})
	}
	// isExplained holds the networks whose routes are no further finding.
	isExplained := map[netip.Prefix]bool{}
	for _, configured := range network.Interfaces {
		kind := a.classifyInterface(configured)
		addIf(kind != 0, Finding{kind, configured.Address, configured.Name})
		if kind != 0 || a.isContainerNetwork(configured.Address) {
			isExplained[configured.Address.Masked()] = true
		}
	}
	for _, route := range network.Routes {
		addIf(a.OverlapsRoute(route) && !isExplained[route], Finding{Kind: Route, Prefix: route})
		isExplained[route] = true
	}
	slices.SortStableFunc(findings, func(left, right Finding) int { return cmp.Compare(right.Kind, left.Kind) })
	return findings[:min(len(findings), maxFindingCount)]
}

// classifyInterface returns 0 for an address that is no finding.
func (a Addition) classifyInterface(configured Interface) Kind {
	switch address := configured.Address; {
	case slices.Contains(foreignBridges, configured.Name) && a.addresses.OverlapsPrefix(address.Masked()):
		return ForeignBridge
	case !a.addresses.Contains(address.Addr()):
		return 0
	case address.IsSingleIP() || slices.Contains(a.plan.ListPrefixes(), address.Masked()):
		return InterfaceAddress
	default:
		return InterfaceNetwork
	}
}

// isContainerNetwork reports whether an interface with address was prepared for the plan's containers.
func (a Addition) isContainerNetwork(address netip.Prefix) bool {
	if a.plan.IPv6Prefix.IsValid() && address.Addr() == a.plan.GetIPv6Gateway() {
		return true
	}
	return slices.ContainsFunc(a.plan.Entries, func(entry block.Entry) bool {
		isGateway := address.Addr() == entry.Block.Gateway && address.Bits() <= entry.Block.Prefix.Bits()
		return isGateway || address.Masked() == entry.Block.Prefix
	})
}
