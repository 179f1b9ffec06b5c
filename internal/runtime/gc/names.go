package gc

import (
	"cmp"
	"net/netip"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
)

// Names of Docker allocations that no container can have.
const (
	// AuxiliaryName marks an allocation that Docker lists as a network's auxiliary address.
	AuxiliaryName = "(auxiliary address)"
	// OtherEngineName marks an allocation of a Docker engine beside the one whose API the daemon knows.
	OtherEngineName = "(other Docker engine)"
)

// recordNames gives each candidate the name that its runtime lists for its address.
// Docker tells its IPAM driver no name.
func (s *LocalStore) recordNames(candidates []Candidate, names map[netip.Addr]string) error {
	if len(names) == 0 {
		return nil
	}
	return s.host.Commit(func(local *allocator.Allocator) (sequence uint64, _ error) {
		for _, candidate := range candidates {
			name := cmp.Or(names[candidate.Address], names[candidate.IPv6Address])
			allocation, isHeld := local.LookupID(candidate.ID)
			if isHeld && allocation.Name != name && api.ValidateText("name", name, api.MaxAttributeBytes) == nil {
				sequence = max(sequence, local.SetName(allocation.ID, name))
			}
		}
		return sequence, nil
	})
}
