package topology

import "strconv"

// Partition decides which packets are dropped. The zero value drops none.
type Partition struct {
	groupIndexes map[string]int
	groupCount   int
	isOneWay     bool
}

// NewPartition separates groups, whose entries name hosts, machines (see
// FormatMachineName) or sites. With isOneWay, only packets from earlier groups
// to later ones are dropped.
func NewPartition(groups [][]string, isOneWay bool) Partition {
	partition := Partition{groupIndexes: map[string]int{}, groupCount: len(groups), isOneWay: isOneWay}
	for index, group := range groups {
		for _, name := range group {
			partition.groupIndexes[name] = index
		}
	}
	return partition
}

// FormatMachineName returns the group entry for all hosts of one machine.
func FormatMachineName(machineIndex int) string { return "machine:" + strconv.Itoa(machineIndex) }

// GroupCount returns the number of groups.
func (p Partition) GroupCount() int { return p.groupCount }

// IsOneWay reports whether packets from later groups to earlier ones pass.
func (p Partition) IsOneWay() bool { return p.isOneWay }

// FindGroup returns the index of the group of host. The most specific entry
// applies: its name, then its machine, then its site.
func (p Partition) FindGroup(host Host) (index int, isListed bool) {
	if p.groupCount == 0 {
		return 0, false
	}
	for _, name := range [...]string{host.Name, FormatMachineName(host.Machine), host.Site} {
		if index, isListed = p.groupIndexes[name]; isListed {
			break
		}
	}
	return index, isListed
}

// IsBlocked reports whether packets from source to destination are dropped.
func (p Partition) IsBlocked(source, destination Host) bool {
	sourceGroup, isSourceListed := p.FindGroup(source)
	destinationGroup, isDestinationListed := p.FindGroup(destination)
	if !isSourceListed || !isDestinationListed {
		return false
	}
	return sourceGroup < destinationGroup || (sourceGroup > destinationGroup && !p.isOneWay)
}

// IsMutuallyReachable reports whether packets pass in both directions.
func (p Partition) IsMutuallyReachable(first, second Host) bool {
	return !p.IsBlocked(first, second) && !p.IsBlocked(second, first)
}
