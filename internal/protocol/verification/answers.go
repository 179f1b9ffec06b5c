package verification

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
)

// A witness counts only once it has answered a request. The answer is
// causal, so its receiver has the replica of every voter whose replica the witness had.

const (
	// requestInterval separates the requests to a witness that is silent or unconfirmed.
	requestInterval = 400 * time.Millisecond
	// maxVoterAge is how long a voter's replica counts as current.
	maxVoterAge = 30 * time.Second
)

// ChangeCounts is the part of *changecount.Table that this package uses.
type ChangeCounts interface {
	GetCount(node hostid.Node) uint64
	RelayCount(node hostid.Node, count uint64)
}

type witnessRequest struct {
	// Incarnation keeps an answer to an earlier process from counting.
	Incarnation uint64 `cbor:"1,keyasint"`
}

type witnessAnswer struct {
	Incarnation uint64 `cbor:"1,keyasint"`
	// ChangeCount is the highest count of the requester that the witness knows.
	ChangeCount uint64 `cbor:"2,keyasint,omitempty"`
	IsConfirmed bool   `cbor:"3,keyasint,omitempty"`
	// VoterAges holds, for each voter whose replica the witness has merged since its boot, the age of that replica.
	VoterAges map[hostid.Node]time.Duration `cbor:"4,keyasint,omitempty"`
	// IsRingBusy means that waves may be slow. See ringActivity.
	IsRingBusy bool `cbor:"5,keyasint,omitempty"`
}

// ConnectNetwork lets the verifier ask its witnesses, and answer as one. network must
// carry the messages of an unconfirmed host. It must precede Start.
func (v *Verifier) ConnectNetwork(network messaging.Network, counts ChangeCounts) {
	v.network, v.counts, v.voterReachedAt = network, counts, make(map[hostid.Node]time.Duration)
	messaging.Register(network, messaging.KindWitnessRequest, v.handleRequest)
	messaging.Register(network, messaging.KindWitnessAnswer, v.handleAnswer)
}

// requestAnswers repeats its requests, because an unconfirmed witness may reach more voters or get confirmed.
func (v *Verifier) requestAnswers() {
	if v.progress.Phase == Confirmed {
		return
	}
	hasQuorum := v.hasVoterQuorum()
	for index := range v.witnesses {
		known := &v.witnesses[index]
		if (known.hasAnswered && (known.isConfirmed || hasQuorum)) || !v.isNeighbor(known.node) || !v.isDue(known.nextRequestAt-v.environment.Now()) {
			continue
		}
		known.nextRequestAt = v.environment.Now() + requestInterval
		v.network.Send(known.node, messaging.KindWitnessRequest, witnessRequest{v.self.Incarnation})
	}
	if len(v.overlay.Neighbors()) > 0 {
		v.task.ScheduleWithin(requestInterval)
	}
}

func (v *Verifier) handleRequest(from hostid.Node, request *witnessRequest) error {
	v.network.Send(from, messaging.KindWitnessAnswer, witnessAnswer{
		Incarnation: request.Incarnation, ChangeCount: v.counts.GetCount(from), IsConfirmed: v.progress.Phase == Confirmed, VoterAges: v.collectVoterAges(),
		IsRingBusy: v.activity.isBusy(v.environment),
	})
	return nil
}

func (v *Verifier) handleAnswer(from hostid.Node, answer *witnessAnswer) error {
	isStale := answer.ChangeCount > v.counts.GetCount(v.self.Node)
	v.counts.RelayCount(v.self.Node, answer.ChangeCount)
	index := slices.IndexFunc(v.witnesses, func(known witness) bool { return known.node == from })
	if isStale || index < 0 || answer.Incarnation != v.self.Incarnation {
		return nil
	}
	v.witnesses[index].hasAnswered = true
	v.hasBusyWitness = v.hasBusyWitness || answer.IsRingBusy
	v.witnesses[index].isConfirmed = v.witnesses[index].isConfirmed || answer.IsConfirmed
	for voter, age := range answer.VoterAges {
		reachedAt := v.environment.Now() - min(max(age, 0), maxVoterAge)
		if previous, found := v.voterReachedAt[voter]; !found || reachedAt > previous {
			v.voterReachedAt[voter] = reachedAt
		}
	}
	v.updatePhase()
	return nil
}

// listMembersIfShrunk returns the unfenced members, if there are several and at least half are suspended.
// Hosts that stop one by one leave few voters, or only those of other sites.
func listMembersIfShrunk(newest *epoch.Epoch) (members epoch.Voters) {
	suspendedCount := 0
	for _, member := range newest.Members {
		if member.State != epoch.Fenced {
			members = append(members, member.ID)
		}
		if member.State == epoch.Suspended {
			suspendedCount++
		}
	}
	if len(members) < 2 || 2*suspendedCount < len(members) {
		return nil
	}
	return members
}

// hasMostRecentMembers reports whether reached has most of the members of a shrunk domain
// that have answered since some epoch. Those that were suspended earlier may be dead.
func hasMostRecentMembers(newest *epoch.Epoch, reached paxos.NodeSet) bool {
	members := listMembersIfShrunk(newest)
	getLastAnswered := func(id hostid.ID) uint32 { return newest.GetInterval(newest.FindMember(id)).LastAnswered }
	slices.SortFunc(members, func(first, second hostid.ID) int { return cmp.Compare(getLastAnswered(second), getLastAnswered(first)) })
	reachedCount := 0
	for index, id := range members {
		if reached[id.Node] {
			reachedCount++
		}
		isLastOfEpoch := index+1 == len(members) || getLastAnswered(members[index+1]) != getLastAnswered(id)
		if isLastOfEpoch && reachedCount > 1 && 2*reachedCount > index+1 {
			return true
		}
	}
	return false
}

// collectVoterAges returns the voters, of any domain, whose replicas of the last maxVoterAge the local one includes.
func (v *Verifier) collectVoterAges() map[hostid.Node]time.Duration {
	now, ages := v.environment.Now(), make(map[hostid.Node]time.Duration)
	v.voterReachedAt[v.self.Node] = now
	for _, newest := range v.state.Epochs() {
		for _, voter := range slices.Concat(newest.Voters, listMembersIfShrunk(newest)) {
			if reachedAt, found := v.voterReachedAt[voter.Node]; found && now-reachedAt < maxVoterAge {
				ages[voter.Node] = now - reachedAt
			}
		}
	}
	return ages
}

// hasVoterQuorum reports whether the replica includes those of most voters of the host's site.
func (v *Verifier) hasVoterQuorum() bool { return v.hasQuorumWithout(0) }

func (v *Verifier) hasQuorumWithout(excluded hostid.Node) bool {
	reached := paxos.NodeSet{}
	for voter := range v.collectVoterAges() {
		reached[voter] = voter != excluded
	}
	return slices.ContainsFunc(v.state.Epochs(), func(newest *epoch.Epoch) bool {
		return newest.Site == v.self.Site && (newest.Voters.IsMajority(reached) || hasMostRecentMembers(newest, reached))
	})
}
