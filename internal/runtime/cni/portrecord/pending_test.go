package portrecord

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPendingDeletesAreFoundByIDAndByAddress(t *testing.T) {
	directory := t.TempDir()
	var written []PendingDelete
	writePending := func(id string, address netip.Addr) PendingDelete {
		pending := LocatePendingDelete(directory, id, address)
		require.NoError(t, pending.WriteFile(Invocation{ID: id}))
		written = append(written, pending)
		return pending
	}
	for index := range byte(2 * bucketCount) {
		writePending(fmt.Sprint("other-", index), netip.AddrFrom4([4]byte{10, 32, 1, index}))
	}
	address := netip.MustParseAddr("10.32.0.1")
	writePending("web", address)
	conflicting := []PendingDelete{writePending("web", address.Next()), writePending("first", address), writePending("second", address)}
	require.ElementsMatch(t, written, ListPendingDeletes(directory))
	require.ElementsMatch(t, conflicting, ListConflictingDeletes(directory, "web", address))
	require.ElementsMatch(t, []netip.Addr{address, address.Next()}, ListPendingAddresses(directory, "web"))

	require.NoError(t, RemovePendingDeletes(directory, "web"))
	require.ElementsMatch(t, conflicting[1:], ListConflictingDeletes(directory, "third", address))
	require.Len(t, ListPendingDeletes(directory), len(written)-2)
	for _, pending := range written {
		require.NoError(t, pending.RemoveFile())
	}
	remaining, err := filepath.Glob(filepath.Join(directory, pendingDirectoryName, "*", "*"))
	require.NoError(t, err)
	require.Empty(t, remaining)
}
