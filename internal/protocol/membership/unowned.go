package membership

import (
	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
)

// SetUnownedSource sets the source of epoch.Responder.Unowned. reported holds the offsets that the polled epoch lists for this host.
func (m *Membership) SetUnownedSource(listUnowned func(reported *block.Set) []block.Offset) {
	m.identity.unownedSource = listUnowned
}

// HandleAdoption requests a round if the host now owns, or no longer has, an address that its epoch lists as unowned.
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

// hasOutdatedUnowned reports whether newest lists an offset that the host now owns or no longer has.
func (k *identityKeeper) hasOutdatedUnowned(newest *epoch.Epoch) bool {
	recorded := newest.CollectUnowned(k.ID)
	if recorded.IsEmpty() {
		return false
	}
	for _, offset := range k.listUnowned(newest) {
		recorded.Remove(offset)
	}
	return !recorded.IsEmpty()
}
