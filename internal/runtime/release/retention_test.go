package release

import (
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/attachment"
	"ringlet/internal/core/block"
	"ringlet/internal/runtime/cni/portrecord"
	"ringlet/internal/runtime/runtimetest"
)

// retainWithPlugin retains 10.32.0.9 for a pending delete whose plugin is the shell script.
func retainWithPlugin(t *testing.T, script string) (*chainedPortRemover, portrecord.PendingDelete) {
	const id = "cni/pods/web/eth0"
	directory, address := t.TempDir(), netip.MustParseAddr("10.32.0.9")
	invocation := portrecord.Invocation{Executable: directory + "/plugin"}
	require.NoError(t, os.WriteFile(invocation.Executable, []byte("#!/bin/sh\n"+script+"\n"), 0o700))
	path := portrecord.LocatePendingDelete(directory, id, address)
	require.NoError(t, path.WriteFile(invocation.WithAttachment(id, attachment.Namespace{}, []netip.Addr{address})))
	retained := NewPortRemover(directory, runtimetest.NewHost(t).Allocator()).retained
	retained.retainAddresses(map[portrecord.PendingDelete]block.Offset{path: 9})
	return &chainedPortRemover{runtimeDirectory: directory, retained: retained}, path
}

func TestRetentionOutlastsARemovalThatKeepsItsRecord(t *testing.T) {
	remover, _ := retainWithPlugin(t, "exit 0")
	require.NoError(t, remover.removeMappings(t.Context()))
	require.True(t, remover.retained.local.CopySpace().Retained.Contains(9))
}

func TestFailedRemovalsEndOnlyWithoutAListedMapping(t *testing.T) {
	for listing, isRetained := range map[string]bool{"echo 10.32.0.9": true, "echo 10.32.0.90": false, "false": false} {
		remover, path := retainWithPlugin(t, "test $CNI_COMMAND = "+portrecord.ListingCommand+" && "+listing)
		remover.attempts = map[portrecord.PendingDelete]*removalAttempts{path: {failureCount: maxChainedFailureCount}}
		require.Error(t, remover.removeMappings(t.Context()))
		remover.retained.removeObsoletePaths()
		require.Equal(t, isRetained, remover.retained.local.CopySpace().Retained.Contains(9), listing)
	}
}

func TestListedMappingIsDeletedWithoutPortmapAfterItsLastFailure(t *testing.T) {
	for failureCount, isRetained := range map[int]bool{maxChainedFailureCount - 2: true, maxChainedFailureCount - 1: false} {
		remover, path := retainWithPlugin(t, "test $CNI_COMMAND = "+portrecord.ListingCommand+" && echo 10.32.0.9 && exit\n"+
			`test "$`+portrecord.BypassVariable+`" && /bin/rm -r "${0%/*}/pending-deletes"`)
		remover.attempts = map[portrecord.PendingDelete]*removalAttempts{path: {failureCount: failureCount}}
		require.Error(t, remover.removeMappings(t.Context()))
		remover.retained.removeObsoletePaths()
		require.Equal(t, isRetained, remover.retained.local.CopySpace().Retained.Contains(9), failureCount)
	}
}
