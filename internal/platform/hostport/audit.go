package hostport

import (
	"bytes"
	"context"
	"maps"
	"net/netip"
	"slices"
)

// PortmapTarget stands for the mappings of portmap that lead from one container's rules to Address.
type PortmapTarget struct {
	Address netip.Addr
	// ContainerID is empty if no comment names it.
	ContainerID string
	// group is that of the rules.
	group string
}

// ListPortmapTargets runs no program.
func ListPortmapTargets() ([]PortmapTarget, error) {
	rules, err := listMappingRules((*transaction).listPortmapRules)
	containerIDs, targets := map[string]string{}, map[PortmapTarget]bool{}
	for _, listed := range rules {
		if listed.table == portmapTable {
			containerIDs[listed.group] = listed.comment
		} else if listed.containerID != "" {
			containerIDs[listed.group] = listed.containerID
		}
	}
	for _, listed := range rules {
		if listed.destination.IsValid() {
			targets[PortmapTarget{listed.destination, containerIDs[listed.group], listed.group}] = true
		}
	}
	return slices.Collect(maps.Keys(targets)), err
}

// RemovePortmapTargets spares the mappings of other containers to the same addresses.
func RemovePortmapTargets(ctx context.Context, targets []PortmapTarget) error {
	isSelected := map[PortmapTarget]bool{}
	for _, target := range targets {
		isSelected[PortmapTarget{Address: target.Address, group: target.group}] = true
	}
	isStale := func(listed rule) bool {
		return isSelected[PortmapTarget{Address: listed.destination, group: listed.group}]
	}
	return removeMappings(ctx, isStale, (*transaction).listPortmapRules)
}

// findContainerID searches an encoded rule of iptables for the comment of portmap's jump to a container's chain.
func findContainerID(encoded []byte) string {
	_, afterName, _ := bytes.Cut(encoded, []byte(`dnat name: "`))
	_, afterKey, _ := bytes.Cut(afterName, []byte(`" id: "`))
	// portmap cuts a comment at 255 bytes.
	if id, _, isComplete := bytes.Cut(afterKey, []byte(`"`)); isComplete && !slices.Contains(id, 0) {
		return string(id)
	}
	return ""
}
