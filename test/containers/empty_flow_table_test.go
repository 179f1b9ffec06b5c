package containers

import (
	"net/netip"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/conntrack"
)

// deleteFlowsWithoutCapabilities returns EPERM if conntrack.DeleteFlows requests a dump.
func deleteFlowsWithoutCapabilities() error {
	result := make(chan error)
	go func() {
		// The thread ends with this goroutine.
		runtime.LockOSThread()
		var capabilities [2]unix.CapUserData
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0])
		if err == nil {
			err = conntrack.DeleteFlows([]netip.Addr{netip.MustParseAddr(flowAddress)})
		}
		result <- err
	}()
	return <-result
}

func TestEmptyFlowTableIsNotDumped(t *testing.T) {
	runIsolated(t, nil, func() {
		require.NoError(t, deleteFlowsWithoutCapabilities())
		attachContainerWithFlow(t, startSingleHost(t, fleetBlock))
		require.ErrorIs(t, deleteFlowsWithoutCapabilities(), unix.EPERM)
	})
}
