package netwatch

import (
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/prerequisite"
)

func TestOnlyAnInterfaceThatGoesDownIsReported(t *testing.T) {
	prerequisite.RequireRoot(t)
	runtime.LockOSThread() // The thread, and so its namespace, ends with the test.
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	require.NoError(t, exec.Command("sh", "-ec", "echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/disable_ipv6").Run())
	notifications := make(chan struct{}, 100)
	watcher, err := Start(82, func() { notifications <- struct{}{} })
	require.NoError(t, err)
	defer watcher.Close()
	require.NoError(t, watcher.WatchContainerRoutes())

	output, err := exec.Command("sh", "-ec", `ip link add pods index 70 up type bridge
		ip link add near type veth peer name far; ip link set near master pods up; ip link set far up
		ip link set pods down`).CombinedOutput()
	require.NoError(t, err, "%s", output)
	select {
	case <-notifications:
	case <-time.After(10 * time.Second):
	}
	require.Equal(t, Changes{DownDeviceIndexes: []int{70}}, watcher.TakeChanges())
}
