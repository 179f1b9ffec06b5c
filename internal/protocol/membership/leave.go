package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
	"ringlet/internal/protocol/health"
)

// leaveTimeout limits each wait of Leave.
const leaveTimeout = 15 * time.Second

// ErrLastHost is the error of Leave when no other host could hold the cluster's state.
var ErrLastHost = api.NewRefusal(api.OperationFailed, advice.CauseLastHost,
	"this is the last active host of the cluster, so no host can take over its space and its vote")

// leaver runs `ringlet leave`.
type leaver struct {
	*process
	identity  *identityKeeper
	member    *Membership
	domains   *domainTable
	freezer   *freezer
	exports   *exporter
	waitList  *waitList
	delegator *delegator

	// unreachable lists the domains whose votes the current leave passes to proxies, because no round could replace the host there.
	unreachable []hostid.Domain
}

// Drain gives the host's space away, and calls done once.
type Drain = func(done func(error))

func (l *leaver) startLeave(drain Drain, done func(error)) {
	switch err := l.checkLeave(); {
	case err != nil:
		done(err)
	case l.identity.hasLeft():
		l.publishLeave(done)
	default:
		l.pollBeforeLeave(drain, done)
	}
}

func (l *leaver) checkLeave() error {
	switch err := l.member.CheckCommand(); {
	case err != nil || l.identity.hasLeft():
		return err
	case l.identity.getAdmittedID().IsZero():
		return fmt.Errorf("the host owns nothing, so it is enough to stop the daemon (%s)", l.member.ExplainNotReady())
	case l.isLastHost():
		return ErrLastHost
	default:
		return nil
	}
}

func (l *leaver) isLastHost() bool {
	return !slices.ContainsFunc(l.replica.Epochs(), func(newest *epoch.Epoch) bool {
		return l.domains.getDomain(newest.Domain).voter.holdsUnrecordedAdmission() || slices.ContainsFunc(newest.Members, func(member *epoch.Member) bool {
			return member.State == epoch.Active && member.ID.Node != l.self.Node
		})
	})
}

// pollBeforeLeave refuses a leave that a domain could not record, while it can still be undone.
func (l *leaver) pollBeforeLeave(drain Drain, done func(error)) {
	epochs := append(l.listVotingEpochs(), l.identity.findOwnDomain())
	listWithoutQuorum := func(answered paxos.NodeSet) []*epoch.Epoch {
		return slices.DeleteFunc(slices.Clone(epochs), func(polled *epoch.Epoch) bool { return l.freezer.hasReachedQuorum(polled, answered) })
	}
	l.health.StartProbe(&health.Probe{
		Targets: epoch.ListRecentVoters(epochs...), Timeout: health.QuorumTimeout, IsCommand: true,
		IsSufficient: func(answered paxos.NodeSet) bool { return len(listWithoutQuorum(answered)) == 0 },
		Done: func(answered paxos.NodeSet) {
			for _, polled := range listWithoutQuorum(answered) {
				if !l.delegator.canDelegate(polled) {
					l.refuseLeave(errors.New(l.member.ExplainMissingQuorum(polled)), done)
					return
				}
				l.unreachable = append(l.unreachable, polled.Domain)
			}
			l.awaitReplacement(drain, done)
		},
	})
}

func (l *leaver) refuseLeave(cause error, done func(error)) {
	l.countEvent("leave_refused")
	if own := l.identity.findOwnDomain(); l.identity.isLeaving && own != nil {
		// The next epoch may follow from an answer that still announced the leave.
		l.environment.Post(func() { l.requestVote(own.Domain, own.Number+2, 0) })
	}
	l.identity.isLeaving, l.unreachable = false, nil
	done(fmt.Errorf("the host has not left: %w", cause))
}

// restoreVote runs once after each start, when the rounds of a leave that a crash has interrupted are over.
func (l *leaver) restoreVote() {
	own := l.replica.Epoch(l.identity.getAdmittedID().Domain)
	if own != nil && !own.Voters.Contains(l.self.Node) && len(own.Voters) < cmp.Or(l.maxVoterCount, epoch.MaxVoterCount) {
		l.requestVote(own.Domain, own.Number+1, 0)
	}
}

// requestVote asks for rounds up to epoch lastNumber after a refused leave, so that they make the host a voter again.
func (l *leaver) requestVote(domain hostid.Domain, lastNumber uint32, attemptCount int) {
	newest := l.replica.Epoch(domain)
	if newest.Number >= lastNumber || !l.isRunning() || l.identity.isLeaving || l.identity.getAdmittedID().Domain != domain {
		return
	}
	l.domains.getDomain(domain).notices.notifyVoters(notice{NeedsRound: true}, attemptCount)
	l.environment.AfterFunc(requestBackoff.ComputeDelay(attemptCount), func() { l.requestVote(domain, lastNumber, attemptCount+1) })
}

