package checker

import (
	"slices"

	"ringlet/internal/testing/testbed/history"
)

const (
	// minVoterCount is the size below which a site borrows voters from others.
	minVoterCount = 3
	maxVoterCount = 21
)

// voterSet names the voters of one site. Its Interval covers all times at which
// one machine's readings allow it to have been in force.
type voterSet struct {
	Interval
	shard *shard
	names []string
}

func (r *run) addVoters(owner *shard, record history.Record) {
	sets := r.voterSetsBySite[record.Site]
	added := voterSet{Interval{-never, never}, owner, record.Hosts}
	if lastIndex := len(sets) - 1; lastIndex >= 0 && sets[lastIndex].shard == owner {
		sets[lastIndex].Until, added.From = record.At, record.At-2*history.VoterPollInterval
	}
	r.voterSetsBySite[record.Site] = append(sets, added)
}

// mayLackVoters reports whether the hosts for which isLost is true may have been
// half of the voters of site at some time in period.
func (r *run) mayLackVoters(site string, period Interval, isLost func(*host) bool) bool {
	isNamed := false
	for _, voters := range r.voterSetsBySite[site] {
		if !voters.overlapsInterval(period) || voters.shard.sampledAt < period.From {
			continue
		}
		// The history does not name borrowed voters, so each counts as lost.
		borrowedCount := max(0, minVoterCount-len(voters.names))
		lostCount := borrowedCount
		for _, name := range voters.names {
			if voter := r.findHostAt(name, period.From); voter == nil || isLost(voter) {
				lostCount++
			}
		}
		if isNamed = true; 2*lostCount >= len(voters.names)+borrowedCount {
			return true
		}
	}
	return !isNamed
}

// findHostAt returns the host that had name at time at, or else the first that had
// it later. It returns nil for a host of a machine whose shard is missing.
func (r *run) findHostAt(name string, at history.Microseconds) *host {
	h := r.hostsByName[name]
	for h != nil && h.predecessor != nil && h.starting[0].Until > at {
		h = h.predecessor
	}
	return h
}

// hadQuorum reports whether h provably reached a majority of its site's voters
// throughout window, which a grant to another site and an admission need.
func (r *run) hadQuorum(h *host, window Interval) bool {
	isLost := func(member *host) bool { return member.wasDown(window) || !r.wereConnected(h, member, window) }
	if !r.mayLackVoters(h.Site, window, isLost) {
		return true
	}
	var members, all []*host
	for _, member := range r.hosts {
		hasLeft := member.leave.Op != "" && member.leave.Message == "" && member.leave.CompletedAt() < window.From
		if member.starting[0].Until < window.From && !hasLeft && member.reclaimedAt > window.From {
			all = append(all, member)
			if member.Site == h.Site {
				members = append(members, member)
			}
		}
	}
	memberCount := max(len(members), min(len(all), minVoterCount))
	if len(members) < minVoterCount {
		members = all
	}
	return !mayBeMajority(len(members)-len(slices.DeleteFunc(members, isLost)), memberCount)
}

// mayBeMajority reports whether losing lostCount of a site's memberCount hosts
// may leave no majority of its voters, whichever hosts vote.
func mayBeMajority(lostCount, memberCount int) bool {
	return 2*lostCount >= min(memberCount, maxVoterCount)
}
