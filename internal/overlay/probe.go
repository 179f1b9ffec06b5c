package overlay

import (
	"errors"

	"ringlet/internal/hostid"
	"ringlet/internal/messaging"
)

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
