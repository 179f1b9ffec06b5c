package membership

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

const (
	censusTimeout  = 3 * time.Second
	promiseTimeout = 6 * time.Second
	// maxRecoveryAttemptCount limits the restarts after interference, such as a
	// concurrent recovery or a restarted host.
	maxRecoveryAttemptCount = 4
)

// RecoverOptions are the parameters of Recover.
type RecoverOptions struct {
	// Destroyed lists, by identity or unambiguous name, every host of the fleet
	// that is gone for good and is not fenced yet. All others must be reachable.
	Destroyed []string
}

// RecoverResult is the outcome of Recover.
type RecoverResult struct {
	// Epochs holds the recovered epoch of each domain that had lost its quorum.
	Epochs []*epoch.Epoch
}

// recovery is the coordinator's state of one call of Recover. An attempt takes a
// census of the running processes, collects a promise from each, has the new
// voters store the merged ring, and commits by storing the epochs locally.
type recovery struct {
	m            *Membership
	isDestroyed  map[hostid.ID]bool
	done         func(RecoverResult, error)
	attemptCount int

	census  probeAnswers
	request freezeRequest
	// bases holds the epochs that the promises were requested under.
	bases []*epoch.Epoch
}

// Recover gives new voters to every domain that has lost its quorum, and calls
// done once. The caller must have the operator's confirmation that no daemon
// unknown to the fleet is running.
func (m *Membership) Recover(options RecoverOptions, done func(RecoverResult, error)) {
	destroyed, err := m.commands.resolveTargets(options.Destroyed)
	if m.isRecovering {
		err = errors.New("another recovery is in progress on this host")
	}
	if err = cmp.Or(m.commands.checkCommand(), err); err != nil {
		done(RecoverResult{}, err)
		return
	}
	m.isRecovering = true
	r := &recovery{m: m, isDestroyed: make(map[hostid.ID]bool), done: done}
	for _, member := range destroyed {
		r.isDestroyed[member.ID] = true
		r.request.Destroyed = append(r.request.Destroyed, member.ID)
	}
	r.startAttempt()
}

func (r *recovery) startAttempt() {
	r.attemptCount++
	r.m.poller.startProbe(&probeRun{timeout: censusTimeout, done: r.handleCensus})
}

func (r *recovery) finishRecovery(epochs []*epoch.Epoch, err error) {
	r.m.isRecovering = false
	if err != nil {
		r.m.countEvent("recovery_refused")
		if frozen := r.m.freezer.listFrozenEpochs(); len(frozen) > 0 {
			err = fmt.Errorf("%w; site %q has no quorum until `ringlet recover` is run again and succeeds", err, frozen[0].Site)
		}
	} else {
		// The destroyed hosts of domains that have a quorum are fenced by ordinary rounds.
		for _, id := range r.request.Destroyed {
			r.m.domains.declareDestroyed(id)
		}
	}
	r.done(RecoverResult{Epochs: epochs}, err)
}

func (r *recovery) restartAttempt(cause error) {
	if r.attemptCount == maxRecoveryAttemptCount {
		r.finishRecovery(nil, fmt.Errorf("the recovery did not finish in %d attempts: %w", maxRecoveryAttemptCount, cause))
		return
	}
	r.m.countEvent("recovery_restarted")
	r.m.environment.AfterFunc(r.m.drawDelay(censusTimeout), r.startAttempt)
}

func (r *recovery) handleCensus(answers probeAnswers) {
	r.census = answers
	if err := cmp.Or(r.m.commands.checkCommand(), r.checkEveryHostAnswered(answers)); err != nil {
		r.finishRecovery(nil, err)
		return
	}
	r.request, r.bases = freezeRequest{Ballot: r.m.freezer.promise.Ballot, Destroyed: r.request.Destroyed}, nil
	isFrozen := make(map[hostid.Domain]bool)
	for _, node := range answers.listNodes() {
		r.request.Ballot = paxos.Max(r.request.Ballot, answers[node].Promised)
		r.request.Incarnations = append(r.request.Incarnations, answers[node].Incarnation)
		for _, id := range answers[node].Frozen {
			isFrozen[id] = true
		}
	}
	running := answers.collectNodes()
	for _, newest := range r.m.replica.Epochs() {
		r.request.Ballot = paxos.Max(r.request.Ballot, newest.Recovery.Ballot)
		if isFrozen[newest.Domain] || !newest.IsPollQuorum(running) {
			r.request.Domains, r.bases = append(r.request.Domains, newest.Domain), append(r.bases, newest)
		}
	}
	if len(r.bases) == 0 {
		r.finishRecovery(nil, nil)
		return
	}
	r.request.Ballot = r.request.Ballot.Next(r.m.environment.Random)
	r.collectPromises(answers.listNodes(), r.handlePromises)
}

