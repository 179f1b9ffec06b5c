package topology

import (
	"cmp"
	"errors"
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/link"
)

// probeSeeds resolves the seeds' names again, and
// has one result for each address. Afterwards Send reaches every seed that answered.
func (s *seedLinks) probeSeeds(done func([]messaging.SeedResult)) {
	var results []messaging.SeedResult
	pendingCount := 1 + len(s.names)
	finishStep := func() {
		if pendingCount--; pendingCount == 0 {
			slices.SortFunc(results, func(a, b messaging.SeedResult) int { return cmp.Compare(a.Endpoint, b.Endpoint) })
			s.storeSeedEndpoints(results)
			s.Environment.Post(func() { done(results) })
		}
	}
	for _, name := range s.names {
		s.resolveSeedName(name, func(err error) {
			defer finishStep()
			if err != nil {
				results = append(results, messaging.SeedResult{Endpoint: name.endpoint, Err: err})
				return
			}
			for _, address := range name.addresses {
				pendingCount++
				s.probeSeed(address, func(result messaging.SeedResult) {
					results = append(results, result)
					finishStep()
				})
			}
		})
	}
	finishStep()
}

func (s *seedLinks) probeSeed(endpoint string, done func(messaging.SeedResult)) {
	s.dialSeed(endpoint, link.PurposeProbe, nil, func(dialed seedDial) {
		result := messaging.SeedResult{Endpoint: endpoint}
		if dialed.reply != nil {
			result.Peer, result.HasCluster = dialed.reply.Peer, dialed.reply.Cluster != 0
		}
		if !errors.Is(dialed.err, link.ErrSelfDial) {
			result.Err = dialed.err
		}
		if result.Err == nil {
			s.joinOnContact(dialed.reply)
		}
		done(result)
	})
}

func (s *seedLinks) storeSeedEndpoints(results []messaging.SeedResult) {
	s.probedEndpoints = make(map[hostid.Node]string, len(results))
	for _, result := range results {
		if result.Err == nil {
			s.probedEndpoints[result.Peer.Node] = result.Endpoint
		}
	}
}
