package membership

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/health"
)

// A joiner whose admission stalls tries its site's other domains. If all stall, it asks a
// member for a new one, and meanwhile takes turns among them, since any may regain its quorum.

// listSiteDomains returns the newest epochs of the domains of site that a host can join.
// The largest is first, so that the others lose their members over time.
func (p *process) listSiteDomains(site string) (joinable []*epoch.Epoch) {
	for _, newest := range p.replica.Epochs() {
		if newest.Site == site && !newest.IsDefunct(p.replica.Epochs()) {
			joinable = append(joinable, newest)
		}
	}
	slices.SortStableFunc(joinable, func(first, second *epoch.Epoch) int { return cmp.Compare(len(second.Members), len(first.Members)) })
	return joinable
}

// hasOnlyStalledDomains reports whether stalled lists the newest epoch of every domain that a host of site can join.
func (p *process) hasOnlyStalledDomains(site string, stalled []header) bool {
	return !slices.ContainsFunc(p.listSiteDomains(site), func(newest *epoch.Epoch) bool { return !slices.Contains(stalled, createHeader(newest)) })
}

// selectDomain returns the first domain of the host's site that has not stalled,
// else the one that stalled first, else nil.
func (k *identityKeeper) selectDomain() *epoch.Epoch {
	joinable := k.listSiteDomains(k.self.Site)
	if len(joinable) == 0 {
		return nil
	}
	return slices.MinFunc(joinable, func(first, second *epoch.Epoch) int {
		return cmp.Compare(slices.Index(k.stalled, createHeader(first)), slices.Index(k.stalled, createHeader(second)))
	})
}

// startStallTimer starts the timeout of a first admission under newest, unless it is running.
func (a *admitter) startStallTimer(newest *epoch.Epoch) {
	if a.attempted != createHeader(newest) {
		a.attempted, a.stallAt = createHeader(newest), a.environment.Now()+a.getAdmissionRetryDelay()+health.QuorumTimeout
	}
}

// abandonStalledAdmission ends a first admission that has timed out, if the site has another domain to try.
func (a *admitter) abandonStalledAdmission() {
	if a.identity.Phase != phasePending {
		return
	}
	current := a.identity.findOwnDomain()
	if a.startStallTimer(current); a.environment.Now() < a.stallAt {
		return
	}
	others := slices.DeleteFunc(a.identity.stalled, func(earlier header) bool { return earlier.Domain == current.Domain })
	a.identity.stalled, a.attempted = append(others, a.attempted), header{}
	if a.identity.selectDomain() != current {
		a.countEvent("stalled_domain_left")
		a.identity.abandonIdentity()
		a.pending = nil
	}
}

// requestDomain asks one member to found a domain for the host's site.
func (a *admitter) requestDomain() {
	if founder := a.selectFounder(a.domainRequestCount); founder != 0 {
		request := domainRequest{Site: a.self.Site, IsDirect: true, StalledEpochs: a.identity.stalled}
		a.health.SendAttempt([]hostid.Node{founder}, a.domainRequestCount > 0, messaging.KindDomainRequest, request)
	}
	a.domainRequestCount++
}

// selectFounder returns the target of the request with the given index, or 0. The first is the same for all
// hosts of a site, so that they get one domain. Every second is of a neighbor's domain, which a split has not cut off.
func (a *admitter) selectFounder(index int) hostid.Node {
	var domains []*epoch.Epoch
	layout := a.getLayout()
	for _, site := range slices.Concat(layout.RankHubs(a.self.Site), layout.Spokes) {
		if site != a.self.Site {
			domains = append(domains, a.listSiteDomains(site)...)
		}
	}
	if len(domains) == 0 {
		return 0
	}
	newest := domains[index/2%len(domains)]
	if near := slices.IndexFunc(domains, a.health.HasMemberNeighbor); index%2 == 1 && near >= 0 {
		newest = domains[near]
	}
	founders := slices.DeleteFunc(newest.ListActiveNodes(), a.health.IsSuspected)
	// The founder is the new domain's only voter until its first round.
	if undrained := slices.DeleteFunc(slices.Clone(founders), newest.ListDrainedNodes().Contains); len(undrained) > 0 {
		founders = undrained
	}
	if len(founders) == 0 {
		return 0
	}
	return founders[xxh3.HashStringSeed(a.self.Site, uint64(index))%uint64(len(founders))]
}
