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

func (m *Membership) handleDomainRequest(from hostid.Node, request *domainRequest) error {
	m.recordStall(request.IsStalled)
	m.recordPeerRequest(from, request.Site)
	if m.canFoundDomain(request.Site) && !m.foundings[request.Site] && len(m.foundings) < replica.MaxDomainCount {
		m.foundings[request.Site] = true
		m.newTask(func() { m.foundDomain(request.Site) }).Reschedule(m.computeFoundingDelay())
	}
	return nil
}

func (m *Membership) canFoundDomain(site string) bool {
	return !m.Self().IsZero() && !m.isLeaving && m.findSiteDomain(site) == nil && len(m.replica.Epochs()) < replica.MaxDomainCount
}

// computeFoundingDelay orders the first voter of each domain before all other
// members, since either side of a split may be the one that is asked.
func (m *Membership) computeFoundingDelay() time.Duration {
	epochs := m.replica.Epochs()
	for index, newest := range epochs {
		if newest.Voters.Index(m.self.Node) == 0 {
			return foundingStagger * time.Duration(index)
		}
	}
	window := foundingStagger * time.Duration(min(m.replica.CountMembers(), 100))
	return foundingStagger*time.Duration(len(epochs)+1) + m.drawDelay(window)
}

// foundDomain creates an empty domain for site. This host is its only voter until
// the first round, because a host that has not been asked may be leaving.
func (m *Membership) foundDomain(site string) {
	delete(m.foundings, site)
	if !m.canFoundDomain(site) {
		return
	}
	voters := []hostid.ID{m.Self()}
	if m.storeDecidedEpoch(epoch.NewFirst(hostid.DrawDomain(m.environment.Random), site, nil, voters)) == nil {
		m.countEvent("domain_founded")
	}
}

// storeDecidedEpoch stores an epoch that this host has decided.
func (m *Membership) storeDecidedEpoch(next *epoch.Epoch) error {
	err := m.replica.StoreEpoch(next, replica.Local)
	if err != nil {
		m.environment.Logger.Error("cannot store a decided epoch", "error", err)
	}
	return err
}
