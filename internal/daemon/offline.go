package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/node"
)

// AdoptState is storage.AdoptState. If the daemon has run since the move, it
// refuses to discard a new identity that holds allocations or is a voter.
func AdoptState(options storage.Options) error {
	options.IsAllocationEntry = allocator.IsAssignmentEntry
	options.CheckAbandon = func(replay func(visit func(kind uint8, payload []byte) error) error) error {
		if err := requireNoAllocations(replay); err != nil {
			return err
		}
		isVoter, err := node.IsSavedNodeAVoter(replay)
		if isVoter {
			return errors.New("the identity that the host took after the move is a voter, and its site's quorum may depend on it; " +
				"start the daemon, run `ringlet leave`, and then repeat this command with --set-aside; " +
				"if containers prevent the leave, run `ringlet reset` instead, and reclaim that identity before you go on to another host")
		}
		return err
	}
	options.CheckAdoption = requireCurrentIdentity
	return storage.AdoptState(options)
}

func requireCurrentIdentity(archived, later storage.ReplayFunc) error {
	if node.HasSavedIdentityEnded(archived, later) {
		return errors.New("a reclaim or a recovery has ended its identity, so other hosts may hold its addresses; start the daemon without it, and recreate its containers")
	}
	return nil
}

// ResetState is storage.Reset. It also discards inherited allocations, and lets a host that has left join again.
func ResetState(options storage.Options) error {
	if err := storage.Reset(options); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(filepath.Join(options.DataDirectory, inheritanceFileName)), os.RemoveAll(api.GetLeftMarkerPath(options.DataDirectory)))
}

func requireNoAllocations(replay storage.ReplayFunc) error {
	allocations, err := listSavedAllocations(replay, 0)
	if len(allocations) > 0 {
		return fmt.Errorf("the identity that the host took after the move holds %d allocations; release them first", len(allocations))
	}
	return err
}
