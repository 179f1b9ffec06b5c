package schedule

import (
	"math/rand/v2"
	"slices"
	"time"

	"ringlet/internal/core/hubs"
	"ringlet/internal/core/replica"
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

// connectDepotsIfHubHasShrunk does what the manual asks of an operator once a depot is a hub.
// It checks every layoutCheckInterval until then.
func (r *run) connectDepotsIfHubHasShrunk() {
	layout := hubs.ComputeLayout(r.survivor.Node.Replica.ListPeerEpochs())
	if !slices.Equal(layout.Hubs, r.sites[:1]) {
		r.Network.RemoveDepots()
		return
	}
	r.AfterFunc(layoutCheckInterval, r.connectDepotsIfHubHasShrunk)
}
