package daemon

import (
	"errors"
	"fmt"
	"math/bits"
	"net/netip"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/platform/eventloop"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/changecount"
	"ringlet/internal/protocol/joiners"
	"ringlet/internal/protocol/node"
)

// isReplicatedEntry implements storage.Options.IsReplicatedEntry. Every other kind records
// the host's own state or a promise to a peer, such as a vote, and so must not be forgotten.
// A scan supplies a lost allocator.EntryPass again.
func isReplicatedEntry(kind env.EntryKind) bool {
	return kind&env.ComponentMask == env.ReplicaEntries || kind == changecount.EntryPeerCounts || kind == joiners.EntryJoiner || kind == allocator.EntryPass
}

// checkDisplacement implements storage.Options.CheckDisplacement.
func (c *Config) checkDisplacement(running, found storage.ReplayFunc, isCopy bool) error {
	allocations, err := listSavedAllocations(running, c.getBoot())
	switch {
	case err != nil:
		return err
	case isCopy:
		return c.requireAllocationsInCopy(allocations, found)
	case len(allocations) > 0:
		return fmt.Errorf("it holds %d allocations", len(allocations))
	}
	isNeeded, err := node.IsSavedVoterNeeded(running, found)
	if isNeeded {
		return errors.New("it is a voter, and its site's quorum may depend on it")
	}
	return err
}

// requireAllocationsInCopy ignores the allocations of earlier boots: a newer copy lacks one only after its release.
func (c *Config) requireAllocationsInCopy(allocations []allocator.Allocation, newerCopy storage.ReplayFunc) error {
	copied, err := listSavedAllocations(newerCopy, c.getBoot())
	if err != nil {
		return err
	}
	holders := make(map[block.Offset]string, len(copied))
	for _, allocation := range copied {
		holders[allocation.Offset] = allocation.ID
	}
	for _, allocation := range allocations {
		if allocation.Boot == c.getBoot() && holders[allocation.Offset] != allocation.ID {
			return fmt.Errorf("only it holds the allocation %q, which was requested during this boot", allocation.ID)
		}
	}
	return nil
}

// listSavedAllocations reports defaultBoot for an allocation whose boot the log does not record.
func listSavedAllocations(replay storage.ReplayFunc, defaultBoot allocator.Boot) ([]allocator.Allocation, error) {
	loop := eventloop.Start()
	defer loop.Stop()
	// The offsets of every plan are valid in a block of the largest size.
	largest := block.Block{Prefix: netip.PrefixFrom(netip.IPv4Unspecified(), bits.LeadingZeros32(block.MaxPlanSize-1))}
	restored := allocator.New(largest, 0, loop, discardingLog{})
	err := replay(func(kind uint8, payload []byte) error {
		switch kind & env.ComponentMask {
		case env.AllocatorEntries:
			return restored.Restore(kind, payload)
		case env.AttributeEntries:
			return restored.RestoreAttributes(kind, payload)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	restored.SetBoot(defaultBoot)
	allocations, _ := restored.ListAllocations()
	return allocations, nil
}

type discardingLog struct{}

func (discardingLog) Append(env.EntryKind, []byte) uint64 { return 1 }
