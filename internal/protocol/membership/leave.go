package membership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/paxos"
)

// leaveTimeout limits each of the two waits of Leave.
const leaveTimeout = 15 * time.Second

// ErrLastHost is the error of Leave when no other host could hold the cluster's state.
var ErrLastHost = errors.New("this is the last active host of the cluster, so no host can take over its space and its vote; " +
	"to end the cluster, stop the daemon and delete its data directory")

// Leave waits for pending exports and for replacement as a voter, durably marks
// the identity as left, publishes that, and calls done once.
func (m *Membership) Leave(done func(error)) {
	switch err := m.CheckLeave(); {
	case err != nil:
		done(err)
	case m.HasLeft():
		m.publishLeave(done)
	default:
		m.probeBeforeLeave(done)
	}
}

// CheckLeave returns the error with which Leave would fail at once, if any.
func (m *Membership) CheckLeave() error {
	switch err := m.checkCommand(); {
	case err != nil || m.HasLeft():
		return err
	case m.Self().IsZero():
		return fmt.Errorf("the host owns nothing, so it is enough to stop the daemon (%s)", m.ExplainNotReady())
	case m.isLastHost():
		return ErrLastHost
	default:
		return nil
	}
}

func (m *Membership) isLastHost() bool {
	return !slices.ContainsFunc(m.replica.Epochs(), func(newest *epoch.Epoch) bool {
		return m.getDomain(newest.Domain).holdsUnrecordedAdmission() || slices.ContainsFunc(newest.Members, func(member *epoch.Member) bool {
			return member.State == epoch.Active && member.ID.Node != m.self.Node
		})
	})
}

// probeBeforeLeave refuses a leave that a domain could not record, while it can still be undone.
func (m *Membership) probeBeforeLeave(done func(error)) {
	epochs := append(m.listVotingEpochs(), m.findOwnDomain())
	findWithoutQuorum := func(answered paxos.NodeSet) int {
		return slices.IndexFunc(epochs, func(probed *epoch.Epoch) bool { return !m.hasReachedQuorum(probed, answered) })
	}
	m.startProbe(&probeRun{
		targets: listRecentVoters(epochs...), timeout: 2 * probeTimeout,
		isSufficient: func(answered paxos.NodeSet) bool { return findWithoutQuorum(answered) < 0 },
		done: func(answers probeAnswers) {
			if index := findWithoutQuorum(answers.collectNodes()); index >= 0 {
				m.refuseLeave(errors.New(m.explainMissingQuorum(epochs[index])), done)
			} else {
				m.awaitReplacement(done)
			}
		},
	})
}

func (m *Membership) refuseLeave(cause error, done func(error)) {
	m.countEvent("leave_refused")
	m.isLeaving = false
	done(fmt.Errorf("the host has not left: %w", cause))
}

// listVotingEpochs returns the newest epochs whose polls need this host, or whose successors may.
func (m *Membership) listVotingEpochs() []*epoch.Epoch {
	return slices.DeleteFunc(slices.Clone(m.replica.Epochs()), func(newest *epoch.Epoch) bool {
		return !newest.IsRecentVoter(m.self.Node) && !m.mayBeVoter(newest)
	})
}

// canLeave reports whether nothing depends on this host any longer.
func (m *Membership) canLeave() bool {
	return len(m.exports.pending) == 0 && len(m.listVotingEpochs()) == 0
}

func (m *Membership) awaitReplacement(done func(error)) {
	m.isLeaving = true
	m.restartNotices()
	m.waitUntil(leaveTimeout, func() bool { return m.canLeave() || m.isLastHost() }, func(bool) {
		switch voting := m.listVotingEpochs(); {
		case !m.isRunning() || m.Self().IsZero():
			m.refuseLeave(errors.New("its identity ended during the leave; run `ringlet leave` again"), done)
		case m.canLeave():
			m.countEvent("left")
			m.setPhase(phaseLeft)
			m.notifyObservers()
			m.publishLeave(done)
		case m.isLastHost():
			m.refuseLeave(ErrLastHost, done)
		case len(voting) > 0:
			m.refuseLeave(fmt.Errorf("no host replaced it as a voter of site %q within %s; check that other hosts are reachable, and retry",
				voting[0].Site, leaveTimeout), done)
		default:
			m.refuseLeave(fmt.Errorf("its exports are pending: %s", m.explainMissingQuorum(m.findOwnDomain())), done)
		}
	})
}

// publishLeave waits until an epoch has fenced the identity. A round that polled
// the host before it left may still make it a voter, so it keeps voting until then.
func (m *Membership) publishLeave(done func(error)) {
	m.restartNotices()
	isRecorded := func() bool { return m.hasEnded(m.identity.ID) && m.canLeave() }
	m.waitUntil(leaveTimeout, isRecorded, func(isRecorded bool) {
		if isRecorded {
			done(nil)
			return
		}
		m.countEvent("leave_unconfirmed")
		done(fmt.Errorf("the host has left, but its site has not recorded that within %s; keep the daemon running and run `ringlet leave` again: %s",
			leaveTimeout, m.explainMissingQuorum(m.replica.Epoch(m.identity.ID.Domain))))
	})
}

func (m *Membership) restartNotices() {
	for _, newest := range m.replica.Epochs() {
		m.getDomain(newest.Domain).notices.retry.restartWithin(0)
	}
}
