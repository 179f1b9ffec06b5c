package membership

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// An inventory that asks the wrong account or region reports running machines, also those that are cut off
// and cannot refute it. So each query about unreachable hosts includes active ones as controls.

const (
	// maxControlCount limits the void controls of one query, and the verified ones.
	maxControlCount = 8
	// wrongControlCount reported controls show a fault of the inventory, rather than one mistaken entry.
	wrongControlCount = 2
)

// addControls adds to query the active members that the hook has reported by mistake, and a sample of the verified ones.
func (h *hookCaller) addControls(query *HookQuery, isSweep bool) {
	if len(query.Unreachable) == 0 {
		return
	}
	newest := h.getNewestEpoch()
	record, counts := newest.DecodeHookRecord(), make(map[epoch.HookStatus]int)
	first := h.environment.Random.IntN(len(newest.Members))
	for _, member := range slices.Concat(newest.Members[first:], newest.Members[:first]) {
		status := record.GetStatus(member.ID)
		isControl := status == epoch.HookVoid || (status == epoch.HookVerified && !isSweep)
		if isControl && member.State == epoch.Active && counts[status] < maxControlCount && h.machineIDs.isIdentifiable(member) {
			counts[status]++
			query.Active = append(query.Active, member)
		}
	}
}

// judgeInventory returns isDoubtful if several active hosts of query are reported. A round then suspends them, or voids
// their reports. It returns isDisproved if several have refuted their reports and are still reported.
func (h *hookCaller) judgeInventory(query HookQuery, isDestroyed map[hostid.ID]bool) (isDoubtful, isDisproved bool) {
	newest := h.getNewestEpoch()
	record, counts := newest.DecodeHookRecord(), make(map[epoch.HookStatus]int)
	for _, member := range query.Active {
		if isDestroyed[member.ID] && newest.HasState(member.ID, epoch.Active) {
			counts[record.GetStatus(member.ID)]++
		}
	}
	return counts[epoch.HookVerified]+counts[epoch.HookVoid] >= wrongControlCount, counts[epoch.HookVoid] >= wrongControlCount
}
