package transfer

import (
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hold"
	"ringlet/internal/protocol/ownership"
)

// SendToHolders transfers the free addresses that a member in one of states has allocated without owning them.
// It returns all such addresses that the host owned before the call, also those that it cannot transfer yet.
func (s *Sender) SendToHolders(states ...epoch.State) *block.Set {
	var owned block.Set
	for _, newest := range s.host.State.Epochs() {
		for _, entry := range newest.ListUnowned() {
			if !slices.Contains(states, newest.FindMember(entry.Holder).State) || entry.Holder.Node == s.host.Member.Self().Node {
				continue
			}
			offsets := entry.CollectOffsets().CopyIntersection(s.host.Allocator.CopySpace().Owned)
			owned.Or(&offsets.Bitmap)
			offsets.AndNot(&s.CollectQueued().Bitmap)
			if free := s.host.Allocator.FilterTransferable(offsets, hold.TransferOnDemand); !free.IsEmpty() {
				s.SendGrants(free, ownership.Recipient{ID: entry.Holder})
			}
		}
	}
	return &owned
}
