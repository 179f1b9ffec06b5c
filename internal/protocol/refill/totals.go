package refill

import (
	"slices"
	"strings"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// totalsLifetime is how long outdated totals are used. Computing them visits every member.
const totalsLifetime = 500 * time.Millisecond

// SiteSpace is the space of one site's active hosts.
type SiteSpace struct {
	Site                  string
	HostCount, OwnedCount int
	// FreeCount is an estimate from hints, which take up to 20 s to spread in a large fleet.
	FreeCount int
}

// domainTotals sums over the active hosts of one domain.
type domainTotals struct {
	domain                           hostid.Domain
	site                             string
	hostCount, ownedCount, freeCount int
}

func (t domainTotals) computeMeanFree() int { return t.freeCount / max(t.hostCount, 1) }

type totalsCache struct {
	// domains is nil if it must be computed again.
	domains    []domainTotals
	isOutdated bool
	computedAt time.Duration
}

// ListSiteSpace returns the space of every site, sorted by name.
func (s *Supply) ListSiteSpace() []SiteSpace {
	var sites []SiteSpace
	for _, newest := range s.state.Epochs() {
		totals := s.computeTotals(newest)
		index, found := slices.BinarySearchFunc(sites, totals.site, func(site SiteSpace, name string) int { return strings.Compare(site.Site, name) })
		if !found {
			sites = slices.Insert(sites, index, SiteSpace{Site: totals.site})
		}
		sites[index].HostCount += totals.hostCount
		sites[index].OwnedCount += totals.ownedCount
		sites[index].FreeCount += totals.freeCount
	}
	return sites
}

// listTotals returns the totals of every domain.
func (s *Supply) listTotals() []domainTotals {
	if now := s.environment.Now(); s.totals.domains == nil || s.totals.isOutdated && now-s.totals.computedAt >= totalsLifetime {
		s.totals = totalsCache{computedAt: now}
		for _, newest := range s.state.Epochs() {
			s.totals.domains = append(s.totals.domains, s.computeTotals(newest))
		}
	}
	return s.totals.domains
}

func (s *Supply) computeTotals(newest *epoch.Epoch) domainTotals {
	totals := domainTotals{domain: newest.Domain, site: newest.Site}
	for id := range iterateActiveMembers(newest) {
		totals.hostCount++
		totals.ownedCount += s.state.Ring().CountOwned(id)
		if id.Node == s.self.Node {
			totals.freeCount += s.local.Counts().Free
		} else if newest.Site == s.self.Site {
			totals.freeCount += s.estimateFreeCount(id)
		}
	}
	if newest.Site != s.self.Site {
		totals.freeCount = max(0, totals.ownedCount-int(s.hints.values[hintSubject{domain: newest.Domain}].usedCount))
	}
	return totals
}

func (s *Supply) getTotals(domain hostid.Domain) domainTotals {
	for _, totals := range s.listTotals() {
		if totals.domain == domain {
			return totals
		}
	}
	return domainTotals{domain: domain}
}

func (s *Supply) getOwnTotals() domainTotals { return s.getTotals(s.member.Self().Domain) }

// sumTotals returns the totals of the whole fleet.
func (s *Supply) sumTotals() domainTotals {
	var sum domainTotals
	for _, totals := range s.listTotals() {
		sum.hostCount += totals.hostCount
		sum.ownedCount += totals.ownedCount
		sum.freeCount += totals.freeCount
	}
	return sum
}
