package daemon_test

import (
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/testing/knownbug"
)

func TestRefusedAuxiliaryAddressIsUnreservedWhileAHostIsSilent(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, "10.32.0.0/24", "a-1", "a-2", "a-3")
	address := hosts[0].MustAllocate("container")
	hosts[2].Stop()
	err := hosts[0].Daemon.ReserveAuxiliaryAddress(address)
	require.ErrorIs(t, err, allocator.ErrAddressInUse)
	require.False(t, hosts[0].Daemon.IsReserved(address), "%v", err)
}

func TestAuxiliaryAddressStaysReservedAfterAnInterruptedUnreserve(t *testing.T) {
	t.Parallel()
	host, prefix := startSingleHost(t, "10.32.0.0/24"), netip.MustParsePrefix("10.32.0.20/32")
	require.NoError(t, host.Daemon.RequestAuxiliaryAddress(prefix.Addr()))
	baseRevision := host.Daemon.GetPlanRevision()

	unblock := sync.OnceFunc(host.Daemon.InterruptUnreserve(prefix))
	defer unblock()
	require.True(t, host.Daemon.IsReserved(prefix.Addr()))
	// A correct request waits for a revision, which needs the event loop.
	defer time.AfterFunc(5*time.Second, unblock).Stop()
	require.NoError(t, host.Daemon.RequestAuxiliaryAddress(prefix.Addr()))
	unblock()

	host.WaitUntil("the next plan revision", func(api.Overview) bool { return host.Daemon.GetPlanRevision() > baseRevision })
	var violation error
	if !host.Daemon.IsReserved(prefix.Addr()) {
		violation = fmt.Errorf("the interrupted unreserve has ended the later reservation of %s", prefix)
	}
	knownbug.ExpectFailure(t, "N342", violation)
}
