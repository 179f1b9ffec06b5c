package hostport

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// The names that portmap uses. With iptables, portmapEntryChain jumps to one chain for each container.
const (
	iptablesTable, portmapEntryChain, portmapChainPrefix = "nat", "CNI-HOSTPORT-DNAT", "CNI-DN-"
	portmapTable                                         = "cni_hostport"
)

// ListDestinations returns each address to which a mapping of Ringlet or of portmap leads. It runs no program.
func ListDestinations() (destinations []netip.Addr, _ error) {
	rules, err := listMappingRules(func(query *transaction) ([]rule, error) {
		ownRules, err := query.listChains(tableName, mappingChain)
		if err != nil {
			return nil, err
		}
		portmapRules, err := query.listPortmapRules()
		return append(ownRules, portmapRules...), err
	})
	for _, listed := range rules {
		if listed.destination.IsValid() {
			destinations = append(destinations, listed.destination)
		}
	}
	return destinations, err
}

// listMappingRules returns the result of listRules, and portmap's rules in the legacy iptables.
func listMappingRules(listRules func(*transaction) ([]rule, error)) (rules []rule, _ error) {
	err := runTransaction(func(query *transaction) (err error) {
		rules, err = listRules(query)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list the port mappings of nftables: %w", err)
	}
	for _, family := range families {
		legacyRules, err := listLegacyRules(family)
		if err != nil {
			return nil, err
		}
		rules = append(rules, legacyRules...)
	}
	return rules, nil
}

// RemoveMappings removes each mapping of Ringlet or of portmap that leads to one of addresses.
func RemoveMappings(ctx context.Context, addresses []netip.Addr) error {
	return removeMappings(ctx, matchAddresses(addresses), (*transaction).listAllRules)
}

// RemovePortmapMappings is RemoveMappings without those of Ringlet.
func RemovePortmapMappings(ctx context.Context, addresses []netip.Addr) error {
	return removeMappings(ctx, matchAddresses(addresses), (*transaction).listPortmapRules)
}

// matchAddresses returns the test for a mapping that leads to one of addresses.
func matchAddresses(addresses []netip.Addr) func(rule) bool {
	isSelected := make(map[netip.Addr]bool, len(addresses))
	for _, address := range addresses {
		isSelected[address] = true
	}
	return func(listed rule) bool { return isSelected[listed.destination] }
}

func removeMappings(ctx context.Context, isStale func(rule) bool, listRules func(*transaction) ([]rule, error)) error {
	err := runTransaction(func(change *transaction) error {
		rules, err := listRules(change)
		change.deleteRules(selectStaleRules(rules, isStale))
		return err
	})
	if err != nil {
		return fmt.Errorf("remove port mappings from nftables: %w", err)
	}
	for _, family := range families {
		if err := removeLegacyMappings(ctx, family, isStale); err != nil {
			return err
		}
	}
	return nil
}

// selectStaleRules returns the stale mappings, and the other rules of each container that has no further mapping.
func selectStaleRules(rules []rule, isStale func(rule) bool) []rule {
	type groupKey struct {
		family       uint8
		table, group string
	}
	hasStaleMapping, hasLiveMapping := map[groupKey]bool{}, map[groupKey]bool{}
	for _, listed := range rules {
		if key := (groupKey{listed.family, listed.table, listed.group}); isStale(listed) {
			hasStaleMapping[key] = true
		} else if listed.destination.IsValid() {
			hasLiveMapping[key] = true
		}
	}
	return slices.DeleteFunc(rules, func(listed rule) bool {
		key := groupKey{listed.family, listed.table, listed.group}
		isGroupStale := listed.group != "" && hasStaleMapping[key] && !hasLiveMapping[key]
		return !isStale(listed) && !isGroupStale
	})
}

func (t *transaction) listAllRules() ([]rule, error) {
	ownRules, err := t.listSharedRules()
	if err != nil {
		return nil, err
	}
	portmapRules, err := t.listPortmapRules()
	return append(ownRules, portmapRules...), err
}

// listPortmapRules returns the containers' rules of portmap's backend nftables, and of
// its backend iptables where that program stores its rules in nftables.
func (t *transaction) listPortmapRules() ([]rule, error) {
	rules, err := t.listChains(portmapTable, "hostports", "hostip_hostports", "masquerading")
	if err != nil {
		return nil, err
	}
	for _, family := range families {
		chainRules, err := t.listChain(family, iptablesTable, portmapEntryChain)
		if err != nil {
			return nil, err
		}
		for _, jump := range selectOneJumpPerChain(chainRules) {
			containerRules, err := t.listChain(family, iptablesTable, jump.targetChain)
			if err != nil {
				return nil, err
			}
			chainRules = append(chainRules, containerRules...)
		}
		rules = append(rules, groupByContainerChain(chainRules)...)
	}
	return rules, nil
}

// groupByContainerChain sets the group of the rules of iptables that are in a container's chain, or jump to one.
func groupByContainerChain(rules []rule) []rule {
	for index, listed := range rules {
		if strings.HasPrefix(listed.chain, portmapChainPrefix) {
			rules[index].group = listed.chain
		} else if strings.HasPrefix(listed.targetChain, portmapChainPrefix) {
			rules[index].group = listed.targetChain
		} else {
			rules[index].group = ""
		}
	}
	return slices.DeleteFunc(rules, func(listed rule) bool { return listed.group == "" })
}

// selectOneJumpPerChain returns the first of rules that jumps to each container's chain.
func selectOneJumpPerChain(rules []rule) (jumps []rule) {
	type chainKey struct {
		family uint8
		name   string
	}
	isSelected := map[chainKey]bool{}
	for _, jump := range rules {
		if key := (chainKey{jump.family, jump.targetChain}); (strings.HasPrefix(key.name, portmapChainPrefix) || jump.isOwnJump()) && !isSelected[key] {
			isSelected[key] = true
			jumps = append(jumps, jump)
		}
	}
	return jumps
}
