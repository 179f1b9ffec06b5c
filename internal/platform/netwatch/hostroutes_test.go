package netwatch

import (
	"net/netip"
	"os/exec"
	"runtime"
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
