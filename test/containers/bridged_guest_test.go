package containers

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// KubeVirt's bridge binding gives the pod's addresses and routes to a guest, and makes
// the pod's interface a bridge port with another MAC address. A namespace represents the guest.
func TestGuestBehindABridgeInThePodHasTraffic(t *testing.T) {
	runIsolated(t, nil, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		server, serverCall := newVethContainer(t, "server")
		_, serverAddresses := host.attachContainer(serverCall)
		for _, name := range []string{"running", "stopped"} {
			launcher, call := newVethContainer(t, "launcher-"+name)
			guest, _ := newVethContainer(t, "guest-"+name)
			_, addresses := host.attachContainer(call)
			if name == "stopped" {
				host.stopWithSignal(os.Kill)
			}
			launcher.Run("sh", "-ec", `ip link set eth0 down; ip address flush eth0; ip link set eth0 name eth0-nic address 02:11:22:33:44:55
				ip link add k6t-eth0 up type bridge; ip link set eth0-nic master k6t-eth0 up
				ip link add tap0 up master k6t-eth0 type veth peer name eth0 netns `+guest.Path)
			guest.Run("sh", "-ec", fmt.Sprintf(`ip link set eth0 up; ip address add %s/32 dev eth0; ip address add %s/128 dev eth0 nodad
				ip route add 169.254.1.1 dev eth0; ip route add default via 169.254.1.1; ip route add default via fe80::1 dev eth0`,
				addresses[0], addresses[1]))
			if name == "stopped" {
				host.restartDaemon()
			}
			for index, address := range addresses {
				waitForSuccess(t, guest.Command(formatPing("-W", "1", serverAddresses[index])...).Args...)
				server.Run(formatPing(address)...)
				runCommand(t, formatPing(address)...)
			}
			host.deleteContainer(call)
			require.NotContains(t, runCommand(t, "ip", "address"), "169.254.1.1")
		}
	})
}
