package routes

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/platform/conntrack"
	"ringlet/internal/platform/firewall"
	"ringlet/internal/platform/netwatch"
	"ringlet/internal/platform/routetable"
	"ringlet/internal/platform/sysctl"
)

// firewallSpacingFactor bounds the CPU share beside a program that changes its rules continuously, as kube-proxy does.
const firewallSpacingFactor = 20

// maxRepairSpacing limits that spacing for a repair, whose duration may be a wait for another program's transaction.
const maxRepairSpacing = time.Second

// uplinkSampleCount is the number of route lookups per block. A dump of all routes would delay the firewall's repair.
const uplinkSampleCount = 16

// forwarder keeps forwarding enabled and the masquerading rules installed.
type forwarder struct {
	config   Config
	table    *routetable.Table
	foreign  firewall.Foreign
	schedule schedule
	policies policyChecker
	// blocks, uplinks and err are the input and the result of the latest update.
	blocks  []netip.Prefix
	uplinks []routetable.Uplink
	err     error
	// mayHaveUnmasqueradedFlows means that the latest update has had to install the rules.
	mayHaveUnmasqueradedFlows bool
	restrictedUplinks         relaxedInterfaces
}

func (f *forwarder) updateForwarding(changes netwatch.Changes, blocks []netip.Prefix, foreign *firewall.Foreign) {
	if foreign != nil &&
		(!slices.Equal(foreign.Unrouted, f.foreign.Unrouted) || !slices.Equal(foreign.Unmasqueraded, f.foreign.Unmasqueraded)) {
		f.foreign, f.schedule = *foreign, schedule{}
	}
	if changes.HasForwardingChanged || changes.HasFirewallChanged || changes.IsIncomplete {
		f.schedule.requestUpdate()
	}
	if uplinks := f.listUplinks(blocks); !slices.Equal(uplinks, f.uplinks) {
		f.uplinks = uplinks
		f.schedule.requestUpdate()
	}
	isDue := f.schedule.isDue() || !slices.Equal(blocks, f.blocks)
	if isDue || changes.HasNewIPv6Link {
		sysctl.KeepRouterAdvertisements()
	}
	if !isDue {
		return
	}
	startTime := time.Now()
	if f.blocks = blocks; len(blocks) > 0 {
		f.err = errors.Join(f.updateFirewall(), sysctl.EnableIPv4Forwarding(), f.table.EnableInterfaceForwarding(f.isContainerRoute, f.config.Masquerades), f.restrictUplinks())
	}
	if slices.ContainsFunc(blocks, isIPv6) {
		f.err = errors.Join(f.err, sysctl.EnableIPv6Forwarding())
	}
	f.schedule.recordUpdate(startTime, firewallSpacingFactor, f.err != nil)
	f.schedule.earliestTime = time.Now().Add(min(time.Until(f.schedule.earliestTime), maxRepairSpacing))
	if f.mayHaveUnmasqueradedFlows {
		f.mayHaveUnmasqueradedFlows = false
		// A flow keeps the translation of its first packet. On a kernel without ctnetlink, every retry would fail too.
		_ = conntrack.DeleteUnansweredFlows(f.leavesBlocks)
	}
}

func (f *forwarder) leavesBlocks(source, destination netip.Addr) bool {
	hasSource := func(prefix netip.Prefix) bool { return prefix.Contains(source) }
	return slices.ContainsFunc(f.blocks, hasSource) && !slices.ContainsFunc(f.foreign.Unmasqueraded, hasSource) &&
		!f.isContainerRoute(netip.PrefixFrom(destination, destination.BitLen()))
}

// restrictUplinks forwards only packets for containers on each uplink whose forwarding is still disabled. Its route
// is wider than a block, so it may be a management interface that a routing daemon's routes will soon replace.
func (f *forwarder) restrictUplinks() error {
	var names []string
	for _, uplink := range f.uplinks {
		// With routes to peers, every uplink of containers has a route that isContainerRoute selects.
		if !f.config.Mode.RoutesToPeers() {
			names = append(names, uplink.Name)
		}
	}
	return f.restrictedUplinks.update(forwardingRelaxation, names, func(relaxed []string) error {
		return useFirewall(func(rules firewall.Firewall) error { return rules.RestrictForwarding(relaxed, f.blocks) })
	})
}

// isContainerRoute is false for a route that is wider than a block, because narrower ones may take all containers' traffic.
func (f *forwarder) isContainerRoute(destination netip.Prefix) bool {
	containsRoute := func(prefix netip.Prefix) bool {
		return prefix.Bits() <= destination.Bits() && prefix.Overlaps(destination)
	}
	return slices.ContainsFunc(f.blocks, containsRoute) && !slices.ContainsFunc(f.foreign.Unrouted, containsRoute)
}

// listUplinks returns the interfaces that lead to other hosts, for evenly spaced addresses of the IPv4 blocks.
func (f *forwarder) listUplinks(blocks []netip.Prefix) []routetable.Uplink {
	var destinations []netip.Addr
	for _, prefix := range slices.DeleteFunc(slices.Clone(blocks), isIPv6) {
		for index := range uint64(uplinkSampleCount) {
			octets, offset := prefix.Addr().As4(), uint32(index<<(32-prefix.Bits())/uplinkSampleCount)
			binary.BigEndian.PutUint32(octets[:], binary.BigEndian.Uint32(octets[:])+offset)
			address := netip.AddrFrom4(octets)
			if !slices.ContainsFunc(f.foreign.Unrouted, func(unrouted netip.Prefix) bool { return unrouted.Contains(address) }) {
				destinations = append(destinations, address)
			}
		}
	}
	return f.table.ListUplinks(destinations)
}

func (f *forwarder) updateFirewall() error {
	f.policies.requestCheck(policyQuery{slices.Clone(f.blocks), f.describeTopology()})
	rules, err := firewall.Open()
	if err == nil {
		defer rules.Close()
		var masqueraded []netip.Prefix
		if f.config.Masquerades {
			masqueraded = f.blocks
		}
		err = rules.SetMasquerade(masqueraded, f.foreign)
		f.mayHaveUnmasqueradedFlows = err == nil && rules.HasReplacedTable()
	}
	if err != nil && f.config.Masquerades {
		return fmt.Errorf("install the rules of --masquerade, which needs nftables with NAT: %w", err)
	}
	return nil
}

func (f *forwarder) describeTopology() firewall.Topology {
	topology := firewall.Topology{BridgeByBlock: map[netip.Prefix]firewall.Interface{}, HasRoutedContainer: hasRoutedContainer, Unrouted: f.foreign.Unrouted}
	for _, uplink := range f.uplinks {
		if uplink.HasGateway {
			topology.Uplinks = append(topology.Uplinks, firewall.Interface(uplink.Interface))
		}
	}
	for _, prefix := range f.blocks {
		if bridge, found := f.table.FindActiveBridge(prefix); found {
			topology.BridgeByBlock[prefix] = firewall.Interface(bridge)
		}
	}
	return topology
}

func isIPv6(prefix netip.Prefix) bool { return prefix.Addr().Is6() }
