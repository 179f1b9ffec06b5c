package membership

import (
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

const (
	// domainRequestJitter spreads the first requests of a new site's hosts.
	domainRequestJitter = 100 * time.Millisecond
	// foundingStagger separates the voters that could found a domain. A duplicate
	// domain is harmless, but space moves between domains only by export.
	foundingStagger = 400 * time.Millisecond
)

// domainFounder founds a domain for a site that has none.
type domainFounder struct {
	*process
	resumer   *resumer
	admission *admitter
	identity  *identityKeeper

	foundings map[string]bool
}

func (f *domainFounder) handleDomainRequest(from hostid.Node, request *domainRequest) error {
	f.resumer.recordStall(request.IsStalled)
	f.admission.recordPeerRequest(from, request.Site)
	if f.canFoundDomain(request.Site) && !f.foundings[request.Site] && len(f.foundings) < replica.MaxDomainCount {
		f.foundings[request.Site] = true
		f.newTask(func() { f.foundDomain(request.Site) }).Reschedule(f.computeFoundingDelay())
	}
	return nil
}

func (f *domainFounder) canFoundDomain(site string) bool {
	self := f.identity.getAdmittedID()
	return !self.IsZero() && !epoch.IsKnownInactive(f.replica.Epochs(), self) &&
		!f.identity.isLeaving && f.findSiteDomain(site) == nil && len(f.replica.Epochs()) < replica.MaxDomainCount
}

// computeFoundingDelay orders the first voter of each domain before all other
// members, since either side of a split may be the one that is asked.
func (f *domainFounder) computeFoundingDelay() time.Duration {
	epochs := f.replica.Epochs()
	for index, newest := range epochs {
		if newest.Voters.Index(f.self.Node) == 0 {
			return foundingStagger * time.Duration(index)
		}
	}
	window := foundingStagger * time.Duration(min(f.replica.CountMembers(), 100))
	return foundingStagger*time.Duration(len(epochs)+1) + f.drawDelay(window)
}

// foundDomain creates an empty domain for site. This host is its only voter until
// the first round, because a host that has not been asked may be leaving.
func (f *domainFounder) foundDomain(site string) {
	delete(f.foundings, site)
	if !f.canFoundDomain(site) {
		return
	}
	voters := []hostid.ID{f.identity.getAdmittedID()}
	if f.storeFirstEpoch(epoch.NewFirst(hostid.DrawDomain(f.environment.Random), site, nil, voters)) == nil {
		f.countEvent("domain_founded")
	}
}
