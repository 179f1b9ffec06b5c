package membership

import (
	"errors"
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
)

// A borrowed voter that leaves while the borrowing domain is out of reach passes its state as a voter to one host,
// its proxy. The proxy answers polls and proposals in its name until a round has replaced it. The voter stops in the
// log entry that names the proxy, so the two are one acceptor, and the domain keeps its quorum.

// delegatedVote is the state of one voter of one domain. It is both a message and part of identityRecord.
type delegatedVote struct {
	Voter hostid.Node `cbor:"1,keyasint"`
	// Header is the newest epoch that Voter had. It may also vote in the successor.
	Header header        `cbor:"2,keyasint"`
	Vote   vote          `cbor:"3,keyasint"`
	Writes []storedWrite `cbor:"4,keyasint,omitempty"`
	// BootToken is that of the replies in the name of Voter, as long as the proxy's own is ProxyBootToken.
	BootToken      uint64 `cbor:"5,keyasint,omitempty"`
	ProxyBootToken uint64 `cbor:"6,keyasint,omitempty"`
	// Proxy never changes to a third host, because it may have acted.
	Proxy hostid.ID `cbor:"7,keyasint,omitzero"`
}

func (d *delegatedVote) getKey() delegationKey { return delegationKey{d.Header.Domain, d.Voter} }

func (d *delegatedVote) checkFields(_ hostid.Node, blockSize uint32) error {
	if d.Voter == 0 || d.Header.Domain == 0 {
		return errors.New("the voter and the domain must be non-zero")
	}
	return validateWrites(d.Writes, blockSize)
}

// delegationKey identifies a delegatedVote, and is the body of its acknowledgement.
type delegationKey struct {
	Domain hostid.Domain `cbor:"1,keyasint"`
	Voter  hostid.Node   `cbor:"2,keyasint"`
}

// delegator passes on the votes of a host that has left, and acts as the proxy of other hosts.
type delegator struct {
	*process
	identity *identityKeeper
	domains  *domainTable
	waitList *waitList

	retry        *retry
	acknowledged map[delegationKey]bool
}

// canDelegate reports whether the host may leave without a round of the domain of newest. That domain's own
// members must be a majority, because a proxy coordinates no round and stores no quorum write.
func (d *delegator) canDelegate(newest *epoch.Epoch) bool {
	members := paxos.NodeSet{}
	for _, voter := range newest.Voters {
		members[voter.Node] = voter.Domain == newest.Domain
	}
	return d.replica.Supports(replica.FeatureDelegatedVotes) && newest.Domain != d.identity.ID.Domain &&
		newest.Voters.IsMajority(members) && !d.selectProxy(newest).IsZero()
}

// selectProxy returns a voter of the host's own domain that does not vote in newest, or the zero ID. Such a
// host has answered the latest poll as one that stays, and cannot leave before two more rounds.
func (d *delegator) selectProxy(newest *epoch.Epoch) hostid.ID {
	own := d.replica.Epoch(d.identity.ID.Domain)
	for _, voter := range own.Voters {
		if voter.Node != d.self.Node && voter.Domain != newest.Domain && !newest.IsRecentVoter(voter.Node) &&
			!d.health.IsSuspected(voter.Node) && !epoch.IsKnownInactive(d.replica.Epochs(), voter) {
			return voter
		}
	}
	return hostid.ID{}
}

// endOwnVote takes the host's own state as a voter of newest out of use. The caller logs the identity as left.
func (d *delegator) endOwnVote(newest *epoch.Epoch) {
	ended := d.domains.getDomain(newest.Domain)
	ended.coordinator.stopRound()
	ended.voter.pruneWrites()
	token := d.identity.BootToken
	d.identity.Delegations = append(d.identity.Delegations, &delegatedVote{
		Voter: d.self.Node, Header: createHeader(newest), Vote: ended.voter.vote, Writes: slices.Clone(ended.voter.writes), BootToken: token, ProxyBootToken: token,
	})
}

// hasExpired reports whether no poll will ever ask the voter of delegated again.
func (p *process) hasExpired(delegated *delegatedVote) bool {
	newest := p.replica.Epoch(delegated.Header.Domain)
	return newest == nil || p.replica.IsClosed(newest.Domain) ||
		(newest.Number > delegated.Header.Epoch && !newest.IsRecentVoter(delegated.Voter) && !newest.IsGapVoter(delegated.Voter))
}

func (p *process) isNeeded(delegated *delegatedVote) bool {
	return !p.hasExpired(delegated) && !p.replica.Epoch(delegated.Header.Domain).IsObsolete(p.replica.Epochs(), p.replica.Ring(), delegated.Voter)
}

// hasEndedVote reports whether the host has ended its own vote in domain.
func (k *identityKeeper) hasEndedVote(domain hostid.Domain) bool {
	return k.hasDelegation(delegationKey{domain, k.self.Node})
}

func (k *identityKeeper) hasDelegation(key delegationKey) bool {
	return slices.ContainsFunc(k.Delegations, func(delegated *delegatedVote) bool { return delegated.getKey() == key })
}

// listProxiedVotes returns the votes of domain that the host casts for others.
func (k *identityKeeper) listProxiedVotes(domain hostid.Domain) (votes []*delegatedVote) {
	for _, delegated := range k.Delegations {
		if !k.hasLeft() && delegated.Header.Domain == domain && k.isNeeded(delegated) {
			votes = append(votes, delegated)
		}
	}
	return votes
}

// getBootToken makes the voter count as rebooted once its proxy has rebooted, because that may have lost what it did in the voter's name.
func (k *identityKeeper) getBootToken(delegated *delegatedVote) uint64 {
	if k.BootToken != delegated.ProxyBootToken {
		return k.BootToken
	}
	return delegated.BootToken
}

