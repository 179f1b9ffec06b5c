package overlay

import (
	"cmp"
	"errors"
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// ProbeSeeds implements messaging.Network. It resolves the seeds' names again, and
// has one result for each address. Afterwards Send reaches every seed that answered.
func (o *Overlay) ProbeSeeds(done func([]messaging.SeedResult)) {
	var results []messaging.SeedResult
	pendingCount := 1 + len(o.seedNames)
	finishStep := func() {
		if pendingCount--; pendingCount == 0 {
			slices.SortFunc(results, func(a, b messaging.SeedResult) int { return cmp.Compare(a.Endpoint, b.Endpoint) })
			o.storeSeedEndpoints(results)
			o.environment.Post(func() { done(results) })
		}
	}
	for _, name := range o.seedNames {
		o.resolveSeedName(name, func(err error) {
			defer finishStep()
			if err != nil {
				results = append(results, messaging.SeedResult{Endpoint: name.endpoint, Err: err})
				return
			}
			for _, address := range name.addresses {
				pendingCount++
				o.probeSeed(address, func(result messaging.SeedResult) {
					results = append(results, result)
					finishStep()
				})
			}
		})
	}
	finishStep()
}

func (o *Overlay) probeSeed(endpoint string, done func(messaging.SeedResult)) {
	o.dialLink(endpoint, 0, purposeProbe, func(reply *hello, err error) {
		result := messaging.SeedResult{Endpoint: endpoint}
		if reply != nil {
			result.Peer, result.HasCluster = reply.Peer, reply.Cluster != 0
		}
		if !errors.Is(err, errSelfDial) {
			result.Err = err
		}
		if result.Err == nil {
			o.joinOnContact(reply)
		}
		done(result)
	})
}

func (o *Overlay) storeSeedEndpoints(results []messaging.SeedResult) {
	o.router.seedEndpoints = make(map[hostid.Node]string, len(results))
	for _, result := range results {
		if result.Err == nil {
			o.router.seedEndpoints[result.Peer.Node] = result.Endpoint
		}
	}
}
