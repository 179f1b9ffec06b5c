package epoch

import (
	"cmp"
	"fmt"
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

// Sizes of a domain's voter set.
const (
	// MinVoterCount is the size to which hosts of other domains pad the set.
	MinVoterCount = 3
	MaxVoterCount = 21
	// maxRotationCount limits the responding voters that one round replaces.
	maxRotationCount = 3
)

// Voters lists the voters of one epoch. Votes are stored in the data directory,
// so a voter is matched by its Node, whatever its current identity.
type Voters []hostid.ID

// Index returns the index of node, or -1.
func (v Voters) Index(node hostid.Node) int {
	return slices.IndexFunc(v, func(voter hostid.ID) bool { return voter.Node == node })
}

// Contains reports whether node is a voter.
func (v Voters) Contains(node hostid.Node) bool { return v.Index(node) >= 0 }

// IsMajority reports whether nodes includes more than half of the voters.
func (v Voters) IsMajority(nodes paxos.NodeSet) bool {
	return 2*v.countMatches(func(voter hostid.ID) bool { return nodes[voter.Node] }) > len(v)
}

// intersectsEveryMajority reports whether nodes includes at least half of the voters.
func (v Voters) intersectsEveryMajority(nodes paxos.NodeSet) bool {
	return 2*v.countMatches(func(voter hostid.ID) bool { return nodes[voter.Node] }) >= len(v)
}

func (v Voters) countMatches(matches func(hostid.ID) bool) int {
	count := 0
	for _, voter := range v {
		if matches(voter) {
			count++
		}
	}
	return count
}

// PadToMinimum extends v to MinVoterCount with candidates. It takes the first candidate
// of the domain with the fewest voters, so that the loss of one other site
// costs as few votes as possible.
func (v Voters) PadToMinimum(candidates []hostid.ID) Voters {
	v, candidates = slices.Clone(v), slices.Clone(candidates)
	countInDomain := func(candidate hostid.ID) int {
		return v.countMatches(func(voter hostid.ID) bool { return voter.Domain == candidate.Domain })
	}
	for len(v) < MinVoterCount {
		candidates = slices.DeleteFunc(candidates, func(candidate hostid.ID) bool { return v.Contains(candidate.Node) })
		if len(candidates) == 0 {
			break
		}
		v = append(v, slices.MinFunc(candidates, func(first, second hostid.ID) int {
			return cmp.Compare(countInDomain(first), countInDomain(second))
		}))
	}
	return v
}

// rotateToLowest replaces a few voters with spare members that have lower node IDs. Node IDs
// are random, so the voters become a random sample of the site, whatever the order of joining.
func (v Voters) rotateToLowest(spare []hostid.ID) Voters {
	slices.SortFunc(spare, hostid.ID.Compare)
	for _, candidate := range spare[:min(len(spare), maxRotationCount)] {
		if highest := slices.MaxFunc(v, hostid.ID.Compare); candidate.Node < highest.Node && !v.Contains(candidate.Node) {
			v = append(slices.DeleteFunc(v, func(voter hostid.ID) bool { return voter == highest }), candidate)
		}
	}
	return v
}

func (v Voters) checkFields() error {
	if len(v) > MaxVoterCount {
		return fmt.Errorf("%d voters exceed the limit of %d", len(v), MaxVoterCount)
	}
	for index, voter := range v {
		if voter.Domain == 0 || voter.Node == 0 || v[:index].Contains(voter.Node) {
			return fmt.Errorf("voter %s is duplicated or has a zero domain or node", voter)
		}
	}
	return nil
}

// IsRecentVoter reports whether node votes in e or in the preceding epoch.
func (e *Epoch) IsRecentVoter(node hostid.Node) bool {
	return e.Voters.Contains(node) || e.PreviousVoters.Contains(node)
}

// HasBorrowedVoters reports whether a poll of e needs hosts of other domains.
func (e *Epoch) HasBorrowedVoters() bool {
	isBorrowed := func(voter hostid.ID) bool { return voter.Domain != e.Domain }
	return slices.ContainsFunc(e.Voters, isBorrowed) || slices.ContainsFunc(e.PreviousVoters, isBorrowed)
}

// IsPollQuorum reports whether answers from nodes include every quorum write
// that has completed under e or under the preceding epoch.
func (e *Epoch) IsPollQuorum(nodes paxos.NodeSet) bool {
	return e.Voters.IsMajority(nodes) && e.PreviousVoters.intersectsEveryMajority(nodes)
}

// replaceVoters changes the voters that e has inherited from its predecessor.
func (e *Epoch) replaceVoters(voters Voters) {
	if !slices.Equal(e.Voters, voters) {
		e.PreviousVoters = e.Voters
	}
	e.Voters = voters
}

// selectVoters returns the voters for e, whose Members are final and whose
// Voters are still those of its predecessor, polled.
func (e *Epoch) selectVoters(polled *Epoch, poll *PollResult) Voters {
	var voters Voters
	var borrowable, silent, responding, spare []hostid.ID
	candidates := slices.Concat(e.Voters, poll.listResponders())
	for _, id := range candidates {
		responder, hasAnswered := poll.Responders[id]
		switch {
		case voters.Contains(id.Node) || e.hasEnded(id, poll):
		case !hasAnswered:
			silent = append(silent, id)
		case responder.IsLeaving:
			responding = append(responding, id)
		case id.Domain != e.Domain:
			borrowable = append(borrowable, id)
		case !e.HasState(id, Active):
		case polled.FindMember(id) == nil && !e.Voters.Contains(id.Node):
			// A joiner that misses e may abandon its identity, and leave through another domain.
		case len(voters) < cmp.Or(poll.MaxVoterCount, MaxVoterCount):
			voters = append(voters, id)
		default:
			spare = append(spare, id)
		}
	}
	voters = voters.rotateToLowest(spare)
	retained := slices.DeleteFunc(slices.Clone(borrowable), func(id hostid.ID) bool { return !slices.Contains(e.Voters, id) })
	voters = voters.PadToMinimum(e.selectSiteHosts(retained, poll.Epochs)).PadToMinimum(e.selectSiteHosts(borrowable, poll.Epochs))
	lenders := slices.DeleteFunc(slices.Clone(poll.Lenders), func(id hostid.ID) bool { return !slices.Contains(borrowable, id) })
	retainedLenders := slices.DeleteFunc(slices.Clone(lenders), func(id hostid.ID) bool { return !slices.Contains(retained, id) })
	voters = voters.PadToMinimum(retainedLenders).PadToMinimum(lenders).PadToMinimum(retained).PadToMinimum(borrowable)
	if voters = e.padWithSpareVoter(voters, responding, polled, poll); len(voters) == 0 {
		voters = e.selectDrainedVoters(polled, poll)
	}
	switch {
	case len(voters) == MinVoterCount-1:
		// A silent third voter leaves the majority at two, and may return.
		voters = voters.PadToMinimum(silent)
	case len(voters) == 0 && len(responding) > 0:
		// Every responder is leaving, and one has to stay.
		voters = responding[:1]
	case len(voters) == 0:
		return e.Voters
	}
	// A voter's index is its rank as a coordinator. Reordering alone is no change.
	if len(voters) == len(e.Voters) && !slices.ContainsFunc(voters, func(id hostid.ID) bool { return !slices.Contains(e.Voters, id) }) {
		return e.Voters
	}
	return voters
}

// selectSiteHosts returns the hosts of ids whose domain, which is among epochs, has the site of e.
func (e *Epoch) selectSiteHosts(ids []hostid.ID, epochs []*Epoch) []hostid.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id hostid.ID) bool {
		return !slices.ContainsFunc(epochs, func(other *Epoch) bool { return other.Domain == id.Domain && other.Site == e.Site })
	})
}

