package membership

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// maxFallbackDomainCount limits the spokes from which one poll invites hosts to become voters.
const maxFallbackDomainCount = 2

// inviteVoters awaits hosts of other domains if they could replace a voter from another site, or if too few
// responders are suitable voters, and reports whether it found any. It runs once, and only with a quorum:
// an invited host cannot leave until the round is decided.
func (r *round) inviteVoters() bool {
	if r.hasInvited || !r.hasQuorum() {
		return false
	}
	r.hasInvited = true
	c, awaitedCount := r.coordinator, len(r.awaited)
	invited := c.listLocalReplacements()
	stayingCount, suitableCount := r.countCandidates()
	if suitableCount < epoch.MinVoterCount {
		lenders := c.getLayout().ListLenders(r.polled.Site, c.replica.Epochs())
		r.result.Lenders, invited = append(r.result.Lenders, lenders...), append(invited, lenders...)
	}
	if stayingCount < epoch.MinVoterCount {
		invited = append(invited, c.listFallbackVoters()...)
	}
	for _, id := range invited {
		r.awaitNode(id.Node)
	}
	return len(r.awaited) > awaitedCount || (stayingCount < epoch.MinVoterCount && len(r.awaited) > 0)
}

// countCandidates counts the responders that are not leaving, and those among them that should not be replaced.
// It lists the suitable voters of other sites as lenders.
func (r *round) countCandidates() (stayingCount, suitableCount int) {
	for _, responder := range r.result.Responders {
		if !responder.IsLeaving {
			stayingCount++
		}
	}
	suitableCount = stayingCount
	c := r.coordinator
	for _, voter := range r.polled.Voters {
		responder, hasAnswered := r.result.Responders[voter]
		own := c.replica.Epoch(voter.Domain)
		switch {
		case !hasAnswered || responder.IsLeaving || own == nil || own.Site == r.polled.Site:
		case c.getLayout().IsSuitableLender(voter, c.replica.Epochs()):
			r.result.Lenders = append(r.result.Lenders, voter)
		default:
			suitableCount--
		}
	}
	return stayingCount, suitableCount
}

// listFallbackVoters returns hosts of other domains for the case that no hub answers: the neighbors, and a random few.
func (c *coordinator) listFallbackVoters() []hostid.ID {
	candidates := slices.DeleteFunc(c.listUndrainedNeighbors(c.replica.Epochs()), func(id hostid.ID) bool { return id.Domain == c.id })
	epochs, layout, random, domainCount := c.replica.Epochs(), c.getLayout(), c.environment.Random, 0
	for _, epochIndex := range random.Perm(len(epochs)) {
		other := epochs[epochIndex]
		isLending := layout.IsHub(other.Site) && other.Site != c.getNewestEpoch().Site
		if other.Domain == c.id || isLending || domainCount == maxFallbackDomainCount {
			continue
		}
		active := other.ListUndrainedMembers()
		domainCount += min(len(active), 1)
		for _, index := range random.Perm(len(active))[:min(len(active), epoch.MinVoterCount)] {
			candidates = append(candidates, active[index].ID)
		}
	}
	return candidates
}
