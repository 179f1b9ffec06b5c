package topology

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
)

// resolveInterval is how often a host that needs seeds resolves their names again.
const resolveInterval = 5 * time.Second

// seedName is one entry of --join. Each of its addresses is a seed.
type seedName struct {
	endpoint string
	// resolver is nil if endpoint needs no resolution.
	resolver env.Resolver
	// addresses is the result of the last resolution that succeeded.
	addresses   []string
	isResolving bool
	resolvedAt  time.Duration
	// node answered the last probe of the seed watch, and lastNode the last one that succeeded.
	node, lastNode hostid.Node
	isProbing      bool
	// matchedNode is the member that leadsToMember found last.
	matchedNode hostid.Node
}

func newSeedNames(transport env.Transport, endpoints []string) []*seedName {
	names := make([]*seedName, len(endpoints))
	for index, endpoint := range endpoints {
		names[index] = &seedName{endpoint: endpoint, resolvedAt: env.DistantPast}
		if _, err := netip.ParseAddrPort(endpoint); err != nil {
			names[index].resolver, _ = transport.(env.Resolver)
		}
		if names[index].resolver == nil {
			names[index].addresses = []string{endpoint}
		}
	}
	return names
}

// resolveSeedName updates name.addresses, and then calls done.
func (s *seedLinks) resolveSeedName(name *seedName, done func(error)) {
	if name.resolver == nil {
		done(nil)
		return
	}
	name.isResolving = true
	name.resolver.Resolve(name.endpoint, func(addresses []string, err error) {
		name.isResolving, name.resolvedAt = false, s.Environment.Now()
		if err != nil {
			s.problems.RecordProblem(name.endpoint, err)
		} else {
			s.problems.RemoveEntry(name.endpoint)
			name.addresses = addresses
			s.rebuildSeeds(s.Environment.Now())
		}
		s.maintenance.scheduleRun()
		done(err)
	})
}

// refreshSeedNames resolves the names whose addresses are outdated.
func (s *seedLinks) refreshSeedNames() {
	for _, name := range s.names {
		switch dueAt := name.resolvedAt + resolveInterval; {
		case name.resolver == nil || name.isResolving:
		case s.Environment.Now() >= dueAt:
			s.resolveSeedName(name, func(error) {})
		case s.State.Genesis() == nil:
			s.maintenance.scheduleRunAt(dueAt)
		}
	}
}

// rebuildSeeds makes one seed of each address. New seeds are due at retryAt, in a random order.
func (s *seedLinks) rebuildSeeds(retryAt time.Duration) {
	previous, next := make(map[string]*seed), make(map[string]*seed)
	for _, known := range s.paths {
		previous[known.endpoint] = known
	}
	for _, name := range s.names {
		for _, address := range name.addresses {
			next[address] = previous[address]
		}
	}
	addresses := slices.Sorted(maps.Keys(next))
	s.paths = make([]*seed, len(addresses))
	for rank, index := range s.Environment.Random.Perm(len(addresses)) {
		if s.paths[index] = next[addresses[index]]; s.paths[index] == nil {
			s.paths[index] = &seed{endpoint: addresses[index], retryAt: retryAt - time.Duration(rank)}
		}
		// The address may be a load balancer's, which reaches another host next time.
		s.paths[index].isSelf = false
	}
}
