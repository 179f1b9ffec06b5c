package membership

import (
	"fmt"
	"maps"
	"slices"

	"ringlet/internal/core/epoch"
)

// machineIDIndex caches epoch.FindSharedMachineIDs, which reads every member of the fleet.
type machineIDIndex struct {
	*process

	epochs   []*epoch.Epoch
	isShared map[string]bool
}

func (i *machineIDIndex) getShared() map[string]bool {
	if epochs := i.replica.AllEpochs(); !slices.Equal(epochs, i.epochs) {
		i.epochs, i.isShared = epochs, epoch.FindSharedMachineIDs(epochs)
	}
	return i.isShared
}

// needsRecording reports whether a member of newest has a shared machine ID that newest does not list.
func (i *machineIDIndex) needsRecording(newest *epoch.Epoch) bool {
	return len(i.getShared()) > 0 && !slices.Equal(newest.SelectMachineIDs(i.getShared()), newest.SharedMachineIDs)
}

// explainShared describes the machine IDs that several members have now.
func (i *machineIDIndex) explainShared() []string {
	holders := make(map[string][]*epoch.Member)
	for _, newest := range i.replica.Epochs() {
		for _, member := range newest.Members {
			if i.getShared()[member.MachineID] {
				holders[member.MachineID] = append(holders[member.MachineID], member)
			}
		}
	}
	var explanations []string
	for _, machineID := range slices.Sorted(maps.Keys(holders)) {
		if len(holders[machineID]) > 1 && len(explanations) < maxListedCount {
			explanations = append(explanations, fmt.Sprintf("the machine ID %q is shared by %s, so the fence hook is not asked about them; give each host its own --machine-id",
				machineID, FormatMembers(holders[machineID])))
		}
	}
	return explanations
}

// isIdentifiable reports whether an inventory's answer about member can only mean that host. A row
// that a recovery has inferred names no machine, which an inventory could report as deleted.
func (i *machineIDIndex) isIdentifiable(member *epoch.Member) bool {
	return member.Name != "" && !i.getShared()[member.MachineID]
}
