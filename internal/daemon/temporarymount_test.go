package daemon_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/loopdisk"
	"ringlet/internal/testing/prerequisite"
)

// rebootAfterTemporaryMount runs action while a tmpfs covers the data directory of host, and reboots host without it.
func rebootAfterTemporaryMount(t *testing.T, host *daemontest.Host, action func()) {
	directory := host.Config.Storage.DataDirectory
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "mode=0700"))
	func() {
		defer func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) }()
		action()
		host.Stop()
	}()
	rebootHost(t, host)
}

func TestCoveredStateSurvivesAMembershipRound(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	host := startSingleHost(t, testCIDR)
	host.MustAllocate("kept")
	expected := host.ListAddresses()
	rebootAfterTemporaryMount(t, host, func() { daemontest.NewHost(t, "a-2", testCIDR, host).Start().WaitUntilServing() })
	var violation error
	if addresses := host.ListAddresses(); !maps.Equal(expected, addresses) {
		violation = fmt.Errorf("the allocations are %v, expected %v", addresses, expected)
	}
	knownbug.ExpectFailure(t, "N233", violation)
}

func TestHostThatVotedOnACoveringDiskWaitsForThatDisk(t *testing.T) {
	t.Parallel()
	disk, host := loopdisk.Mount(t), startSingleHost(t, testCIDR)
	host.MustAllocate("kept")
	expected := host.ListAddresses()
	runWithDisk(t, host, disk, func() { daemontest.NewHost(t, "a-2", testCIDR, host).Start().WaitUntilServing() })
	requireStartNeedsDisk(t, host)
	runWithDisk(t, host, disk, func() {
		host.Start().WaitUntilServing()
		require.Equal(t, expected, host.ListAddresses())
	})
}
