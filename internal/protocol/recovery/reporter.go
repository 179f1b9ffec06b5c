package recovery

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/membership"
)

const (
	// reportDelayPerHost spreads the reports when the whole fleet has to send one.
	reportDelayPerHost = 5 * time.Millisecond
	reportRetryDelay   = 2 * time.Second
	maxReportDelay     = 16 * time.Second
)

// absenceReport brings the sender's ring, by causal delivery, to a voter of Domain.
type absenceReport struct {
	Domain hostid.Domain `cbor:"1,keyasint"`
	// Since identifies the epoch.Absence that lists the sender.
	Since uint32 `cbor:"2,keyasint"`
}

// reporter answers for a host that a recovered domain lists as absent, until an epoch has recorded that.
type reporter struct {
	environment *env.Environment
	network     messaging.Network
	replica     *replica.Replica
	member      membership.RecoveryPort

	pending map[hostid.Domain]*pendingReport
}

type pendingReport struct {
	absenceReport
	task         *env.Task
	attemptCount int
}

func (r *reporter) scheduleReport(newest *epoch.Epoch) {
	message, isAbsent := absenceReport{newest.Domain, newest.Absence.Since}, newest.Absence.Contains(r.member.GetNode())
	if previous := r.pending[newest.Domain]; previous != nil {
		if isAbsent && previous.absenceReport == message {
			return
		}
		previous.task.Cancel()
		delete(r.pending, newest.Domain)
	}
	if isAbsent {
		pending := &pendingReport{absenceReport: message}
		pending.task = env.NewTask(r.environment, func() { r.sendReport(pending) })
		pending.task.Reschedule(r.drawDelay(newest))
		r.pending[newest.Domain] = pending
	}
}

func (r *reporter) drawDelay(newest *epoch.Epoch) time.Duration {
	return time.Duration(r.environment.Random.Float64() * float64(reportDelayPerHost) * float64(len(newest.Absence.Nodes)))
}

func (r *reporter) sendReport(pending *pendingReport) {
	newest := r.replica.Epoch(pending.Domain)
	pending.task.Reschedule(min(reportRetryDelay<<min(pending.attemptCount, 8), maxReportDelay) + r.drawDelay(newest))
	switch voters := membership.ListRecentVoters(newest)[:len(newest.Voters)]; {
	case !r.member.IsRunning() || len(voters) == 0:
		return
	case pending.attemptCount == 0:
		r.excludeEndedProcesses(newest)
		r.network.Send(voters[0], messaging.KindAbsenceReport, pending.absenceReport)
	case r.network.DrawFloodDelay() == 0:
		r.network.Multicast(messaging.Fleet, voters, messaging.KindAbsenceReport, pending.absenceReport)
	}
	pending.attemptCount++
	r.environment.Counters.Increment("recovery.reports_sent")
}

// excludeEndedProcesses discards the frames that ended processes have left in flight,
// which the report would otherwise miss. The host cannot tell which those are.
func (r *reporter) excludeEndedProcesses(newest *epoch.Epoch) {
	r.member.PromiseLate(newest.Recovery.Ballot)
	r.network.CloseLinks(func(messaging.Peer) bool { return false })
	r.environment.Log.RaiseBarrier()
}

func (r *reporter) handleReport(from hostid.Node, message *absenceReport) error {
	if r.member.IsRunning() {
		r.member.RecordReport(message.Domain, message.Since, from)
	}
	return nil
}
