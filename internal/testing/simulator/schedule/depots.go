package schedule

import (
	"math/rand/v2"
	"slices"
	"time"

	"ringlet/internal/core/replica"
	"ringlet/internal/testing/simulator"
)

const (
	// One in depotPeriod schedules at the current cluster version has depots.
	depotPeriod            = 5
	hubHostCount           = 6
	depotKilobitsPerSecond = 512
	layoutCheckInterval    = 30 * time.Second
)

// drawDepots may replace the sites with a hub, which has the seeds, and two depots that reach
// only the hub. It returns the site of each founder, or nil.
func (r *run) drawDepots() (founderSites []string) {
	random := rand.New(rand.NewPCG(r.options.Seed, 2))
	if !r.options.FoundingVersion.Supports(replica.FeatureMatchmakerHierarchy) || random.IntN(depotPeriod) > 0 {
		return nil
	}
	r.sites = []string{"a", "b", "c"}
	for range hubHostCount {
		founderSites = append(founderSites, r.sites[0])
	}
	for _, depot := range r.sites[1:] {
		r.Network.AddDepot(depot, depotKilobitsPerSecond)
		for range 1 + random.IntN(2) {
			founderSites = append(founderSites, depot)
		}
	}
	return founderSites
}

// connectDepotsIfOneHasGrown does what the manual asks of an operator once a depot has had over a third of the
// hub's highest member count, or the hub is gone. It checks every layoutCheckInterval until then.
func (r *run) connectDepotsIfOneHasGrown() {
	counts, peakCounts := map[string]int{}, map[string]int{}
	for _, newest := range r.survivor.Node.Replica.AllEpochs() {
		if !r.survivor.Node.Replica.IsClosed(newest.Domain) {
			counts[newest.Site] += len(newest.Members)
		}
		peakCounts[newest.Site] = max(peakCounts[newest.Site], counts[newest.Site], newest.GetPeakMemberCount())
	}
	hasHub := slices.ContainsFunc(r.Hosts, func(host *simulator.Host) bool { return host.Config.Site == r.sites[0] && host.IsServing() })
	if !hasHub || 3*max(peakCounts[r.sites[1]], peakCounts[r.sites[2]]) > peakCounts[r.sites[0]] {
		r.survivor.Counters.Increment("schedule.depots_connected")
		r.Network.RemoveDepots()
		return
	}
	r.AfterFunc(layoutCheckInterval, r.connectDepotsIfOneHasGrown)
}
