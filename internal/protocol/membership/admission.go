package membership

import (
	"fmt"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// admissionState is the sender's state of a first admission or a re-admission.
type admissionState struct {
	retry   *retry
	pending *pendingWrite
	pacing
}

func (m *Membership) needsAdmission() bool {
	switch m.identity.Phase {
	case phaseNone:
		// With an incomplete replica, a founder could mistake itself for a joiner.
		return m.isSynchronized
	case phaseAdmitted:
		return !m.IsEligible()
	default:
		return !m.HasLeft()
	}
}

// findSiteDomain returns the newest epoch of the lowest domain of site, or nil.
func (m *Membership) findSiteDomain(site string) *epoch.Epoch {
	for _, newest := range m.replica.Epochs() {
		if newest.Site == site {
			return newest
		}
	}
	return nil
}

// findOwnDomain returns the newest epoch of the domain that the host belongs to
// or would join, or nil.
func (m *Membership) findOwnDomain() *epoch.Epoch {
	if m.hasIdentity() {
		return m.replica.Epoch(m.identity.ID.Domain)
	}
	return m.findSiteDomain(m.self.Site)
}

func (m *Membership) scheduleAdmission() {
	m.admission.pending = nil
	if !m.needsAdmission() {
		m.admission.retry.Cancel()
		return
	}
	m.admission.retry.Cancel()
	m.extendDeferral()
	m.admission.retry.restartWithin(m.drawFirstRequestDelay())
}

func (m *Membership) requestAdmission() {
	attempts := m.admission.retry
	if !m.needsAdmission() {
		return
	}
	if newest := m.findOwnDomain(); newest != nil && m.admission.pending == nil {
		m.sendWrites(newest, []quorumWrite{m.prepareAdmission(newest)})
		attempts.Reschedule(m.getAdmissionRetryDelay() + m.drawFloodDelay())
		return
	}
	if delay := m.computePostponement(); delay > 0 {
		m.countEvent("admission_postponed")
		attempts.Reschedule(delay)
		return
	}
	if m.identity.Phase == phasePending && attempts.isStalled() && m.findOwnDomain() != m.findSiteDomain(m.self.Site) {
		m.abandonIdentity()
		m.admission.pending = nil
	}
	if newest := m.findOwnDomain(); newest != nil {
		m.broadcastWrites(newest, attempts, m.prepareAdmission(newest))
	} else {
		m.network.Broadcast(messaging.Fleet, kindDomainRequest, domainRequest{m.self.Site, attempts.isStalled()})
	}
	m.countEvent("admission_flooded")
	attempts.initialDelay = m.getAdmissionRetryDelay()
	attempts.recordAttempt()
}

func (m *Membership) prepareAdmission(newest *epoch.Epoch) quorumWrite {
	if !m.hasIdentity() {
		m.createIdentity(newest)
	}
	if m.identity.RequestedEpoch < newest.Number {
		m.identity.RequestedEpoch = newest.Number
		m.saveIdentity()
	}
	if m.admission.pending == nil {
		write := quorumWrite{Token: m.environment.Random.Uint64(), Admission: describePeer(m.self, m.identity.ID)}
		m.admission.pending = &pendingWrite{write: write}
	}
	return m.admission.pending.write
}

func (m *Membership) recordAdmissionAcknowledgement(from hostid.Node, tokens []uint64, newest *epoch.Epoch) {
	if m.admission.pending == nil || !m.hasIdentity() || !m.admission.pending.recordAcknowledgement(from, tokens, newest) {
		return
	}
	if m.identity.Phase == phaseAdmitted {
		m.countEvent("readmitted")
	} else {
		m.countEvent("admitted")
	}
	m.identity.AdmittedEpoch = newest.Number
	m.setPhase(phaseAdmitted)
	m.scheduleAdmission()
	m.notifyObservers()
}

// ExplainNotReady says why Self is zero, and the next step.
func (m *Membership) ExplainNotReady() string {
	newest := m.findOwnDomain()
	switch {
	case !m.Self().IsZero():
		return ""
	case m.HasLeft():
		return "the host has left the cluster; run `ringlet reset` to join again under a new identity"
	case m.replica.Genesis() == nil:
		return "the host belongs to no cluster yet; check that a --join seed of the cluster is reachable, or run `ringlet init` once to found a new cluster"
	case len(m.network.Neighbors()) == 0:
		return "the host is not admitted yet and reaches no peer; check the network and the --join seeds"
	case newest == nil:
		return fmt.Sprintf("site %q has no domain yet, and no member has answered the request to found one; check that a member is reachable", m.self.Site)
	case newest.IsFull():
		return fmt.Sprintf("the member table of site %q has reached its limit of %d rows or %d bytes; reclaim its destroyed hosts, or use another --site",
			m.self.Site, epoch.MaxMemberCount, epoch.MaxTableBytes)
	default:
		return "the host is not admitted yet: " + m.explainMissingQuorum(newest)
	}
}
