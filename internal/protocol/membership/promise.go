package membership

import (
	"maps"
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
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

// isFrozen reports whether the host takes no part in rounds and quorum writes under newest.
func (m *Membership) isFrozen(newest *epoch.Epoch) bool {
	return m.promise.Domains[newest.Domain].Compare(newest.Recovery.Ballot) > 0
}

func (m *Membership) listFrozenEpochs() []*epoch.Epoch {
	return slices.DeleteFunc(slices.Clone(m.replica.Epochs()), func(newest *epoch.Epoch) bool { return !m.isFrozen(newest) })
}

// AcceptsFrom reports whether the host may act on ring records that arrive in a
// message from node. After a recovery it is false for the destroyed hosts, and
// for hosts without a row, which the operator could not have named.
func (m *Membership) AcceptsFrom(node hostid.Node) bool {
	if m.promise.Ballot == (paxos.Ballot{}) {
		return true
	}
	for _, newest := range m.replica.Epochs() {
		for _, member := range newest.ListNodeMembers(node) {
			if member.State != epoch.Fenced && !m.isExcluded(newest, member) {
				return true
			}
		}
	}
	return false
}

// isExcluded is false again once the member has answered a later poll, which refutes the declaration.
func (m *Membership) isExcluded(newest *epoch.Epoch, member *epoch.Member) bool {
	return slices.ContainsFunc(m.promise.Excluded, func(excluded exclusion) bool {
		return excluded.ID == member.ID && newest.GetInterval(member).LastAnswered <= excluded.Epoch
	})
}

// answerFreezeRequest makes the promise, unless a higher one exists, and only
// then reports. The replica, which accompanies the reply, is the report,
// with the stored writes: one may have completed at a host that the census missed.
func (m *Membership) answerFreezeRequest(request *freezeRequest, reply *probeAnswer) {
	if request.Ballot.Compare(m.promise.Ballot) > 0 {
		m.promiseRecovery(request)
	}
	reply.Host = introduction{ID: m.Self(), Responder: epoch.Responder{IsLeaving: m.isLeaving}}
	for _, newest := range m.listFrozenEpochs() {
		reply.Writes = append(reply.Writes, m.getDomain(newest.Domain).voter.writes...)
		if newest.Domain == m.identity.ID.Domain {
			reply.Host = m.introduceSelf(newest)
		}
	}
	m.storePolledEpoch()
}

func (m *Membership) promiseRecovery(request *freezeRequest) {
	m.countEvent("recovery_promised")
	next := recoveryPromise{Ballot: request.Ballot, Domains: make(map[hostid.Domain]paxos.Ballot)}
	maps.Copy(next.Domains, m.promise.Domains)
	for _, id := range request.Domains {
		if m.replica.Epoch(id) != nil {
			next.Domains[id] = request.Ballot
		}
	}
	for _, id := range request.Destroyed {
		if newest := m.replica.Epoch(id.Domain); newest != nil && isUnfencedMember(newest, id) {
			next.Excluded = append(next.Excluded, exclusion{ID: id, Epoch: newest.Number})
		}
	}
	m.promise = next
	for _, newest := range m.listFrozenEpochs() {
		m.getDomain(newest.Domain).stopRound()
	}
	m.appendDurable(entryRecoveryPromise, next)
	m.closeOtherLinks(request.Incarnations)
}

// closeOtherLinks discards the frames that processes which no longer run have left in flight.
func (m *Membership) closeOtherLinks(incarnations []uint64) {
	m.network.CloseLinks(func(peer messaging.Peer) bool { return slices.Contains(incarnations, peer.Incarnation) })
}