// listVotingEpochs returns the newest epochs whose polls need this host, or whose successors may. It also counts the votes that it casts as a proxy.
func (l *leaver) listVotingEpochs() []*epoch.Epoch {
	return slices.DeleteFunc(slices.Clone(l.replica.Epochs()), func(newest *epoch.Epoch) bool {
		return !l.hasOwnVote(newest) && len(l.identity.listProxiedVotes(newest.Domain)) == 0
	})
}

func (l *leaver) hasOwnVote(newest *epoch.Epoch) bool {
	mayVote := newest.IsRecentVoter(l.self.Node) || l.identity.mayBeVoter(newest)
	return mayVote && !l.identity.hasEndedVote(newest.Domain) && !newest.IsObsolete(l.replica.Epochs(), l.replica.Ring(), l.self.Node)
}

// listAwaitedEpochs returns those of listVotingEpochs in which a round must replace the host. It passes on
// its votes in the unreachable domains, and those that it casts as a proxy.
func (l *leaver) listAwaitedEpochs() []*epoch.Epoch {
	return slices.DeleteFunc(l.listVotingEpochs(), func(newest *epoch.Epoch) bool {
		return !l.hasOwnVote(newest) || slices.Contains(l.unreachable, newest.Domain)
	})
}

// canLeave reports whether nothing depends on this host any longer.
func (l *leaver) canLeave() bool {
	return len(l.exports.pending) == 0 && len(l.listAwaitedEpochs()) == 0 && len(l.delegator.listUnacknowledged()) == 0
}

// awaitReplacement runs drain, unless it is nil, only once no domain needs the host: no refusal returns the space.
func (l *leaver) awaitReplacement(drain Drain, done func(error)) {
	l.identity.isLeaving = true
	l.domains.restartNotices()
	l.waitList.waitForRounds(l.listAwaitedEpochs(), leaveTimeout, func() bool { return l.canLeave() || l.isLastHost() }, func(bool) {
		switch voting := l.listAwaitedEpochs(); {
		case !l.isRunning() || l.identity.getAdmittedID().IsZero():
			l.refuseLeave(errors.New("its identity ended during the leave; repeat the command"), done)
		case l.canLeave() && drain != nil:
			drain(func(err error) {
				if err != nil {
					l.refuseLeave(err, done)
				} else {
					l.awaitReplacement(nil, done)
				}
			})
		case l.canLeave():
			l.countEvent("left")
			for _, newest := range slices.DeleteFunc(l.listVotingEpochs(), func(newest *epoch.Epoch) bool { return !l.hasOwnVote(newest) }) {
				l.delegator.endOwnVote(newest)
			}
			l.identity.setPhase(phaseLeft)
			l.identity.notifyObservers()
			l.publishLeave(done)
		case l.isLastHost():
			l.refuseLeave(ErrLastHost, done)
		case len(voting) > 0 && !l.hasUndrainedPeer():
			l.refuseLeave(fmt.Errorf("its vote in site %q needs a host that is not leaving or drained; add a host, or cancel a drain", voting[0].Site), done)
		case len(voting) > 0:
			l.refuseLeave(fmt.Errorf("no host replaced it as a voter of site %q within %s; check that other hosts are reachable, and retry",
				voting[0].Site, leaveTimeout), done)
		default:
			l.refuseLeave(fmt.Errorf("its exports are pending: %s", l.member.ExplainMissingQuorum(l.identity.findOwnDomain())), done)
		}
	})
}

// publishLeave waits until an epoch has fenced the identity. A round that polled
// the host before it left may still make it a voter, so it keeps voting until then.
func (l *leaver) publishLeave(done func(error)) {
	l.domains.restartNotices()
	l.delegator.retry.restartWithin(0)
	isRecorded := func() bool { return l.hasEnded(l.identity.ID) && l.canLeave() }
	l.waitList.waitForRounds([]*epoch.Epoch{l.replica.Epoch(l.identity.ID.Domain)}, leaveTimeout, isRecorded, func(isRecorded bool) {
		if isRecorded {
			done(nil)
			return
		}
		l.countEvent("leave_unconfirmed")
		done(api.NewRefusal(api.OperationFailed, advice.CauseLeaveUnconfirmed, "the host has left, but its site has not recorded that within %s: %s",
			leaveTimeout, l.member.ExplainMissingQuorum(l.replica.Epoch(l.identity.ID.Domain))))
	})
}
