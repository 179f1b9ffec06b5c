package veth

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStartDeletionRemovesOnlyTheNamedPair(t *testing.T) {
	f := newFixture(t)
	f.attachPair(testAddresses)
	earlierIndex := f.hostEnd.index
	require.True(t, f.detachPair())
	f.attachPair(testAddresses)
	f.runOnHost("ip link add foreign index 900 type veth")
	require.ErrorContains(t, StartDeletion(f.HostName, earlierIndex), fmt.Sprint("the index ", earlierIndex))
	require.ErrorContains(t, StartDeletion("foreign", 900), `"foreign"`)
	require.Contains(t, f.runInContainer("ip link"), "eth0")

	hasExisted, err := f.Detach(func(name string, index uint32) bool {
		require.NotContains(t, f.runOnHost("ip route"), "198.51.100.9", "the kernel would walk all IPv4 routes")
		require.NoError(t, StartDeletion(name, index))
		return true
	})
	require.NoError(t, err)
	require.True(t, hasExisted)
	require.NotContains(t, f.runInContainer("ip link"), "eth0")
	require.NotContains(t, f.runOnHost("ip link show foreign; ip link; ip -6 route"), f.HostName)
}

func TestDetachDeletesThePairAfterItsDeleterHasFailed(t *testing.T) {
	f := newFixture(t)
	f.attachPair(testAddresses)
	hasExisted, err := f.Detach(func(string, uint32) bool { return false })
	require.NoError(t, err)
	require.True(t, hasExisted)
	require.NotContains(t, f.runInContainer("ip link"), "eth0")
}
