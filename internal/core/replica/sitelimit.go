package replica

import (
	"fmt"
	"slices"

	"ringlet/internal/core/epoch"
)

// MaxSiteCount limits the founding of domains. No merge checks it, because concurrent founders can exceed it together.
const MaxSiteCount = 1024

// CheckSiteLimit returns an error if no domain may be founded for site. A site counts while it has a member that is not fenced.
func (r *Replica) CheckSiteLimit(site string) error {
	if len(r.epochs) < MaxSiteCount {
		return nil
	}
	if !r.Supports(FeatureUnlimitedDomains) {
		return fmt.Errorf("the cluster has had %d domains, and cluster version %d allows %d; upgrade all hosts, and raise the cluster version",
			len(r.epochs), r.Version(), MaxSiteCount)
	}
	sites := make(map[string]bool)
	for _, newest := range r.openEpochs {
		if slices.ContainsFunc(newest.Members, func(member *epoch.Member) bool { return member.State != epoch.Fenced }) {
			sites[newest.Site] = true
		}
	}
	if len(sites) >= MaxSiteCount && !sites[site] {
		return fmt.Errorf("the cluster has reached its limit of %d sites; retire a site, or use the --site of an existing one", MaxSiteCount)
	}
	return nil
}
