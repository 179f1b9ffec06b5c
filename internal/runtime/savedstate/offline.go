package savedstate

import (
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
	"os"
	"path/filepath"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/platform/eventloop"
	"ringlet/internal/platform/storage"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/storage/statedir"
	"ringlet/internal/protocol/node"
)

// Adopt carries out `ringlet adopt-state`. If the daemon has run since the move, it refuses to
// discard a new identity that is still needed, and to bring back an identity that has ended.
func Adopt(options storage.Options) error {
	options.IsAllocationEntry = allocator.IsAssignmentEntry
	adoption, err := storage.PrepareAdoption(options)
	if err != nil {
		return err
	}
	defer adoption.Close()
	for _, other := range adoption.Others {
		if node.HasSavedIdentityEnded(adoption.Adopted, other) {
			return errors.New("cannot adopt the state: a reclaim or a recovery has ended its identity, so other " +
				"hosts may hold its addresses; start the daemon without it, and recreate its containers")
		}
	}
	for _, replaced := range adoption.Replaced {
		if err := checkUnneeded(replaced.Replay); err != nil {
			return fmt.Errorf("cannot replace the state that has served with data-dir %s: %w", replaced.DataDirectory,
				err)
		}
	}
	// The identity may have ended without a trace on this host, as when its machine was destroyed. A recent
	// last-alive proves nothing either: a copy or a later identity may have set its time.
	if adoption.Adopted != nil {
		if err := adoption.WriteFile(longDowntimeFileName, nil); err != nil {
			return err
		}
	}
	return adoption.Commit()
}

// HasCluster reports whether dataDirectory holds a readable state with a cluster. It takes no lock.
func HasCluster(dataDirectory string) bool {
	data, _ := os.ReadFile(filepath.Join(dataDirectory, statedir.StateFileName))
	contents, _ := logformat.Parse(data)
	return node.HasSavedCluster(contents.VisitEntries)
}

// checkUnneeded returns an error if containers or a quorum may depend on the state in replay.
func checkUnneeded(replay storage.ReplayFunc) error {
	allocationCount, err := countAllocations(replay)
	if err != nil {
		return err
	}
	if allocationCount > 0 {
		return fmt.Errorf("its identity holds %d allocations; start the daemon on that state, release them, "+
			"and then repeat this command", allocationCount)
	}
	isVoter, err := node.IsSavedNodeAVoter(replay)
	if isVoter {
		return errors.New("its identity is a voter, and its site's quorum may depend on it; start the daemon on that " +
			"state, run `ringlet leave`, and then repeat this command, with --set-aside if it asks for that; if " +
			"containers prevent the leave, run `ringlet reset` instead, and reclaim that identity before you go on " +
			"to another host")
	}
	return err
}

func countAllocations(replay storage.ReplayFunc) (int, error) {
	loop := eventloop.Start()
	defer loop.Stop()
	// The offsets of every plan are valid in a block of the largest size.
	largest := block.Block{Prefix: netip.PrefixFrom(netip.IPv4Unspecified(), bits.LeadingZeros32(block.MaxPlanSize-1))}
	restored := allocator.New(largest, 0, loop, discardingLog{})
	err := replay(func(kind uint8, payload []byte) error {
		if kind&env.ComponentMask != env.AllocatorEntries {
			return nil
		}
		return restored.Restore(kind, payload)
	})
	allocations, _ := restored.ListAllocations()
	return len(allocations), err
}

type discardingLog struct{}

func (discardingLog) Append(env.EntryKind, []byte) uint64 { return 1 }

// Reset carries out `ringlet reset`. It also discards inherited allocations, and lets a host that has left join again.
func Reset(options storage.Options) error {
	if err := storage.Reset(options); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(filepath.Join(options.DataDirectory, inheritanceFileName)),
		os.RemoveAll(api.GetLeftMarkerPath(options.DataDirectory)))
}
