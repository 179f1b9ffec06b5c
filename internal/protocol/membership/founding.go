package membership

import (
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/health"
)

const (
	// domainRequestJitter spreads the first requests of a new site's hosts.
	domainRequestJitter = 100 * time.Millisecond
	// domainRequestInterval is the time after which a host without a domain asks another founder.
	domainRequestInterval = time.Second
	// foundingStagger separates the voters that could found a domain. A duplicate
	// domain is harmless, but space moves between domains only by export.
	foundingStagger = 400 * time.Millisecond
)

// domainFounder founds a domain for a site that has none with a quorum.
type domainFounder struct {
	*process
	identity *identityKeeper
	freezer  *freezer

	foundings map[string]bool
}

func (f *domainFounder) handleDomainRequest(_ hostid.Node, request *domainRequest) error {
	if !f.canFoundDomain(request) || f.foundings[request.Site] || len(f.foundings) >= replica.MaxSiteCount {
		return nil
	}
	delay, isFounder := f.computeFoundingDelay(request)
	if isFounder {
		f.foundings[request.Site] = true
		f.newTask(func() { f.pollStalledDomains(request) }).Reschedule(delay)
	}
	return nil
}

func (f *domainFounder) canFoundDomain(request *domainRequest) bool {
	self := f.identity.getAdmittedID()
	return !self.IsZero() && !epoch.IsKnownInactive(f.replica.Epochs(), self) && !f.identity.isLeaving &&
		f.hasOnlyStalledDomains(request.Site, request.StalledEpochs) && f.replica.CheckSiteLimit(request.Site) == nil
}

// computeFoundingDelay lets only the first voters of each domain, in turn, answer a flooded request.
func (f *domainFounder) computeFoundingDelay(request *domainRequest) (delay time.Duration, isFounder bool) {
	if request.IsDirect {
		return 0, true
	}
	epochs := f.replica.Epochs()
	for index, newest := range epochs {
		if rank := newest.Voters.Index(f.self.Node); newest.Domain == f.identity.ID.Domain && rank >= 0 && rank < epoch.MinVoterCount {
			return foundingStagger * time.Duration(rank*len(epochs)+index), true
		}
	}
	return 0, false
}

// pollStalledDomains founds a domain if the site has none, or if a quorum
// of this host's own domain answers and no quorum of the site does.
func (f *domainFounder) pollStalledDomains(request *domainRequest) {
	stalled := f.listSiteDomains(request.Site)
	if len(stalled) == 0 || !f.canFoundDomain(request) {
		f.finishFounding(request, len(stalled) == 0)
		return
	}
	own := f.identity.findOwnDomain()
	hasSiteQuorum := func(answered paxos.NodeSet) bool {
		return slices.ContainsFunc(stalled, func(polled *epoch.Epoch) bool { return f.freezer.hasReachedQuorum(polled, answered) })
	}
	f.countEvent("stalled_domain_polled")
	f.health.StartProbe(&health.Probe{
		Targets: epoch.ListRecentVoters(append(stalled, own)...), Timeout: health.QuorumTimeout, IsSufficient: hasSiteQuorum,
		Done: func(answered paxos.NodeSet) {
			f.finishFounding(request, !hasSiteQuorum(answered) && f.freezer.hasReachedQuorum(own, answered))
		},
	})
}

// finishFounding creates an empty domain if isNeeded. This host is its only voter until
// the first round, because a host that has not been asked may be leaving.
func (f *domainFounder) finishFounding(request *domainRequest, isNeeded bool) {
	delete(f.foundings, request.Site)
	if !isNeeded || !f.isRunning() || !f.canFoundDomain(request) {
		return
	}
	voters := []hostid.ID{f.identity.getAdmittedID()}
	if f.storeFirstEpoch(epoch.NewFirst(hostid.DrawDomain(f.environment.Random), request.Site, nil, voters)) == nil {
		f.countEvent("domain_founded")
	}
}
