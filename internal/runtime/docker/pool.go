package docker

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"ringlet/internal/core/block"
)

const (
	// poolIDSeparator precedes the part of a PoolID that identifies one network.
	poolIDSeparator = "#"
	// poolNameSeparator precedes the block.Pool.Name in a PoolID, which is the value of the --ipam-opt poolOption.
	poolNameSeparator = "@"
	poolOption        = "pool"
	// engineOptionPrefix starts the options that Docker itself may add, as in a Swarm.
	engineOptionPrefix = "com.docker."
)

// pool is the subnet of a network: the IPv6 prefix, or a prefix that contains whole blocks.
type pool struct {
	netip.Prefix
	// gateway is that of the first of its blocks.
	gateway netip.Addr
	// offsets is nil if the pool has every offset of the plan.
	offsets *block.Set
}

func parsePool(plan *block.Plan, text string) (pool, error) {
	prefix, err := netip.ParsePrefix(text)
	if err == nil && prefix == plan.IPv6Prefix {
		return pool{Prefix: prefix, gateway: plan.GetIPv6Gateway()}, nil
	}
	parsed := pool{Prefix: prefix, offsets: &block.Set{}}
	for _, entry := range plan.Entries {
		if prefix == prefix.Masked() && prefix.Overlaps(entry.Block.Prefix) && prefix.Bits() <= entry.Block.Prefix.Bits() {
			if parsed.offsets.AddSpan(entry.Span()); !parsed.gateway.IsValid() {
				parsed.gateway = entry.Block.Gateway
			}
		}
	}
	switch parsed.offsets.Count() {
	case 0:
		return parsed, fmt.Errorf("--subnet is %s, expected the cluster's block %s, or an IPv4 prefix that contains whole blocks", text, plan.FormatPrefixes())
	case int(plan.Size()):
		parsed.offsets = nil
	}
	return parsed, nil
}

// findNamedPool returns the pool of the plan that a RequestPool names, or nil.
func findNamedPool(plan *block.Plan, call methodCall) (*block.Pool, error) {
	for _, option := range slices.Sorted(maps.Keys(call.Options)) {
		if option != poolOption && !strings.HasPrefix(option, engineOptionPrefix) {
			return nil, fmt.Errorf("--ipam-opt %q is unknown, expected only %s=NAME", option, poolOption)
		}
	}
	name, err := block.ParsePoolName(call.Options[poolOption])
	named := plan.FindPool(name)
	if err == nil && named == nil && name != block.DefaultPool {
		err = fmt.Errorf("there is no pool %q; `ringlet pool list` lists them", name)
	}
	return named, err
}

// splitPoolID returns the subnet in a PoolID, and the name of the network's pool of the plan.
func splitPoolID(poolID string) (subnet, poolName string) {
	subnet, _, _ = strings.Cut(strings.TrimPrefix(poolID, addressSpace+"/"), poolIDSeparator)
	subnet, poolName, _ = strings.Cut(subnet, poolNameSeparator)
	return subnet, poolName
}

// selectPool answers RequestPool. named may be nil.
func selectPool(plan *block.Plan, call methodCall, named *block.Pool) (pool, error) {
	switch {
	case call.V6 && !plan.IPv6Prefix.IsValid():
		return pool{}, errors.New("the cluster has only IPv4 addresses; omit --ipv6, or run `ringlet block enable-ipv6 PREFIX`")
	case call.SubPool != "":
		return pool{}, fmt.Errorf("ringlet allocates from the whole subnet; omit --ip-range %s, and keep addresses for --ip with `ringlet reserve --static CIDR`", call.SubPool)
	case call.Pool != "":
		return parsePool(plan, call.Pool)
	case call.V6:
		return parsePool(plan, plan.IPv6Prefix.String())
	case named != nil:
		offset, _ := plan.ToOffset(named.Ranges[0].Prefix.Addr())
		return parsePool(plan, plan.FindEntry(offset).Block.Prefix.String())
	default:
		return parsePool(plan, plan.Entries[0].Block.Prefix.String())
	}
}

// parseAddress returns the pool of call, and its address, which is zero if it names none.
func parseAddress(plan *block.Plan, call methodCall) (pool, netip.Addr, error) {
	subnet, _ := splitPoolID(call.PoolID)
	selected, err := parsePool(plan, subnet)
	if err != nil {
		return selected, netip.Addr{}, fmt.Errorf("PoolID is %q, expected one in %s; create the network again", call.PoolID, plan.FormatPrefixes())
	}
	if call.Address == "" {
		return selected, netip.Addr{}, nil
	}
	address, err := netip.ParseAddr(call.Address)
	// The release of an address of a network's second subnet names the first one's pool.
	if _, isInPlan := plan.ToOffset(address); err != nil || (!selected.Contains(address) && !isInPlan) {
		return selected, netip.Addr{}, fmt.Errorf("%q is not an address in %s", call.Address, selected)
	}
	return selected, address, nil
}

func (p pool) convertOffset(plan *block.Plan, offset block.Offset) netip.Addr {
	if p.Addr().Is6() {
		return plan.ToIPv6Address(offset)
	}
	return plan.ToAddress(offset)
}
