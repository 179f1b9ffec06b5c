package daemon_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/storage"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/loopdisk"
)

func admitPeerWithDisk(t *testing.T, host *daemontest.Host, disk *loopdisk.Disk) {
	runWithDisk(t, host, disk, func() { daemontest.NewHost(t, "a-2", testCIDR, host).Start().WaitUntilServing() })
}

func TestHostThatVotedOnACoveringDiskWaitsForThatDisk(t *testing.T) {
	t.Parallel()
	disk, host := loopdisk.Mount(t), startSingleHost(t, testCIDR)
	host.MustAllocate("kept")
	expected := host.ListAddresses()
	admitPeerWithDisk(t, host, disk)
	requireStartNeedsDisk(t, host)
	runWithDisk(t, host, disk, func() {
		host.Start().WaitUntilServing()
		require.Equal(t, expected, host.ListAddresses())
	})
}

func TestCoveredStateSurvivesAMembershipRound(t *testing.T) {
	t.Parallel()
	disk, host := loopdisk.Mount(t), startSingleHost(t, testCIDR)
	admitPeerWithDisk(t, host, disk)
	store, recovery, violation := storage.Open(host.Config.Storage)
	if violation == nil {
		require.NoError(t, store.Close())
		if recovery.Outcome != storage.IntactWithoutMirror {
			violation = fmt.Errorf("the outcome is %s, expected %s", recovery.Outcome, storage.IntactWithoutMirror)
		}
	}
	knownbug.ExpectFailure(t, "N233", violation)
}
