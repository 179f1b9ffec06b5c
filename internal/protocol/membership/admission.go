package membership

import (
	"cmp"
	"time"

	"ringlet/internal/core/epoch"
)

// admitter is the sender's state of a first admission or a re-admission.
type admitter struct {
	*process
	identity *identityKeeper
	domains  *domainTable

	retry   *retry
	pending *pendingWrite
	// A first admission under attempted counts as stalled from stallAt.
	attempted header
	stallAt   time.Duration
	// domainRequestCount requests for a domain have been sent since the site's last epoch.
	domainRequestCount int
	// fetchStartedAt, unless 0, is when a new host got its site's member table, and began to fetch the ring.
	fetchStartedAt time.Duration
}

func (a *admitter) scheduleAdmission() {
	a.pending = nil
	a.retry.Cancel()
	if !a.identity.needsAdmission() {
		if a.fetchStartedAt = cmp.Or(a.fetchStartedAt, a.environment.Now()); a.identity.isSynchronized {
			a.fetchStartedAt = 0
		}
		return
	}
	a.domainRequestCount = 0
	a.retry.restartWithin(a.drawFirstRequestDelay())
}

func (a *admitter) requestAdmission() {
	if !a.identity.needsAdmission() {
		return
	}
	a.abandonStalledAdmission()
	if delay := a.computePostponement(); delay > 0 {
		a.countEvent("admission_postponed")
		a.retry.Reschedule(delay)
		return
	}
	newest := a.identity.findOwnDomain()
	if a.identity.Phase != phaseAdmitted && a.hasOnlyStalledDomains(a.self.Site, a.identity.stalled) {
		a.requestDomain()
	}
	if newest == nil {
		a.retry.Reschedule(a.environment.AddJitter(domainRequestInterval))
		return
	}
	attemptIndex := a.retry.attemptCount
	a.identity.sendWrites(a.selectVoter(newest, attemptIndex), newest, attemptIndex > 0, a.prepareAdmission(newest))
	a.retry.initialDelay = a.getAdmissionRetryDelay()
	a.retry.recordAttempt()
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
