package netwatch

import (
	"net/netip"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/prerequisite"
)

func TestOnlyChangesThatMayNeedARepairAreReported(t *testing.T) {
	prerequisite.RequireRoot(t)
	prerequisite.RequirePrograms(t, "nft")
	runtime.LockOSThread() // The thread, and so its namespace, ends with the test.
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	runScript := func(script string) {
		output, err := exec.Command("sh", "-ec", script).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runScript("echo 1 >/proc/sys/net/ipv4/ip_forward; echo 1 >/proc/sys/net/ipv6/conf/all/disable_ipv6")
	notifications := make(chan struct{}, 100)
	watcher, err := Start(82, func() { notifications <- struct{}{} })
	require.NoError(t, err)
	defer watcher.Close()

	// A container, a route of the daemon and one of a routing daemon cause no notification.
	runScript(`ip link add near up type veth peer name far; ip link set far up; ip route add 10.32.0.2 dev near
		ip route add blackhole 10.32.0.0/13 proto 82; ip route add 10.40.0.0/13 via 10.32.0.2 proto bird`)
	for script, expected := range map[string]Changes{
		"ip route delete 10.32.0.0/13":                    {DeletedRoutes: []netip.Prefix{netip.MustParsePrefix("10.32.0.0/13")}},
		"ip route add 192.0.2.0/24 dev near proto dhcp":   {Networks: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}},
		"nft add table ip other":                          {HasFirewallChanged: true},
		"echo 0 >/proc/sys/net/ipv4/conf/near/forwarding": {HasForwardingChanged: true},
	} {
		runScript(script)
		<-notifications
		require.Equal(t, expected, watcher.TakeChanges(), script)
	}
	require.Empty(t, notifications)
	// This also changes each interface.
	runScript("echo 0 >/proc/sys/net/ipv4/ip_forward")
	<-notifications
	require.Equal(t, Changes{HasForwardingChanged: true}, watcher.TakeChanges())
}
