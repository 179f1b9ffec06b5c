package membership

import (
	"cmp"
	"slices"

	"ringlet/internal/core/epoch"
)

// A joiner whose admission stalls tries its site's other domains. If all stall, it asks the
// fleet for a new one, and meanwhile takes turns among them, since any may regain its quorum.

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
		a.attempted, a.stallAt = createHeader(newest), a.environment.Now()+a.getAdmissionRetryDelay()+quorumTimeout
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
