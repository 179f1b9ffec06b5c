package membership

import (
	"maps"
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

// recoveryPromise is what this host has durably promised to recoveries.
type recoveryPromise struct {
	// Ballot is the highest promised ballot.
	Ballot paxos.Ballot `cbor:"1,keyasint"`
	// Domains holds the highest ballot promised for each domain. The domain is
	// frozen until an epoch that was recovered under that ballot or a higher one arrives.
	Domains  map[hostid.Domain]paxos.Ballot `cbor:"2,keyasint,omitempty"`
	Excluded []exclusion                    `cbor:"3,keyasint,omitempty"`
}

// exclusion is a host that a recovery declared destroyed while its domain's newest epoch was Epoch.
type exclusion struct {
	_     struct{} `cbor:",toarray"`
	ID    hostid.ID
	Epoch uint32
}

// freezer makes and keeps the promises that recoveries ask for.
type freezer struct {
	*process
	identity *identityKeeper
	domains  *domainTable

	promise recoveryPromise
}

// isFrozen reports whether the host takes no part in rounds and quorum writes under newest.
func (f *freezer) isFrozen(newest *epoch.Epoch) bool {
	return f.promise.Domains[newest.Domain].Compare(newest.Recovery.Ballot) > 0
}

func (f *freezer) listFrozenEpochs() []*epoch.Epoch {
	return slices.DeleteFunc(slices.Clone(f.replica.Epochs()), func(newest *epoch.Epoch) bool { return !f.isFrozen(newest) })
}

func (f *freezer) acceptsFrom(node hostid.Node) bool {
	if f.promise.Ballot == (paxos.Ballot{}) {
		return true
	}
	for _, newest := range f.replica.Epochs() {
		for _, member := range newest.ListNodeMembers(node) {
			if member.State != epoch.Fenced && !f.isExcluded(newest, member) {
				return true
			}
		}
	}
	return false
}

// isExcluded is false again once the member has answered a later poll, which refutes the declaration.
func (f *freezer) isExcluded(newest *epoch.Epoch, member *epoch.Member) bool {
	return slices.ContainsFunc(f.promise.Excluded, func(excluded exclusion) bool {
		return excluded.ID == member.ID && newest.GetInterval(member).LastAnswered <= excluded.Epoch
	})
}

// answerFreezeRequest makes the promise, unless a higher one exists, and only
// then reports. The replica, which accompanies the reply, is the report,
// with the stored writes: one may have completed at a host that the first poll missed.
func (f *freezer) answerFreezeRequest(request *FreezeRequest, reply *LivenessAnswer) {
	if request.Ballot.Compare(f.promise.Ballot) > 0 {
		f.promiseRecovery(request)
	}
	reply.Host = introduction{ID: f.identity.getAdmittedID(), Responder: epoch.Responder{IsLeaving: f.identity.isLeaving}}
	for _, newest := range f.listFrozenEpochs() {
		reply.Writes = append(reply.Writes, f.domains.getDomain(newest.Domain).voter.writes...)
		if newest.Domain == f.identity.ID.Domain {
			reply.Host = f.identity.introduceSelf(newest)
		}
	}
	f.storePolledEpoch()
}

func (f *freezer) promiseRecovery(request *FreezeRequest) {
	f.countEvent("recovery_promised")
	next := recoveryPromise{Ballot: request.Ballot, Domains: make(map[hostid.Domain]paxos.Ballot)}
	maps.Copy(next.Domains, f.promise.Domains)
	for _, id := range request.Domains {
		if f.replica.Epoch(id) != nil {
			next.Domains[id] = request.Ballot
		}
	}
	for _, id := range request.Destroyed {
		if newest := f.replica.Epoch(id.Domain); newest != nil && isUnfencedMember(newest, id) {
			next.Excluded = append(next.Excluded, exclusion{ID: id, Epoch: newest.Number})
		}
	}
	f.promise = next
	for _, newest := range f.listFrozenEpochs() {
		f.domains.getDomain(newest.Domain).coordinator.stopRound()
	}
	f.appendDurable(entryRecoveryPromise, next)
	f.closeOtherLinks(request.Incarnations)
}

// closeOtherLinks discards the frames that processes which no longer run have left in flight.
func (f *freezer) closeOtherLinks(incarnations []uint64) {
	f.network.CloseLinks(func(peer messaging.Peer) bool { return slices.Contains(incarnations, peer.Incarnation) })
}

// hasReachedQuorum reports whether the hosts that answered can run a round after
// polled, or after an epoch that was decided during the poll.
func (f *freezer) hasReachedQuorum(polled *epoch.Epoch, answered paxos.NodeSet) bool {
	newest := f.replica.Epoch(polled.Domain)
	return !f.isFrozen(newest) && (polled.IsPollQuorum(answered) || newest.IsPollQuorum(answered))
}

// syncUnreportedRecords makes a change durable before it is passed on, if a recovery may still need
// its records. A crash could otherwise leave them only with hosts that have already reported.
func (f *freezer) syncUnreportedRecords(change replica.Change) {
	for _, newest := range f.replica.Epochs() {
		mayBeUnreported := func(record ring.Record) bool {
			author := f.replica.Epoch(record.Author.Domain)
			return author == nil || !author.HasState(record.Author, epoch.Active) || newest.Absence.Contains(record.Author.Node)
		}
		if f.isFrozen(newest) || newest.AwaitsAbsentHosts() && (change.Epoch == newest || slices.ContainsFunc(change.Changed, mayBeUnreported)) {
			f.environment.Log.RaiseBarrier()
		}
	}
}
