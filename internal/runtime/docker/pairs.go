package docker

import (
	"sync"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/request"
)

// pairState lets an --ip6 use the allocation of the --ip that has the same offset, whose IPv6
// address is otherwise unused. The gate keeps the offset until both have left their interfaces.
type pairState struct {
	// idByOffset maps the offset of each --ip to its allocation ID, until an --ip6 uses it.
	idByOffset sync.Map
}

func (s *pairState) recordIPv4Claim(offset block.Offset, id string) { s.idByOffset.Store(offset, id) }

// consumeIPv4Claim reports whether offset is held for an --ip that no earlier call has consumed.
func (s *pairState) consumeIPv4Claim(offset block.Offset, host Host) bool {
	id, found := s.idByOffset.LoadAndDelete(offset)
	if !found {
		return false
	}
	holders, err := host.Lookup(request.SelectOffset(offset))
	return err == nil && len(holders) == 1 && holders[0].ID == id
}
