package epoch

import "slices"

// FindSharedMachineIDs returns the members' machine IDs that another node of epochs has or
// had, and those that an epoch has recorded as shared. An inventory's answer about
// such an ID is no evidence: it may mean the other host.
func FindSharedMachineIDs(epochs []*Epoch) map[string]bool {
	isShared := make(map[string]bool)
	var machines []FormerMachine
	for _, newest := range epochs {
		for _, machineID := range newest.SharedMachineIDs {
			isShared[machineID] = true
		}
		machines = append(slices.Grow(machines, len(newest.Members)), machineHistory.listEntries(newest)...)
		for _, member := range newest.Members {
			if member.MachineID != "" {
				machines = append(machines, hashMachine(member))
			}
		}
	}
	slices.Sort(machines)
	hasSeveralNodes := make(map[FormerMachine]bool)
	for index := 1; index < len(machines); index++ {
		if previous, machine := machines[index-1], machines[index]; previous != machine && (previous^machine)>>formerNodeBits == 0 {
			hasSeveralNodes[machine>>formerNodeBits] = true
		}
	}
	if len(hasSeveralNodes) == 0 {
		return isShared
	}
	for _, newest := range epochs {
		for _, member := range newest.Members {
			if member.MachineID != "" && hasSeveralNodes[hashMachine(member)>>formerNodeBits] {
				isShared[member.MachineID] = true
			}
		}
	}
	return isShared
}

// SelectMachineIDs returns, sorted, the machine IDs of e's members that are in isSelected.
func (e *Epoch) SelectMachineIDs(isSelected map[string]bool) []string {
	var machineIDs []string
	for _, member := range e.Members {
		if isSelected[member.MachineID] {
			machineIDs = append(machineIDs, member.MachineID)
		}
	}
	slices.Sort(machineIDs)
	return slices.Compact(machineIDs)
}
