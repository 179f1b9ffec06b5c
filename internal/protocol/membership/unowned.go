package membership

import (
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
)

// SetUnownedSource sets the source of epoch.Responder.Unowned. reported holds the offsets that the polled epoch lists for this host.
func (m *Membership) SetUnownedSource(listUnowned func(reported *block.Set) []block.Offset) {
	m.identity.unownedSource = listUnowned
}

// HandleAdoption requests a round if the host's unowned addresses differ from those that its epoch lists.
func (m *Membership) HandleAdoption() {
	if own := m.replica.Epoch(m.identity.getAdmittedID().Domain); own != nil && m.isRunning() && m.identity.hasOutdatedUnowned(own) {
		if notices := m.domains.getDomain(own.Domain).notices; !notices.descriptionTask.IsScheduled() {
			notices.scheduleDescription(noticeRetryDelay)
		}
	}
}

// listUnowned returns epoch.Responder.Unowned. The limit omits only offsets that polled does not list.
func (k *identityKeeper) listUnowned(polled *epoch.Epoch) []block.Offset {
	if k.unownedSource == nil {
		return nil
	}
	var listed, added []block.Offset
	recorded := polled.CollectUnowned(k.ID)
	for _, offset := range k.unownedSource(recorded) {
		if recorded.Contains(offset) {
			listed = append(listed, offset)
		} else {
			added = append(added, offset)
		}
	}
	listed = append(listed, added...)
	return listed[:min(len(listed), epoch.MaxUnownedCount)]
}

// hasOutdatedUnowned reports whether newest lists an offset that the host now owns or no longer has, or
// omits one although it has room. Until a round lists an offset, only the running host's claims protect it.
func (k *identityKeeper) hasOutdatedUnowned(newest *epoch.Epoch) bool {
	recorded, current := newest.CollectUnowned(k.ID), block.NewSet()
	current.AddMany(k.listUnowned(newest))
	isTruncated := func(entry epoch.Unowned) bool { return entry.Holder == k.ID && entry.IsTruncated }
	return !recorded.CopyDifference(current).IsEmpty() ||
		(current.Count() > recorded.Count() && !slices.ContainsFunc(newest.ListUnowned(), isTruncated))
}
