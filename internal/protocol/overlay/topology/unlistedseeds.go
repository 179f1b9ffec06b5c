package topology

import (
	"slices"

	"ringlet/internal/core/epoch"
)

// HasUnlistedSeed reports whether an entry of --join is not known to lead to a member.
// It starts the resolution of their names, so a later call may return false.
func (t *Topology) HasUnlistedSeed() bool {
	t.seeds.refreshSeedNames()
	return slices.ContainsFunc(t.seeds.names, func(name *seedName) bool { return name.hasUnlistedAddress(t.seeds.isUnlisted) })
}

func (s *seedLinks) isUnlisted(endpoint string) bool {
	return !slices.ContainsFunc(s.State.ListPeerEpochs(), func(newest *epoch.Epoch) bool {
		return slices.ContainsFunc(newest.Members, func(member *epoch.Member) bool { return member.Endpoint == endpoint })
	})
}

// linkToUnlistedSeeds lets a rebooted voter hear from a site that its disk lacks. A peer cannot
// pass that on, because it discards its replica when it finds itself stale. Only the voters
// dial, so that a whole fleet's reboot does not overload a seed.
func (s *seedLinks) linkToUnlistedSeeds(current *maintenanceRun) {
	if !slices.ContainsFunc(s.State.Epochs(), func(newest *epoch.Epoch) bool { return newest.Voters.Contains(s.Self.Node) }) {
		return
	}
	for _, path := range s.paths {
		switch l := s.links.FindGossipLink(path.parent); {
		case path.isSelf || path.isDialing || !s.isUnlisted(path.endpoint):
		case l != nil:
			current.required = append(current.required, l)
		case current.now < path.retryAt:
			s.maintenance.scheduleRunAt(path.retryAt)
		default:
			s.openPath(path)
		}
	}
}

// hasUnlistedAddress tests every address, because one name can lead to several sites.
func (n *seedName) hasUnlistedAddress(isUnlisted func(endpoint string) bool) bool {
	return isUnlisted(n.endpoint) && (len(n.addresses) == 0 || slices.ContainsFunc(n.addresses, isUnlisted))
}
