package epoch

import (
	"slices"

	"ringlet/internal/core/hostid"
)

// FindSharedMachineIDs returns the machine IDs that belong to several hosts of
// epochs, or that an epoch has recorded as shared. An inventory's answer about
// such an ID is no evidence: it may mean the other host.
func FindSharedMachineIDs(epochs []*Epoch) map[string]bool {
	isShared, holders := make(map[string]bool), make(map[string]hostid.Node)
	for _, newest := range epochs {
		for _, machineID := range newest.SharedMachineIDs {
			isShared[machineID] = true
		}
		for _, member := range newest.Members {
			if holder, found := holders[member.MachineID]; found && holder != member.ID.Node && member.MachineID != "" {
				isShared[member.MachineID] = true
			}
			holders[member.MachineID] = member.ID.Node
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
