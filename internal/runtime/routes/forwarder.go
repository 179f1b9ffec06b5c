package routes

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/platform/firewall"
	"ringlet/internal/platform/netwatch"
	"ringlet/internal/platform/routetable"
	"ringlet/internal/platform/sysctl"
)

// firewallSpacingFactor bounds the CPU share beside a program that changes its rules continuously, as kube-proxy does.
const firewallSpacingFactor = 20

// uplinkSampleCount is the number of route lookups per block. A dump of all routes would delay the firewall's repair.
const uplinkSampleCount = 16

// forwarder keeps forwarding enabled and the masquerading rules installed.
type forwarder struct {
	config   Config
	table    *routetable.Table
	foreign  firewall.Foreign
	schedule schedule
	// blocks, uplinks, problems and err are the input and the result of the latest update.
	blocks   []netip.Prefix
	uplinks  []string
	problems []string
	err      error
}

func (f *forwarder) updateForwarding(changes netwatch.Changes, blocks []netip.Prefix, foreign *firewall.Foreign) {
	if foreign != nil && !slices.Equal(foreign.Unrouted, f.foreign.Unrouted) {
		f.foreign, f.schedule = *foreign, schedule{}
	}
	if changes.HasForwardingChanged || changes.HasFirewallChanged || changes.IsIncomplete {
		f.schedule.requestUpdate()
	}
	if uplinks := f.listUplinks(blocks); !slices.Equal(uplinks, f.uplinks) {
		f.uplinks = uplinks
		f.schedule.requestUpdate()
	}
	if !f.schedule.isDue() && slices.Equal(blocks, f.blocks) {
		return
	}
	startTime := time.Now()
	if f.blocks = blocks; len(blocks) > 0 {
		f.err = errors.Join(f.updateFirewall(), sysctl.EnableIPv4Forwarding(), f.table.EnableInterfaceForwarding(f.isContainerRoute, f.config.Masquerades))
	}
	if slices.ContainsFunc(blocks, isIPv6) {
		f.err = errors.Join(f.err, sysctl.EnableIPv6Forwarding())
	}
	f.schedule.recordUpdate(startTime, firewallSpacingFactor, f.err != nil)
}

// isContainerRoute is false for a route that is wider than a block, because narrower ones may take all containers' traffic.
func (f *forwarder) isContainerRoute(destination netip.Prefix) bool {
	containsRoute := func(prefix netip.Prefix) bool {
		return prefix.Bits() <= destination.Bits() && prefix.Overlaps(destination)
	}
	return slices.ContainsFunc(f.blocks, containsRoute) && !slices.ContainsFunc(f.foreign.Unrouted, containsRoute)
}

// listUplinks returns the interfaces that lead to other hosts, for evenly spaced addresses of the IPv4 blocks.
func (f *forwarder) listUplinks(blocks []netip.Prefix) []string {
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
	rules, err := firewall.Open()
	if err == nil {
		defer rules.Close()
		f.problems = rules.ExplainDroppingPolicies(f.blocks, f.uplinks...)
		var masqueraded []netip.Prefix
		if f.config.Masquerades {
			masqueraded = f.blocks
		}
		err = rules.SetMasquerade(masqueraded, f.foreign)
	}
	if err != nil && f.config.Masquerades {
		return fmt.Errorf("install the rules of --masquerade, which needs nftables with NAT: %w", err)
	}
	return nil
}

func isIPv6(prefix netip.Prefix) bool { return prefix.Addr().Is6() }
