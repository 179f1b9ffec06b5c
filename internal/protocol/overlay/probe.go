package overlay

import (
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// maxVerificationDelay limits the back-off of verifySeeds while no seed answers.
const maxVerificationDelay = 5 * time.Minute

// verifySeeds probes the seeds after delay, until one answers and none refuses. A
// host that has joined needs no seed, so nothing else would reveal that --join
// now names another cluster, which may be allocating from the same block.
func (o *Overlay) verifySeeds(delay time.Duration) {
	o.environment.AfterFunc(o.environment.AddJitter(delay), func() {
		o.ProbeSeeds(func(results []messaging.SeedResult) {
			results = slices.DeleteFunc(results, func(result messaging.SeedResult) bool { return result.Peer.Node == o.self.Node })
			if slices.ContainsFunc(results, func(result messaging.SeedResult) bool { return isRefusal(result.Err) }) {
				o.verifySeeds(problemLifetime / 2)
			} else if len(results) > 0 && !slices.ContainsFunc(results, func(result messaging.SeedResult) bool { return result.Err == nil }) {
				o.verifySeeds(min(2*delay, maxVerificationDelay))
			}
		})
	})
}

// ProbeSeeds implements messaging.Network. The results are in the order of the
// configuration. Afterwards Send reaches every seed that answered.
func (o *Overlay) ProbeSeeds(done func([]messaging.SeedResult)) {
	results := make([]messaging.SeedResult, len(o.seeds))
	pendingCount := len(o.seeds)
	if pendingCount == 0 {
		o.environment.Post(func() { done(results) })
	}
	for index, probed := range o.seeds {
		o.dialLink(probed.endpoint, 0, purposeProbe, func(reply *hello, err error) {
			result := &results[index]
			result.Endpoint = probed.endpoint
			if reply != nil {
				result.Peer, result.HasCluster = reply.Peer, reply.Cluster != 0
			}
			if !errors.Is(err, errSelfDial) {
				result.Err = err
			}
			if pendingCount--; pendingCount == 0 {
				o.storeSeedEndpoints(results)
				o.environment.Post(func() { done(results) })
			}
		})
	}
}

func (o *Overlay) storeSeedEndpoints(results []messaging.SeedResult) {
	o.router.seedEndpoints = make(map[hostid.Node]string, len(results))
	for _, result := range results {
		if result.Err == nil {
			o.router.seedEndpoints[result.Peer.Node] = result.Endpoint
		}
	}
}
