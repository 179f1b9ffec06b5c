package netwatch

import (
	"net/netip"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/sysctl"
	"ringlet/internal/testing/prerequisite"
)

func TestHostRoutesAreReportedOnlyOutsideTheBlocks(t *testing.T) {
	prerequisite.RequireRoot(t)
	runtime.LockOSThread() // The thread, and so its namespace, ends with the test.
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	watcher, err := Start(82, func() {})
	require.NoError(t, err)
	defer watcher.Close()
	blocks := []netip.Prefix{netip.MustParsePrefix("fd00:0:0:1::/64")}
	for index := range byte(64) {
		blocks = append(blocks, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 2 * index}), 15))
	}
	require.NoError(t, watcher.WatchHostRoutes(blocks))
	output, err := exec.Command("sh", "-ec", `ip link add near up type veth peer name far; ip link set far up
		for address in 10.127.0.9 fd00:0:0:1::9 10.128.0.9 fd00:0:0:2::9; do ip route add $address dev near; done`).CombinedOutput()
	require.NoError(t, err, "%s", output)
	var reported []netip.Prefix
	for deadline := time.Now().Add(time.Minute); len(reported) < 2 && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		reported = append(reported, watcher.TakeChanges().ContainerRoutes...)
	}
	require.Equal(t, []netip.Prefix{netip.MustParsePrefix("10.128.0.9/32"), netip.MustParsePrefix("fd00:0:0:2::9/128")}, reported)
}

func TestFilterOfTheLargestPlanFitsTheSocketMemoryOfOlderKernels(t *testing.T) {
	prerequisite.RequireRoot(t)
	runtime.LockOSThread() // The thread, and so its namespace, ends with the test.
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	// This is the default of the kernels on which a namespace lacks the setting.
	if err := sysctl.WriteValue("core/optmem_max", "20480"); err != nil {
		require.ErrorIs(t, err, unix.ENOENT)
	}
	watcher, err := Start(82, func() {})
	require.NoError(t, err)
	defer watcher.Close()
	blocks := []netip.Prefix{netip.MustParsePrefix("fd00:0:0:1::/96")}
	for index := range byte(64) {
		blocks = append(blocks, netip.PrefixFrom(netip.AddrFrom4([4]byte{172, index}), 16+int(index%15)))
		require.NoError(t, watcher.WatchHostRoutes(blocks), "block %d", index)
	}
	output, err := exec.Command("sh", "-ec", `ip link add near up type veth peer name far; ip link set far up
		for address in 172.0.255.1 172.14.0.3 172.63.31.1 172.14.0.4 172.63.32.1; do ip route add $address dev near; done`).CombinedOutput()
	require.NoError(t, err, "%s", output)
	var reported []netip.Prefix
	for deadline := time.Now().Add(time.Minute); len(reported) < 2 && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		reported = append(reported, watcher.TakeChanges().ContainerRoutes...)
	}
	require.Equal(t, []netip.Prefix{netip.MustParsePrefix("172.14.0.4/32"), netip.MustParsePrefix("172.63.32.1/32")}, reported)
	require.NoError(t, watcher.WatchContainerRoutes())
}

// N698
func TestOnlyTheWatchedLocalAddressIsReported(t *testing.T) {
	prerequisite.RequireRoot(t)
	runtime.LockOSThread() // The thread, and so its namespace, ends with the test.
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	watcher, err := Start(82, func() {})
	require.NoError(t, err)
	defer watcher.Close()
	markerCount := byte(0)
	// hasChanged runs script, and reads the changes up to a later route.
	hasChanged := func(script string) (isReported bool) {
		markerCount++
		marker := netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 18, markerCount}), 24)
		output, err := exec.Command("sh", "-ec", script+"; ip route add "+marker.String()+" dev lo").CombinedOutput()
		require.NoError(t, err, "%s", output)
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			changes := watcher.TakeChanges()
			if isReported = isReported || changes.HasTunnelChanged; slices.Contains(changes.Networks, marker) {
				return isReported
			}
		}
		require.Fail(t, "the watcher has not reported the route", marker)
		return false
	}
	require.False(t, hasChanged("ip link set lo up"))
	for watched, other := range map[string]string{"192.0.2.1": "192.0.2.2", "2001:db8::1": "2001:db8::2"} {
		// The kernel adds the local route of an IPv6 address in the background.
		addAddress := func(address string) string {
			return "ip address add " + address + " dev lo; until ip route show table all | grep -q '^local " + address + " '; do sleep 0.01; done"
		}
		require.NoError(t, watcher.WatchLocalAddress(netip.MustParseAddr(watched)))
		require.True(t, hasChanged("true"), "%s may have appeared before the watch", watched)
		require.False(t, hasChanged(addAddress(other)), other)
		require.True(t, hasChanged(addAddress(watched)), watched)
	}
}
