package membership

import (
	"slices"

	"ringlet/internal/core/epoch"
)

// machineIDIndex caches epoch.FindSharedMachineIDs, which reads every member of the fleet.
type machineIDIndex struct {
	*process
	archiver *machineArchiver

	epochs   []*epoch.Epoch
	isShared map[string]bool
}

func (i *machineIDIndex) getShared() map[string]bool {
	if epochs := i.replica.AllEpochs(); !slices.Equal(epochs, i.epochs) {
		i.epochs, i.isShared = epochs, epoch.FindSharedMachineIDs(epochs)
	}
	return i.isShared
}

// needsRecording reports whether a member of newest has a shared machine ID that newest
// does not list, or only the archive shows that some member has one.
func (i *machineIDIndex) needsRecording(newest *epoch.Epoch) bool {
	return len(i.archiver.earlierHolders) > 0 || len(i.getShared()) > 0 && !slices.Equal(newest.SelectMachineIDs(i.getShared()), newest.SharedMachineIDs)
}

// isIdentifiable reports whether an inventory's answer about member can only mean that host. A row
// that a recovery has inferred names no machine, which an inventory could report as deleted.
func (i *machineIDIndex) isIdentifiable(member *epoch.Member) bool {
	return member.Name != "" && !i.getShared()[member.MachineID]
}
