package overlay

import (
	"slices"

	"ringlet/internal/core/epoch"
)

// HasUnlistedSeed reports whether an entry of --join is not known to lead to a member.
// It starts the resolution of their names, so a later call may return false.
func (o *Overlay) HasUnlistedSeed() bool {
	o.seeds.refreshSeedNames()
	return slices.ContainsFunc(o.seeds.names, func(name *seedName) bool {
		isSeed := func(member *epoch.Member) bool {
			return member.Endpoint == name.endpoint || member.ID.Node == name.node || slices.Contains(name.addresses, member.Endpoint)
		}
		return !slices.ContainsFunc(o.state.ListPeerEpochs(), func(newest *epoch.Epoch) bool { return slices.ContainsFunc(newest.Members, isSeed) })
	})
}
