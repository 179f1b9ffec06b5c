package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/membership"
)

const (
	firstPollTimeout = 3 * time.Second
	promiseTimeout   = 6 * time.Second
	// maxRecoveryAttemptCount limits the restarts after interference, such as a
	// concurrent recovery or a restarted host.
	maxRecoveryAttemptCount = 4
	// lossCounterRange is what the loss of the whole fleet would add to a ballot's counter.
	lossCounterRange = 256
)

// coordinator is the state of one call of Recover. An attempt polls the running
// processes, collects a promise from each, has the new voters store the merged
// ring, and commits by storing the epochs locally.
type coordinator struct {
	environment *env.Environment
	replica     *replica.Replica
	member      membership.RecoveryPort

	isDestroyed  map[hostid.ID]bool
	done         func(Result, error)
	attemptCount int

	// running holds the answers to the attempt's first poll.
	running membership.LivenessAnswers
	request membership.FreezeRequest
	// bases holds the epochs that the promises were requested under.
	bases []*epoch.Epoch
}

func (c *coordinator) startAttempt() {
	c.attemptCount++
	first := &membership.LivenessPoll{Timeout: firstPollTimeout, Declared: c.request.Destroyed}
	first.Done = func(answers membership.LivenessAnswers) {
		c.running = answers
		if err := cmp.Or(c.member.CheckCommand(), c.checkDestroyed(first), c.checkAbsent(), c.selectDomains()); err != nil || len(c.bases) == 0 {
			c.finishRecovery(nil, err)
		} else {
			c.collectPromises(answers.ListNodes(), c.handlePromises)
		}
	}
	c.member.StartPoll(first)
}

func (c *coordinator) finishRecovery(epochs []*epoch.Epoch, err error) {
	if err != nil {
		c.environment.Counters.Increment("recovery.refused")
		if frozen := c.member.ListFrozenEpochs(); len(frozen) > 0 {
			err = fmt.Errorf("%w; site %q has no quorum until `ringlet recover` is run again and succeeds", err, frozen[0].Site)
		}
	} else {
		// The destroyed hosts of domains that have a quorum are fenced by ordinary rounds.
		for _, id := range c.request.Destroyed {
			c.member.DeclareDestroyed(id)
		}
	}
	c.done(Result{epochs, c.listAbsent()}, err)
}

func (c *coordinator) restartAttempt(cause error) {
	if c.attemptCount == maxRecoveryAttemptCount {
		c.finishRecovery(nil, fmt.Errorf("the recovery did not finish in %d attempts: %w", maxRecoveryAttemptCount, cause))
		return
	}
	c.environment.Counters.Increment("recovery.restarted")
	c.environment.AfterFunc(time.Duration(c.environment.Random.Int64N(int64(firstPollTimeout))), c.startAttempt)
}

// selectDomains sets bases and request. It skips a domain with an absent member or voter,
// which may belong to a later quorum that no running host knows of.
func (c *coordinator) selectDomains() error {
	c.request, c.bases = membership.FreezeRequest{Ballot: c.member.GetPromisedBallot(), Destroyed: c.request.Destroyed}, nil
	isFrozen := make(map[hostid.Domain]bool)
	for _, node := range c.running.ListNodes() {
		c.request.Ballot = paxos.Max(c.request.Ballot, c.running[node].Promised)
		c.request.Incarnations = append(c.request.Incarnations, c.running[node].Incarnation)
		for _, id := range c.running[node].Frozen {
			isFrozen[id] = true
		}
	}
	var skipped error
	running := c.running.CollectNodes()
	for _, newest := range c.replica.Epochs() {
		c.request.Ballot = paxos.Max(c.request.Ballot, newest.Recovery.Ballot)
		switch {
		case !isFrozen[newest.Domain] && newest.IsPollQuorum(running):
		case slices.ContainsFunc(c.listAbsent(), func(member *epoch.Member) bool {
			return member.ID.Domain == newest.Domain || newest.IsRecentVoter(member.ID.Node)
		}):
			skipped = c.explainAbsent(fmt.Sprintf("site %q may still have its quorum, because some of its members or voters are among the hosts that have not answered", newest.Site))
		default:
			c.request.Domains, c.bases = append(c.request.Domains, newest.Domain), append(c.bases, newest)
		}
	}
	if len(c.bases) == 0 {
		return skipped
	}
	c.request.Ballot.Counter = max(c.request.Ballot.Counter, c.computeMinCounter())
	c.request.Ballot = c.request.Ballot.Next(c.environment.Random)
	return nil
}

// computeMinCounter grows with the destroyed share of the fleet. If every running host
// was absent from an earlier recovery, none knows its ballot. But some hosts that took
// part in it must have been destroyed since, so this recovery still gets the higher one.
func (c *coordinator) computeMinCounter() uint64 {
	var recovered uint64
	for _, newest := range c.replica.Epochs() {
		recovered = max(recovered, newest.Recovery.Ballot.Counter)
	}
	memberCount := max(1, c.replica.CountMembers())
	remaining := c.listUnfencedMembers(func(id hostid.ID) bool { return !c.isDestroyed[id] })
	return recovered + uint64(lossCounterRange*(memberCount-len(remaining))/memberCount)
}

