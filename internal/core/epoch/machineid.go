package epoch

import "slices"

// FindSharedMachineIDs returns the members' machine IDs that another node of epochs has or
// had, and those that an epoch has recorded as shared. An inventory's answer about
// such an ID is no evidence: it may mean the other host.
func FindSharedMachineIDs(epochs []*Epoch) map[string]bool {
	isShared, holders := make(map[string]bool), make(map[formerMachine][]*Member)
	var machines []formerMachine
	for _, newest := range epochs {
		for _, machineID := range newest.SharedMachineIDs {
			isShared[machineID] = true
		}
		machines = append(machines, machineHistory.listEntries(newest)...)
		for _, member := range newest.Members {
			if machine := hashMachine(member); member.MachineID != "" {
				machines, holders[machine>>formerNodeBits] = append(machines, machine), append(holders[machine>>formerNodeBits], member)
			}
		}
	}
	for _, machine := range machines {
		if members := holders[machine>>formerNodeBits]; len(members) > 0 && hashMachine(members[0]) != machine {
			for _, member := range members {
				isShared[member.MachineID] = true
			}
			delete(holders, machine>>formerNodeBits)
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
