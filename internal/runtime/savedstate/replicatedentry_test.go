package savedstate

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/env"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/changecount"
	"ringlet/internal/protocol/joiners"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/loopdisk"
)

func TestCoveredStateSurvivesOnlyEntriesThatPeersSupplyAgain(t *testing.T) {
	t.Parallel()
	for kind, expected := range map[env.EntryKind]storage.Outcome{
		env.ReplicaEntries:          storage.IntactWithoutMirror,
		changecount.EntryPeerCounts: storage.IntactWithoutMirror,
		joiners.EntryJoiner:         storage.IntactWithoutMirror,
		allocator.EntryPass:         storage.IntactWithoutMirror,
		env.NodeEntries:             storage.StateArchived,
		verification.EntryDeferral:  storage.StateArchived,
		env.AllocatorEntries:        storage.StateArchived,
		env.AttributeEntries:        storage.StateArchived,
		env.MembershipEntries:       storage.StateArchived,
		env.OwnershipEntries:        storage.StateArchived,
	} {
		options := storage.Options{
			DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir(), LocationDirectory: t.TempDir(),
			IsReplicatedEntry: isReplicatedEntry,
		}
		store, _, err := storage.Open(options)
		require.NoError(t, err)
		require.NoError(t, store.Sync(store.Append(env.AllocatorEntries, nil)))
		require.NoError(t, unix.Mount(loopdisk.Mount(t).MountPoint, options.DataDirectory, "", unix.MS_BIND, ""))
		// The first commit moves the state to that disk.
		err = errors.Join(store.Sync(store.Append(env.ReplicaEntries, nil)), store.Sync(store.Append(kind, nil)), store.Close())
		require.NoError(t, errors.Join(err, unix.Unmount(options.DataDirectory, unix.MNT_DETACH)))

		require.NoError(t, os.RemoveAll(options.RuntimeDirectory))
		if expected == storage.StateArchived {
			_, _, err := storage.Open(options)
			require.ErrorIs(t, err, storage.ErrUnmounted)
			require.NoError(t, os.RemoveAll(options.LocationDirectory))
		}
		store, recovery, err := storage.Open(options)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		require.Equal(t, expected, recovery.Outcome, "entry kind %#x", kind)
	}
}
