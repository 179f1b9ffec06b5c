package daemon_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/testing/knownbug"
)

// foundSecondCluster gives a host without its disk an identity.
func foundSecondCluster(t *testing.T, host *daemontest.Host) *daemontest.Host {
	_, err := client.Post[api.InitResult](t.Context(), host.Client, api.InitPath, api.InitRequest{WithoutToken: true})
	require.NoError(t, err)
	return host.InitCluster()
}

// Renames leave no mount record.
func TestLateMountKeepsTheAllocationsOfBothStates(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, testCIDR)
	host.MustAllocate("earlier")
	host.Stop()
	directory := host.Config.Storage.DataDirectory
	require.NoError(t, os.Rename(directory, directory+"-unmounted"))
	rebootHost(t, host)
	later := foundSecondCluster(t, host).MustAllocate("later")
	host.Stop()
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, directory, unix.AT_FDCWD, directory+"-unmounted", unix.RENAME_EXCHANGE))
	addresses := host.Start().ListAddresses()
	require.Equal(t, later, addresses["later"])
	require.FileExists(t, directory+"/set-aside-000001-moved/state.log")
	var violation error
	if !addresses["earlier"].IsValid() {
		violation = fmt.Errorf("the allocations are %v, expected the ID earlier too", addresses)
	}
	knownbug.ExpectFailure(t, "N10", violation)
}
