package daemon_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/daemon/daemontest"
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
