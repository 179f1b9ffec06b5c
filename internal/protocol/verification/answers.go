package verification

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/protocol/query"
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
	// QueryID is random, so an answer to an earlier process does not count.
	QueryID uint64 `cbor:"1,keyasint"`
	// AcceptsPartial means that the answer will not count as that of a witness or a voter.
	AcceptsPartial bool `cbor:"2,keyasint,omitempty"`
}

type witnessAnswer struct {
	QueryID uint64 `cbor:"1,keyasint"`
	// ChangeCount is the highest count of the requester that the witness knows.
	ChangeCount uint64 `cbor:"2,keyasint,omitempty"`
	IsConfirmed bool   `cbor:"3,keyasint,omitempty"`
	// VoterAges holds, for each voter whose replica the witness has merged since its boot, the age of that replica.
	VoterAges map[hostid.Node]time.Duration `cbor:"4,keyasint,omitempty"`
	// IsRingBusy means that waves may be slow. See ringActivity.
	IsRingBusy bool `cbor:"5,keyasint,omitempty"`
	// IsRefused means that the witness is unconfirmed, and that a running peer refuses it.
	IsRefused bool `cbor:"6,keyasint,omitempty"`
	// HasJustBooted means that the witness's machine has been up for under MaxSpreadDuration.
	HasJustBooted bool `cbor:"7,keyasint,omitempty"`
	// OperatorValidity is the time for which an operator's confirmation still shows that the witness is current.
	OperatorValidity time.Duration `cbor:"8,keyasint,omitempty"`
	// LacksSource means that the sender is partial, and has no link to a confirmed host with a whole replica.
	LacksSource bool `cbor:"9,keyasint,omitempty"`
}

// ConnectNetwork lets the verifier ask its witnesses, and answer as one. network must
// carry the messages of an unconfirmed host. It must precede Start.
func (v *Verifier) ConnectNetwork(network messaging.Network, counts ChangeCounts) {
	v.network, v.counts, v.voterReachedAt = network, counts, make(map[hostid.Node]time.Duration)
	v.queries = query.NewClient[witnessAnswer](v.environment, network, messaging.KindWitnessRequest)
	messaging.Register(network, messaging.KindWitnessRequest, v.handleRequest)
	messaging.Register(network, messaging.KindWitnessAnswer, v.handleAnswer)
}

// askWitness repeats its request to v.witnesses[index] until that has answered as a confirmed host,
// because an unconfirmed one may reach more voters or get confirmed.
func (v *Verifier) askWitness(index int) {
	node := v.witnesses[index].node
	v.witnesses[index].queryID = v.queries.Start(query.Query[witnessAnswer]{
		Targets: []hostid.Node{node}, Interval: requestInterval,
		BuildRequest: func(id uint64, _ time.Duration) any { return witnessRequest{QueryID: id} },
		Send: func(_ []hostid.Node, _ bool, request any) {
			if v.isNeighbor(node) && (!v.witnesses[index].hasAnswered || v.witnesses[index].isRefused || !v.hasVoterQuorum()) {
				v.network.Send(node, messaging.KindWitnessRequest, request)
			}
		},
		HandleAnswer: func(from hostid.Node, answer *witnessAnswer) (isAccepted bool, err error) {
			if from != node {
				return false, nil
			}
			v.recordAnswer(&v.witnesses[index], answer)
			return v.witnesses[index].isConfirmed, nil
		},
	})
}

func (v *Verifier) handleRequest(from hostid.Node, request *witnessRequest) error {
	if v.state.IsPartial() && !request.AcceptsPartial {
		return nil // The replica may lack the record that proves the sender stale. The sender repeats its request.
	}
	v.network.Send(from, messaging.KindWitnessAnswer, witnessAnswer{
		QueryID: request.QueryID, ChangeCount: v.counts.GetCount(from), IsConfirmed: v.progress.Phase == Confirmed, VoterAges: v.collectVoterAges(),
		IsRingBusy: v.activity.isBusy(v.environment), IsRefused: v.isRefused(), HasJustBooted: v.measureUptime() < MaxSpreadDuration,
		OperatorValidity: v.getOperatorValidity(), LacksSource: v.state.IsPartial() && !v.overlay.HasWholeSource(),
	})
	return nil
}

func (v *Verifier) handleAnswer(from hostid.Node, answer *witnessAnswer) error {
	isStale := answer.ChangeCount > v.counts.GetCount(v.self.Node)
	v.counts.RelayCount(v.self.Node, answer.ChangeCount)
	if isStale {
		return nil
	}
	return v.queries.HandleAnswer(answer.QueryID, from, answer)
}

func (v *Verifier) recordAnswer(known *witness, answer *witnessAnswer) {
	known.hasAnswered, known.isConfirmed = true, known.isConfirmed || answer.IsConfirmed
	known.isRefused = answer.IsRefused
	v.wasRefused = v.wasRefused || known.isRefused
	v.hasBusyWitness = v.hasBusyWitness || answer.IsRingBusy
	known.hasJustBooted = answer.HasJustBooted
	v.mergeVoterAges(answer)
	v.updatePhase()
}

// mergeVoterAges also merges an operator's confirmation, which stands for the voters.
func (v *Verifier) mergeVoterAges(answer *witnessAnswer) {
	v.extendOperatorValidity(answer.OperatorValidity)
	for voter, age := range answer.VoterAges {
		reachedAt := v.environment.Now() - min(max(age, 0), maxVoterAge)
		if previous, found := v.voterReachedAt[voter]; !found || reachedAt > previous {
			v.voterReachedAt[voter] = reachedAt
		}
	}
}

// listMembersIfShrunk returns the unfenced members, if there are several and at least half are suspended.
// Hosts that stop one by one leave few voters, or only those of other sites.
func listMembersIfShrunk(newest *epoch.Epoch) (members epoch.Voters) {
	if !isShrunk(newest) {
		return nil
	}
	for _, member := range newest.Members {
		if member.State != epoch.Fenced {
			members = append(members, member.ID)
		}
	}
	return members
}

// isShrunk runs for each domain in each answer, so it allocates nothing.
func isShrunk(newest *epoch.Epoch) bool {
	memberCount, suspendedCount := 0, 0
	for _, member := range newest.Members {
		if member.State != epoch.Fenced {
			memberCount++
		}
		if member.State == epoch.Suspended {
			suspendedCount++
		}
	}
	return memberCount >= 2 && 2*suspendedCount >= memberCount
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
		for _, voter := range slices.Concat(newest.ListNominalVoters(), listMembersIfShrunk(newest)) {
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
	return v.isSiteQuorum(reached)
}

// isSiteQuorum reports whether the rebooted hosts in reached can confirm each other as hosts of this host's site.
func (v *Verifier) isSiteQuorum(reached paxos.NodeSet) bool {
	return v.hasSiteMajority(v.self.Site, func(newest *epoch.Epoch) bool {
		return newest.IsNominalMajority(reached) || hasMostRecentMembers(newest, reached)
	})
}
