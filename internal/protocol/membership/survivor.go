package membership

import (
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// A survivor is a host whose domain has been closed. It joins an open domain under
// the same Node, and keeps allocating from the addresses that it has adopted.

// closedIdentity is what the log says about an admitted identity that a closure has ended.
type closedIdentity struct {
	ID             hostid.ID `cbor:"1,keyasint"`
	RequestedEpoch uint32    `cbor:"2,keyasint,omitempty"`
	AnsweredEpoch  uint32    `cbor:"3,keyasint,omitempty"`
	// Exports were pending. Voters that did not know of the closure may have completed them.
	Exports ring.Records `cbor:"4,keyasint,omitzero"`
}

// endClosedIdentity ends the latest identity if its domain is closed.
func (k *identityKeeper) endClosedIdentity() {
	if !k.hasIdentity() || !k.replica.IsClosed(k.ID.Domain) {
		return
	}
	if k.Phase == phaseAdmitted {
		k.countEvent("identity_closed")
		k.environment.Logger.Warn("this host's domain is closed; it keeps its addresses and joins another domain", "identity", k.ID)
		k.Closed = append(k.Closed, closedIdentity{k.ID, k.RequestedEpoch, k.AnsweredEpoch, k.exports.listPending()})
	}
	k.setPhase(phaseEnded)
}

// findClosedIdentity returns the host's closed identity in domain, or nil.
func (k *identityKeeper) findClosedIdentity(domain hostid.Domain) *closedIdentity {
	if index := slices.IndexFunc(k.Closed, func(closed closedIdentity) bool { return closed.ID.Domain == domain }); index >= 0 {
		return &k.Closed[index]
	}
	return nil
}

// ListClosedIdentities returns, oldest first, the closed identities whose adopted addresses the host may still use.
func (m *Membership) ListClosedIdentities() []hostid.ID { return m.identity.listClosedIdentities() }

func (k *identityKeeper) listClosedIdentities() (ids []hostid.ID) {
	if k.hasLeft() {
		return nil
	}
	for _, closed := range k.Closed {
		if !k.replica.Epoch(closed.ID.Domain).IsFencedOrRetired(closed.ID) {
			ids = append(ids, closed.ID)
		}
	}
	return ids
}

// ListDroppedExportRecipients returns the recipients of the exports that were pending when a closure ended
// the host's identity. Such an export may have completed before a crash, although the ring lacks it.
func (m *Membership) ListDroppedExportRecipients() (recipients []hostid.ID) {
	for _, closed := range m.identity.Closed {
		for _, export := range closed.Exports {
			recipients = append(recipients, export.Owner)
		}
	}
	return slices.Compact(recipients)
}

// SetInspectionCheck sets the source of epoch.Responder.NeedsInspection.
func (m *Membership) SetInspectionCheck(needsInspection func() bool) {
	m.identity.needsInspection = needsInspection
}

// GetNewestOwnerID returns Self, or the last of ListClosedIdentities while the host joins another domain.
func (m *Membership) GetNewestOwnerID() hostid.ID { return m.identity.getNewestOwnerID() }

func (k *identityKeeper) getNewestOwnerID() hostid.ID {
	if closedIDs := k.listClosedIdentities(); k.Phase != phaseAdmitted && len(closedIDs) > 0 {
		return closedIDs[len(closedIDs)-1]
	}
	return k.getAdmittedID()
}

// handleClosures reacts to the replica's closures, after they have changed and at each start.
func (m *Membership) handleClosures() {
	if m.replica.Closures() == nil {
		return
	}
	m.identity.endClosedIdentity()
	if m.replica.IsClosed(m.identity.ID.Domain) {
		m.exports.dropExports()
	}
	m.identity.notifyObservers()
	m.releases.mayHaveLockedRange = true
	for _, newest := range m.replica.AllEpochs() {
		if d := m.domains.getDomain(newest.Domain); m.replica.IsClosed(newest.Domain) {
			d.applyEpoch(nil)
		} else {
			d.scheduler.resumeRounds()
		}
	}
	if !m.identity.hasIdentity() {
		m.admission.scheduleAdmission()
	}
	m.waitList.scheduleWaiters()
}