// listUnacknowledged returns the votes of a host that has left which their proxies may still lack.
func (d *delegator) listUnacknowledged() (votes []*delegatedVote) {
	for _, delegated := range d.identity.Delegations {
		hasLostProxy := !delegated.Proxy.IsZero() && d.hasEnded(delegated.Proxy)
		if d.identity.hasLeft() && d.isNeeded(delegated) && !d.acknowledged[delegated.getKey()] && !hasLostProxy {
			votes = append(votes, delegated)
		}
	}
	return votes
}

// sendDelegations repeats each of listUnacknowledged to its proxy. The message arrives after this host's ring, which holds its checkpoints.
func (d *delegator) sendDelegations() {
	votes := d.listUnacknowledged()
	for _, delegated := range votes {
		if proxy := d.selectProxy(d.replica.Epoch(delegated.Header.Domain)); delegated.Proxy.IsZero() && !proxy.IsZero() {
			// The proxy's token comes from an epoch, so a repeated message cannot hide a reboot since the first.
			delegated.BootToken = d.identity.getBootToken(delegated)
			delegated.Proxy, delegated.ProxyBootToken = proxy, d.replica.Epoch(d.identity.ID.Domain).GetBootToken(proxy.Node)
			d.identity.saveIdentity()
			d.countEvent("vote_delegated")
		}
		if !delegated.Proxy.IsZero() {
			d.health.SendAttempt([]hostid.Node{delegated.Proxy.Node}, d.retry.attemptCount > 0, messaging.KindDelegation, delegated)
		}
	}
	if len(votes) > 0 {
		d.retry.recordAttempt()
	}
}

// handleDelegation also runs on a host that has left meanwhile, which passes the vote on.
func (d *delegator) handleDelegation(from hostid.Node, delegated *delegatedVote) error {
	if key := delegated.getKey(); !d.identity.hasDelegation(key) && !d.hasExpired(delegated) {
		delegated.Proxy = hostid.ID{}
		d.identity.Delegations = append(slices.DeleteFunc(d.identity.Delegations, d.hasExpired), delegated)
		d.appendPromise(entryIdentity, d.identity.identityRecord)
		d.domains.getDomain(key.Domain).notices.retry.restartWithin(0)
		d.retry.restartWithin(0)
	}
	d.replies.sendAfterSync(func() { d.network.Send(from, messaging.KindDelegationAcknowledgement, delegated.getKey()) })
	return nil
}

func (d *delegator) handleAcknowledgement(_ hostid.Node, key *delegationKey) error {
	d.acknowledged[*key] = true
	d.waitList.scheduleWaiters()
	return nil
}

// updateVote is voter.updateVote for delegated.
func (d *delegator) updateVote(delegated *delegatedVote, current header, step func(*paxos.Acceptor)) paxos.Acceptor {
	if delegated.Vote.Header != current {
		delegated.Vote = vote{Header: current}
	}
	step(&delegated.Vote.Acceptor)
	d.appendPromise(entryIdentity, d.identity.identityRecord)
	return delegated.Vote.Acceptor
}

// answerPoll follows the host's own answer to a direct poll.
func (d *delegator) answerPoll(coordinator hostid.Node, message *poll) {
	scope := domainScope{d.process, message.Header.Domain}
	for _, delegated := range d.identity.listProxiedVotes(scope.id) {
		reply := answer{Header: message.Header, Ballot: message.Ballot, ProxiedVoter: delegated.Voter, BootToken: d.identity.getBootToken(delegated)}
		reply.Writes = scope.deleteUnneededWrites(slices.Clone(delegated.Writes), delegated.Voter)
		if scope.getNewestEpoch().Voters.Contains(delegated.Voter) {
			reply.Vote = new(d.updateVote(delegated, message.Header, func(acceptor *paxos.Acceptor) { acceptor.Prepare(message.Ballot) }))
		}
		d.countEvent("poll_answered_as_proxy")
		d.replies.sendAfterSync(func() { d.network.Send(coordinator, messaging.KindAnswer, reply) })
	}
}

func (d *delegator) handleProposal(coordinator hostid.Node, message *proposal) error {
	for _, delegated := range d.identity.listProxiedVotes(message.Header.Domain) {
		if !d.replica.Epoch(message.Header.Domain).Voters.Contains(delegated.Voter) {
			continue
		}
		if _, err := d.domains.getDomain(message.Header.Domain).voter.decodeValue(message.Value); err != nil {
			return err
		}
		result := d.updateVote(delegated, message.Header, func(acceptor *paxos.Acceptor) { acceptor.Accept(message.Ballot, message.Value) })
		reply := acceptance{message.Header, message.Ballot, result.Promised, d.identity.getBootToken(delegated), delegated.Voter}
		d.replies.sendAfterSync(func() { d.network.Send(coordinator, messaging.KindAcceptance, reply) })
	}
	return nil
}

// sendToVoters sends a poll or a proposal to targets, and to the proxies that this voter knows for them.
func (c *coordinator) sendToVoters(targets []hostid.Node, isRepeat bool, kind messaging.Kind, body any) {
	for _, target := range targets {
		if proxy := c.scheduler.proxies[target]; proxy != 0 && !slices.Contains(targets, proxy) {
			targets = append(slices.Clip(targets), proxy)
		}
	}
	c.health.SendAttempt(targets, isRepeat, kind, body)
}

// recordProxy notes that proxy votes for voters. Only liveness depends on it.
func (s *scheduler) recordProxy(proxy hostid.Node, voters []hostid.Node) {
	for _, voter := range voters {
		if s.getNewestEpoch().IsGapVoter(voter) {
			s.gapVoter = voter
		}
		if s.proxies[voter] != proxy {
			s.proxies[voter] = proxy
			s.resumeRounds()
		}
	}
}
