package audit

import (
	"slices"
	"strings"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/view"
)

// MeasurePools asks the owners of the pools' addresses for their counts, and calls done once.
func (a *Auditor) MeasurePools(done func(api.PoolUsageList, error)) {
	if err := a.CheckReady(); err != nil {
		done(api.PoolUsageList{}, err)
		return
	}
	plan, owners, list := a.state.Plan(), hostSet{}, api.PoolUsageList{Pools: []api.PoolUsage{}, Unreached: []api.Host{}}
	for _, pool := range view.DescribePools(plan) {
		list.Pools = append(list.Pools, api.PoolUsage{Pool: pool, Sites: []api.PoolSiteUsage{}})
		a.addOwners(owners, plan.CollectPoolOffsets(pool.Name))
	}
	if len(owners) == 0 {
		done(list, nil)
		return
	}
	addReport := func(_ hostid.Node, answer *report) {
		for index := range list.Pools {
			if counts, isListed := answer.Pools[list.Pools[index].Name]; isListed {
				addPoolCounts(&list.Pools[index], answer.Site, counts)
			}
		}
	}
	a.startPoll(poll{request: pollRequest{NeedsPools: true}, targets: owners, receive: addReport, done: func(unreached hostSet) {
		list.Unreached = unreached.listHosts()
		done(list, nil)
	}})
}

// addPoolCounts adds the counts of one host of site.
func addPoolCounts(usage *api.PoolUsage, site string, counts api.PoolCounts) {
	index, isFound := slices.BinarySearchFunc(usage.Sites, site, func(listed api.PoolSiteUsage, site string) int {
		return strings.Compare(listed.Site, site)
	})
	if !isFound {
		usage.Sites = slices.Insert(usage.Sites, index, api.PoolSiteUsage{Site: site})
	}
	total := &usage.Sites[index]
	total.AllocatedCount += counts.AllocatedCount
	total.ForeignCount += counts.ForeignCount
	total.FreeCount += counts.FreeCount
	if counts.AllocatedCount > counts.ForeignCount {
		total.HostCount++
	}
}
