package membership

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// phase is the stage of the host's latest identity. Values are part of the on-disk format.
type phase uint8

const (
	// phaseNone means that the data directory has never had an identity.
	phaseNone phase = iota
	// phasePending means that the first admission has not completed.
	phasePending
	phaseAdmitted
	// phaseEnded means that the identity was abandoned or fenced, and that the host takes a new one.
	phaseEnded
	phaseLeft
)

// identity is the durable state of the host's latest identity.
type identity struct {
	ID    hostid.ID `cbor:"1,keyasint"`
	Phase phase     `cbor:"2,keyasint,omitempty"`
	// AdmittedEpoch is the highest epoch under which an admission has completed.
	AdmittedEpoch uint32 `cbor:"3,keyasint,omitempty"`
	// RequestedEpoch and AnsweredEpoch are the highest epochs of an admission
	// request and of an answer. A table that shows higher ones proves the state stale.
	RequestedEpoch uint32 `cbor:"4,keyasint,omitempty"`
	AnsweredEpoch  uint32 `cbor:"5,keyasint,omitempty"`
	// Abandoned lists the earlier identities whose first admission did not
	// complete, until they are fenced or retired.
	Abandoned   []hostid.ID `cbor:"6,keyasint,omitempty"`
	StaleReason string      `cbor:"7,keyasint,omitempty"`
	// OfferedEpochs holds, for other domains, the last epoch whose successor may borrow this host as a voter.
	OfferedEpochs map[hostid.Domain]uint32 `cbor:"8,keyasint,omitempty"`
}

// Self returns the identity under which the host may own space. It is zero until
// the first admission completes, and again from when that identity is known to
// be fenced, retired or left until a new one is admitted.
func (m *Membership) Self() hostid.ID {
	if m.identity.Phase != phaseAdmitted {
		return hostid.ID{}
	}
	return m.identity.ID
}

// EligibleEpoch returns the highest epoch under which Self is eligible.
func (m *Membership) EligibleEpoch() uint32 {
	newest := m.replica.Epoch(m.Self().Domain)
	if newest == nil {
		return 0
	}
	if member := newest.FindMember(m.identity.ID); member != nil {
		return max(m.identity.AdmittedEpoch, newest.GetInterval(member).LastEligible)
	}
	return m.identity.AdmittedEpoch
}

// IsEligible reports whether Self is eligible under the replica's newest epoch of its domain.
func (m *Membership) IsEligible() bool {
	newest := m.replica.Epoch(m.Self().Domain)
	return newest != nil && m.identity.StaleReason == "" && newest.IsEligible(m.identity.ID, m.identity.AdmittedEpoch)
}

// HasLeft reports whether Leave has passed the point after which it cannot be undone.
func (m *Membership) HasLeft() bool { return m.identity.Phase == phaseLeft }

// hasIdentity reports whether the latest identity is pending or admitted.
func (m *Membership) hasIdentity() bool {
	return m.identity.Phase == phasePending || m.identity.Phase == phaseAdmitted
}

func (m *Membership) saveIdentity() { m.appendDurable(entryIdentity, m.identity) }

func (m *Membership) setPhase(next phase) {
	m.identity.Phase = next
	m.saveIdentity()
}

// createIdentity starts a first admission under newest.
func (m *Membership) createIdentity(newest *epoch.Epoch) {
	m.identity = identity{
		ID:             hostid.ID{Domain: newest.Domain, Epoch: newest.Number, Node: m.self.Node},
		RequestedEpoch: newest.Number, Abandoned: m.identity.Abandoned,
	}
	m.setPhase(phasePending)
	m.countEvent("identity_created")
}

// abandonIdentity ends an identity whose first admission has not completed.
func (m *Membership) abandonIdentity() {
	m.countEvent("identity_abandoned")
	m.identity.Abandoned = append(m.identity.Abandoned, m.identity.ID)
	m.setPhase(phaseEnded)
}

// updateIdentity applies the newest epoch of any domain to the identity.
func (m *Membership) updateIdentity(newest *epoch.Epoch) {
	founder := hostid.ID{Domain: newest.Domain, Epoch: epoch.FounderEpoch, Node: m.self.Node}
	if m.identity.Phase == phaseNone && newest.FindMember(founder) != nil {
		// A copy of the data directory from before init would adopt a share that it has granted since.
		if !m.isSynchronized {
			return
		}
		m.identity.ID = founder
		m.setPhase(phaseAdmitted)
	}
	if m.detectStaleTable(newest) {
		return
	}
	m.identity.Abandoned = slices.DeleteFunc(m.identity.Abandoned, m.hasEnded)
	id := m.identity.ID
	if !m.hasIdentity() || id.Domain != newest.Domain {
		return
	}
	isPending := m.identity.Phase == phasePending
	switch {
	case isPending && newest.FindMember(id) == nil:
		m.abandonOutdatedIdentity(newest)
	case newest.IsFencedOrRetired(id):
		m.countEvent("fenced_while_running")
		m.environment.Logger.Error("this host was declared destroyed while it was running; it takes a new identity", "identity", id)
		m.dropExports()
		m.setPhase(phaseEnded)
	case isPending:
		// All that a completed first admission guarantees is a row in the table.
		m.countEvent("admitted_by_epoch")
		m.setPhase(phaseAdmitted)
	}
}

// abandonOutdatedIdentity keeps a first admission from being retried under a
// later epoch, where it could complete after the identity looks retired.
func (m *Membership) abandonOutdatedIdentity(newest *epoch.Epoch) {
	if newest.Number > m.identity.ID.Epoch {
		m.abandonIdentity()
	}
}

// needsDescription reports whether the host's row in newest is absent or out of date.
func (m *Membership) needsDescription(newest *epoch.Epoch) bool {
	member := newest.FindMember(m.identity.ID)
	return member == nil || !member.HasSameDescription(describePeer(m.self, m.identity.ID))
}

func describePeer(peer messaging.Peer, id hostid.ID) *epoch.Member {
	return &epoch.Member{ID: id, Name: peer.Name, Endpoint: peer.Endpoint, MachineID: peer.MachineID}
}

func (m *Membership) isAbandoned(id hostid.ID) bool { return slices.Contains(m.identity.Abandoned, id) }