// SelectLocalReplacements returns the candidates that a round would prefer to a voter from another
// site: the hosts of other domains of e's own site. With those, the domain keeps its quorum in a split.
func (e *Epoch) SelectLocalReplacements(candidates []hostid.ID, epochs []*Epoch) []hostid.ID {
	if len(e.selectSiteHosts(e.Voters, epochs)) == len(e.Voters) {
		return nil
	}
	return slices.DeleteFunc(e.selectSiteHosts(candidates, epochs), func(id hostid.ID) bool { return id.Domain == e.Domain || e.Voters.Contains(id.Node) })
}

// hasEnded reports whether id, of any domain, is known to be fenced, retired or in a closed domain.
func (e *Epoch) hasEnded(id hostid.ID, poll *PollResult) bool {
	if id.Domain == e.Domain {
		return e.IsFencedOrRetired(id)
	}
	return poll.Evidence[id] || poll.Closures.IsClosed(id.Domain) || slices.ContainsFunc(poll.Epochs, func(other *Epoch) bool {
		return other.Domain == id.Domain && other.IsFencedOrRetired(id)
	})
}

// ListNodes returns the nodes of the voters, in their order.
func (v Voters) ListNodes() []hostid.Node {
	nodes := make([]hostid.Node, len(v))
	for index, voter := range v {
		nodes[index] = voter.Node
	}
	return nodes
}

// SelectRelayIndex returns which of voterCount voters gets the first request of sender, so that the senders spread over all.
func SelectRelayIndex(sender hostid.Node, voterCount int) int {
	return int(uint64(sender) % uint64(voterCount))
}

// ListRecentVoters returns, sorted, the nodes that a poll of any of epochs needs.
func ListRecentVoters(epochs ...*Epoch) (nodes []hostid.Node) {
	for _, newest := range epochs {
		nodes = append(append(nodes, newest.Voters.ListNodes()...), newest.PreviousVoters.ListNodes()...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