func (c *coordinator) listUnfencedMembers(isListed func(hostid.ID) bool) []*epoch.Member {
	var members []*epoch.Member
	for _, newest := range c.replica.Epochs() {
		for _, member := range newest.Members {
			if member.State != epoch.Fenced && isListed(member.ID) {
				members = append(members, member)
			}
		}
	}
	return members
}

// listAbsent returns the members that have neither answered nor been declared destroyed.
func (c *coordinator) listAbsent() []*epoch.Member {
	return c.listUnfencedMembers(func(id hostid.ID) bool { return c.running[id.Node] == nil && !c.isDestroyed[id] })
}

func (c *coordinator) collectAbsentNodes() paxos.NodeSet {
	nodes := paxos.NodeSet{}
	for _, member := range c.listAbsent() {
		nodes[member.ID.Node] = true
	}
	return nodes
}

func (c *coordinator) checkDestroyed(first *membership.LivenessPoll) error {
	if alive := c.listUnfencedMembers(func(id hostid.ID) bool { return c.isDestroyed[id] && first.IsAlive(id) }); len(alive) > 0 {
		return fmt.Errorf("these hosts were declared destroyed but have answered: %s", membership.FormatMembers(alive))
	}
	return nil
}

// checkAbsent refuses to recover from the smaller side of a split, where the other side may do the same.
func (c *coordinator) checkAbsent() error {
	runningCount := len(c.listUnfencedMembers(func(id hostid.ID) bool { return c.running[id.Node] != nil && !c.isDestroyed[id] }))
	switch absentCount := len(c.listAbsent()); {
	case absentCount == 0:
		return nil
	case c.replica.Version() < replica.Version2:
		return c.explainAbsent("until `ringlet cluster-version raise`, a recovery needs every host of the fleet, and these have not answered")
	case absentCount >= runningCount:
		return c.explainAbsent("a recovery needs more than half of the fleet's remaining hosts, and these have not answered")
	}
	return nil
}

func (c *coordinator) explainAbsent(cause string) error {
	return fmt.Errorf("%s: %s; start them, or name them as destroyed if they are gone for good", cause, membership.FormatMembers(c.listAbsent()))
}

// collectPromises calls next once every target has durably stored the
// coordinator's replica and holds the promise. Otherwise it restarts the attempt.
func (c *coordinator) collectPromises(targets []hostid.Node, next func(membership.LivenessAnswers)) {
	absent := c.collectAbsentNodes()
	c.member.StartPoll(&membership.LivenessPoll{Targets: targets, Freeze: &c.request, Timeout: promiseTimeout, Done: func(answers membership.LivenessAnswers) {
		if err := cmp.Or(c.member.CheckCommand(), c.checkPromises(targets, answers), c.checkSameAbsent(absent)); err != nil {
			c.restartAttempt(err)
		} else {
			next(answers)
		}
	}})
}

// checkSameAbsent returns an error if the answers have brought a member that the first poll has not reached.
func (c *coordinator) checkSameAbsent(expected paxos.NodeSet) error {
	if !maps.Equal(expected, c.collectAbsentNodes()) {
		return errors.New("the members changed during the recovery")
	}
	return nil
}

func (c *coordinator) checkPromises(targets []hostid.Node, answers membership.LivenessAnswers) error {
	for _, node := range targets {
		switch reply := answers[node]; {
		case reply == nil || c.running[node] == nil || reply.Incarnation != c.running[node].Incarnation:
			// A restart may have lost a record that the host had already passed on.
			return fmt.Errorf("node %s stopped or restarted during the recovery", node)
		case reply.Promised != c.request.Ballot || c.member.GetPromisedBallot() != c.request.Ballot:
			return errors.New("another recovery is in progress")
		}
	}
	for _, base := range c.bases {
		if c.replica.Epoch(base.Domain) != base {
			return fmt.Errorf("site %q decided another epoch during the recovery", base.Site)
		}
	}
	return nil
}

func (c *coordinator) handlePromises(answers membership.LivenessAnswers) {
	var recovered []*epoch.Epoch
	for _, base := range c.bases {
		result := answers.BuildPollResult()
		result.Evidence, result.Checkpoint, result.Epochs = c.isDestroyed, c.replica.Ring(), c.replica.Epochs()
		if c.replica.Version() >= replica.Version2 {
			result.SharedMachineIDs = epoch.FindSharedMachineIDs(result.Epochs)
		}
		next := base.ComputeRecovered(result, c.request.Ballot, slices.Sorted(maps.Keys(c.collectAbsentNodes())))
		if len(next.Voters) == 0 {
			c.finishRecovery(nil, fmt.Errorf("no running host can vote for site %q; start a new host and run `ringlet recover` again", base.Site))
			return
		}
		recovered = append(recovered, next)
	}
	c.collectPromises(membership.ListRecentVoters(recovered...), func(membership.LivenessAnswers) { c.commitEpochs(recovered) })
}

// commitEpochs runs in the event that found this host's own promise unchanged. A
// recovery with a higher ballot needs this host's promise too, so it sees these epochs.
func (c *coordinator) commitEpochs(recovered []*epoch.Epoch) {
	var err error
	for _, next := range recovered {
		c.environment.Counters.Increment("recovery.committed")
		c.environment.Logger.Warn("recovered a domain", "site", next.Site, "domain", next.Domain, "epoch", next.Number)
		err = errors.Join(err, c.member.StoreEpoch(next))
	}
	c.finishRecovery(recovered, err)
}
