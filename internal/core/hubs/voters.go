package hubs

import (
	"slices"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// maxLendingHubCount limits the hubs from which one site considers hosts as voters.
const maxLendingHubCount = 4

// ListLenders returns the hosts that site prefers to borrow as voters, best first: a few active members of each
// of its first hubs. They depend on site, so that the failure of two hosts ends the quorum of few sites.
func (l *Layout) ListLenders(site string, epochs []*epoch.Epoch) (lenders []hostid.ID) {
	ranked := l.RankHubs(site)
	for _, hub := range ranked[:min(len(ranked), maxLendingHubCount)] {
		for _, newest := range epochs {
			if newest.Site == hub {
				lenders = append(lenders, selectActiveMembers(newest, xxh3.HashString(site))...)
			}
		}
	}
	return lenders
}

// selectActiveMembers returns up to epoch.MinVoterCount active members that are not drained, from the position that key selects.
func selectActiveMembers(newest *epoch.Epoch, key uint64) (selected []hostid.ID) {
	count, drained := len(newest.Members), newest.ListDrainedNodes()
	for step := 0; step < count && len(selected) < epoch.MinVoterCount; step++ {
		member := newest.Members[(int(key%uint64(count))+step)%count]
		if member.State == epoch.Active && !drained.Contains(member.ID.Node) {
			selected = append(selected, member.ID)
		}
	}
	return selected
}

// IsSuitableLender reports whether voter is a host of a hub, and votes for at most about twice its share of the domains.
func (l *Layout) IsSuitableLender(voter hostid.ID, epochs []*epoch.Epoch) bool {
	hubHostCount, borrowerCount := 0, 0
	for _, hub := range l.Hubs {
		hubHostCount += l.memberCounts[hub]
	}
	for _, newest := range epochs {
		if newest.Domain != voter.Domain && newest.Voters.Contains(voter.Node) {
			borrowerCount++
		}
	}
	const borrowedPerDomain, slack = epoch.MinVoterCount - 1, 2
	isInHub := func(newest *epoch.Epoch) bool { return newest.Domain == voter.Domain && l.IsHub(newest.Site) }
	return slices.ContainsFunc(epochs, isInHub) && borrowerCount <= slack+2*borrowedPerDomain*len(epochs)/hubHostCount
}