// checkEveryHostAnswered returns an error unless each unfenced member of the
// fleet has either answered or been declared destroyed, and not both.
func (r *recovery) checkEveryHostAnswered(answers probeAnswers) error {
	var silent, alive []*epoch.Member
	for _, newest := range r.m.replica.Epochs() {
		for _, member := range newest.Members {
			switch reply := answers[member.ID.Node]; {
			case member.State == epoch.Fenced:
			case reply == nil && !r.isDestroyed[member.ID]:
				silent = append(silent, member)
			case reply != nil && reply.Host.ID == member.ID && r.isDestroyed[member.ID]:
				alive = append(alive, member)
			}
		}
	}
	if len(alive) > 0 {
		return fmt.Errorf("these hosts were declared destroyed but have answered: %s", formatMembers(alive))
	}
	if len(silent) > 0 {
		return fmt.Errorf("a recovery needs every host of the fleet, and these have not answered: %s; "+
			"start them, or name them as destroyed if they are gone for good", formatMembers(silent))
	}
	return nil
}

// collectPromises calls next once every target has durably stored the
// coordinator's replica and holds the promise. Otherwise it restarts the attempt.
func (r *recovery) collectPromises(targets []hostid.Node, next func(probeAnswers)) {
	r.m.poller.startProbe(&probeRun{targets: targets, freeze: &r.request, timeout: promiseTimeout, done: func(answers probeAnswers) {
		if err := cmp.Or(r.m.commands.checkCommand(), r.checkPromises(targets, answers), r.checkEveryHostAnswered(r.census)); err != nil {
			r.restartAttempt(err)
		} else {
			next(answers)
		}
	}})
}

func (r *recovery) checkPromises(targets []hostid.Node, answers probeAnswers) error {
	for _, node := range targets {
		switch reply := answers[node]; {
		case reply == nil || r.census[node] == nil || reply.Incarnation != r.census[node].Incarnation:
			// A restart may have lost a record that the host had already passed on.
			return fmt.Errorf("node %s stopped or restarted during the recovery", node)
		case reply.Promised != r.request.Ballot || r.m.freezer.promise.Ballot != r.request.Ballot:
			return errors.New("another recovery is in progress")
		}
	}
	for _, base := range r.bases {
		if r.m.replica.Epoch(base.Domain) != base {
			return fmt.Errorf("site %q decided another epoch during the recovery", base.Site)
		}
	}
	return nil
}

func (r *recovery) handlePromises(answers probeAnswers) {
	var recovered []*epoch.Epoch
	for _, base := range r.bases {
		result := epoch.PollResult{
			Responders: make(map[hostid.ID]epoch.Responder), Evidence: r.isDestroyed,
			Checkpoint: r.m.replica.Ring(), Epochs: r.m.replica.Epochs(),
		}
		for _, node := range answers.listNodes() {
			addToPollResult(&result, answers[node].Host, answers[node].Writes)
		}
		next := base.ComputeRecovered(&result, r.request.Ballot)
		if len(next.Voters) == 0 {
			r.finishRecovery(nil, fmt.Errorf("no running host can vote for site %q; start a new host and run `ringlet recover` again", base.Site))
			return
		}
		recovered = append(recovered, next)
	}
	r.collectPromises(listRecentVoters(recovered...), func(probeAnswers) { r.commitEpochs(recovered) })
}

// commitEpochs runs in the event that found this host's own promise unchanged. A
// recovery with a higher ballot needs this host's promise too, so it sees these epochs.
func (r *recovery) commitEpochs(recovered []*epoch.Epoch) {
	var err error
	for _, next := range recovered {
		r.m.countEvent("recovery_committed")
		r.m.environment.Logger.Warn("recovered a domain", "site", next.Site, "domain", next.Domain, "epoch", next.Number)
		err = errors.Join(err, r.m.storeDecidedEpoch(next))
	}
	r.finishRecovery(recovered, err)
}
