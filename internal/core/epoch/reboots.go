package epoch

import (
	"cmp"
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

// A voter that has rebooted may run on an old disk, without its votes, quorum writes and
// checkpoints. So a quorum that includes it needs a spare voter, with which it shares two
// voters with every majority. A round that finds no spare voter is still decided, and leaves a Gap.

// VoterBoot is the boot token with which a recent voter last answered a poll.
type VoterBoot struct {
	_     struct{} `cbor:",toarray"`
	Node  hostid.Node
	Token uint64
	// IsNew means that the host also voted in the preceding epoch, which lacks Token.
	IsNew bool
}

// Gap says that the quorum writes and the checkpoint under Epoch may have survived only on
// SilentVoters. Until one of them answers a poll, the domain reclaims only the ranges of members
// that have sent their whole ring and their pending exports since, which hold all of their transfers.
type Gap struct {
	Epoch        uint32 `cbor:"1,keyasint"`
	SilentVoters Voters `cbor:"2,keyasint"`
	// Retired holds the identities of Epoch that have had a row and retired. Any other absent one may have a lost admission.
	Retired []hostid.ID `cbor:"3,keyasint,omitempty"`
}

// IsClosedBy reports whether nodes includes one of the silent voters.
func (g Gap) IsClosedBy(nodes paxos.NodeSet) bool {
	return slices.ContainsFunc(g.SilentVoters, func(voter hostid.ID) bool { return nodes[voter.Node] })
}

// HasSpareVoter reports whether nodes includes every voter, or two voters of every majority.
func (v Voters) HasSpareVoter(nodes paxos.NodeSet) bool {
	return len(v.listSilent(nodes)) < max(1, len(v)/2)
}

func (v Voters) listSilent(answered paxos.NodeSet) Voters {
	return slices.DeleteFunc(slices.Clone(v), func(voter hostid.ID) bool { return answered[voter.Node] })
}

// HasGap reports whether the domain has any Gap.
func (e *Epoch) HasGap() bool { return len(e.Gaps) > 0 }

// HasGapAt reports whether the epoch with the given number has a Gap.
func (e *Epoch) HasGapAt(number uint32) bool {
	return slices.ContainsFunc(e.Gaps, func(gap Gap) bool { return gap.Epoch == number })
}

// mayHaveLostAdmission reports whether a Gap explains why id has no row.
func (e *Epoch) mayHaveLostAdmission(id hostid.ID) bool {
	return slices.ContainsFunc(e.Gaps, func(gap Gap) bool { return gap.Epoch == id.Epoch && !slices.Contains(gap.Retired, id) })
}

func (e *Epoch) recordRetirementInGap(id hostid.ID) {
	for index, gap := range e.Gaps {
		if gap.Epoch == id.Epoch {
			e.Gaps[index].Retired = append(slices.Clip(gap.Retired), id)
		}
	}
}

// followsGaps reports whether the epoch with the given number already had every Gap of e.
// Only then has each answer to its poll brought a whole ring.
func (e *Epoch) followsGaps(number uint32) bool {
	return !slices.ContainsFunc(e.Gaps, func(gap Gap) bool { return number < gap.Epoch+2 })
}

func (e *Epoch) isBlockedByGap(linkedSet []*Member) bool {
	return slices.ContainsFunc(linkedSet, func(member *Member) bool { return !e.followsGaps(e.GetInterval(member).LastAnswered) })
}

// FindMembersBlockedByGap returns the inactive members that cannot retire until a Gap is closed.
func (e *Epoch) FindMembersBlockedByGap() map[hostid.ID]bool {
	if !e.HasGap() {
		return nil
	}
	isBlocked := make(map[hostid.ID]bool)
	for _, set := range e.listLinkedSets(e.listInactiveMembers()) {
		if e.isBlockedByGap(set) {
			for _, member := range set {
				isBlocked[member.ID] = true
			}
		}
	}
	return isBlocked
}

// CanCloseGaps reports whether answers from nodes would leave no Gap.
func (e *Epoch) CanCloseGaps(nodes paxos.NodeSet) bool {
	return !slices.ContainsFunc(e.Gaps, func(gap Gap) bool { return !gap.IsClosedBy(nodes) })
}

// IsGapVoter reports whether an answer from node would close a Gap.
func (e *Epoch) IsGapVoter(node hostid.Node) bool {
	return slices.ContainsFunc(e.Gaps, func(gap Gap) bool { return gap.SilentVoters.Contains(node) })
}

func (e *Epoch) getBoot(node hostid.Node) VoterBoot {
	if index := slices.IndexFunc(e.Boots, func(boot VoterBoot) bool { return boot.Node == node }); index >= 0 {
		return e.Boots[index]
	}
	return VoterBoot{}
}

// GetBootToken returns the token with which the recent voter node last answered a poll.
func (e *Epoch) GetBootToken(node hostid.Node) uint64 { return e.getBoot(node).Token }

// IsRebootedVoter reports whether node, whose boot token is token, may have lost what it stored as a voter of e.
// A host that has never rebooted has the token 0.
func (e *Epoch) IsRebootedVoter(node hostid.Node, token uint64) bool {
	return token != 0 && token != e.getBoot(node).Token && e.Voters.Contains(node)
}

// FindNewGaps returns the gaps that a poll of e would leave. bootTokens holds every host that has answered.
func (e *Epoch) FindNewGaps(bootTokens map[hostid.Node]uint64) (gaps []Gap) {
	previousVoters := e.PreviousVoters
	if len(previousVoters) == 0 {
		previousVoters = e.Voters
	}
	for age, voters := range []Voters{e.Voters, previousVoters}[:min(2, e.Number)] {
		answered, hasRebootedVoter := paxos.NodeSet{}, false
		for _, voter := range voters {
			token, hasAnswered := bootTokens[voter.Node]
			answered[voter.Node] = hasAnswered
			if recorded := e.getBoot(voter.Node); token != 0 && (token != recorded.Token || (age > 0 && recorded.IsNew)) {
				hasRebootedVoter = true
			}
		}
		if hasRebootedVoter && !voters.HasSpareVoter(answered) {
			gaps = append(gaps, Gap{Epoch: e.Number - uint32(age), SilentVoters: voters.listSilent(answered)})
		}
	}
	return gaps
}

// recordGaps sets the gaps of e, the successor of polled.
func (e *Epoch) recordGaps(polled *Epoch, poll *PollResult) {
	e.Gaps = polled.FindNewGaps(poll.BootTokens)
	hasAnswered := func(voter hostid.ID) bool {
		_, found := poll.BootTokens[voter.Node]
		return found
	}
	for _, gap := range polled.Gaps {
		if !e.HasGapAt(gap.Epoch) && !slices.ContainsFunc(gap.SilentVoters, hasAnswered) {
			e.Gaps = append(e.Gaps, gap)
		}
	}
	e.NeedsFollowUp = e.NeedsFollowUp || !e.followsGaps(polled.Number)
}

// recordBoots sets the boot tokens of e, the successor of polled, whose voters are final.
func (e *Epoch) recordBoots(polled *Epoch, poll *PollResult) {
	for _, voter := range slices.Concat(e.Voters, e.PreviousVoters) {
		token := cmp.Or(poll.BootTokens[voter.Node], polled.getBoot(voter.Node).Token)
		if token != e.getBoot(voter.Node).Token {
			isNew := polled.IsRebootedVoter(voter.Node, token)
			e.Boots = append(e.Boots, VoterBoot{Node: voter.Node, Token: token, IsNew: isNew})
			e.NeedsFollowUp = e.NeedsFollowUp || isNew
		}
	}
}
