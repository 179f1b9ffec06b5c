package membership

import (
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
)

// admitter is the sender's state of a first admission or a re-admission.
type admitter struct {
	*process
	identity *identityKeeper
	writer   *writeSender
	domains  *domainTable

	retry   *retry
	pending *pendingWrite
	// A first admission under attempted counts as stalled from stallAt.
	attempted header
	stallAt   time.Duration
	pacing
}

func (a *admitter) scheduleAdmission() {
	a.pending = nil
	if !a.identity.needsAdmission() {
		a.retry.Cancel()
		return
	}
	a.retry.Cancel()
	a.extendDeferral()
	a.retry.restartWithin(a.drawFirstRequestDelay())
}

func (a *admitter) requestAdmission() {
	attempts := a.retry
	if !a.identity.needsAdmission() {
		return
	}
	a.abandonStalledAdmission()
	if newest := a.identity.findOwnDomain(); newest != nil && a.pending == nil {
		a.writer.sendWrites(newest, []quorumWrite{a.prepareAdmission(newest)})
		attempts.Reschedule(a.getAdmissionRetryDelay() + a.drawFloodDelay())
		return
	}
	if delay := a.computePostponement(); delay > 0 {
		a.countEvent("admission_postponed")
		attempts.Reschedule(delay)
		return
	}
	if newest := a.identity.findOwnDomain(); newest != nil {
		a.writer.broadcastWrites(newest, attempts, a.prepareAdmission(newest))
	}
	if a.identity.Phase != phaseAdmitted && a.hasOnlyStalledDomains(a.self.Site, a.identity.stalled) {
		a.network.Broadcast(messaging.Fleet, messaging.KindDomainRequest, domainRequest{a.self.Site, attempts.isStalled(), a.identity.stalled})
	}
	a.countEvent("admission_flooded")
	attempts.initialDelay = a.getAdmissionRetryDelay()
	attempts.recordAttempt()
}

func (a *admitter) prepareAdmission(newest *epoch.Epoch) quorumWrite {
	if !a.identity.hasIdentity() {
		a.identity.createIdentity(newest)
	}
	a.startStallTimer(newest)
	if a.identity.RequestedEpoch < newest.Number {
		a.identity.RequestedEpoch = newest.Number
		a.identity.saveIdentity()
	}
	if a.pending == nil {
		write := quorumWrite{Token: a.environment.Random.Uint64(), Admission: describePeer(a.self, a.identity.ID)}
		a.pending = &pendingWrite{write: write}
	}
	return a.pending.write
}

func (a *admitter) recordAdmissionAcknowledgement(message *writeAcknowledgement, newest *epoch.Epoch) {
	if a.pending == nil || !a.identity.hasIdentity() || !a.pending.recordAcknowledgement(message, newest) {
		return
	}
	// The only record of the admission would be on one disk, which may be restored. The next epoch admits the host.
	if a.identity.Phase == phasePending && len(newest.Voters) == 1 && message.Voter != a.self.Node {
		return
	}
	if a.identity.Phase == phaseAdmitted {
		a.countEvent("readmitted")
	} else {
		a.countEvent("admitted")
	}
	a.identity.AdmittedEpoch = newest.Number
	a.identity.setPhase(phaseAdmitted)
	a.scheduleAdmission()
	a.identity.notifyObservers()
}
