package containers

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

// routedHost is a network namespace with a daemon and one Podman container.
type routedHost struct {
	*host
	namespace                     netnstest.Namespace
	address                       string
	containerID, containerAddress string
}

func TestContainersOnTwoHostsReachEachOther(t *testing.T) {
	runIsolated(t, podmanPrograms, func() {
		configurePodman(t)
		runCommand(t, "ip", "link", "add", "switch", "up", "type", "bridge")
		hosts := []*routedHost{startRoutedHost(t, 1, `"type": "ptp"`), startRoutedHost(t, 2, `"type": "bridge", "isGateway": true`)}
		hosts[0].runRinglet("init")
		for _, local := range hosts {
			local.waitUntilServing()
			local.startContainer()
		}
		hosts[1].namespace.Run("busybox", "sysctl", "-w", "net.ipv4.conf.cni0.proxy_arp=1")
		require.Error(t, newCommand("podman", "exec", hosts[0].containerID, "ping", "-c", "1", "-W", "1", hosts[1].containerAddress).Run())

		for index, local := range hosts {
			for cidr := range strings.FieldsSeq(local.runRinglet("routes")) {
				hosts[1-index].namespace.Run("ip", "route", "add", cidr, "via", local.address)
			}
		}
		for index, local := range hosts {
			runCommand(t, "podman", "exec", local.containerID, "ping", "-c", "1", hosts[1-index].containerAddress)
		}

		// A split fails neither STATUS nor a container start.
		runCommand(t, "ip", "link", "set", "switch", "down")
		for _, local := range hosts {
			local.restart()
			require.Zero(t, local.callPlugin(pluginCall{command: "STATUS", version: "1.1.0"}))
			local.removeContainer()
			local.startContainer()
			local.removeContainer()
			local.waitForAllocationCount(0)
		}
	})
}

func startRoutedHost(t *testing.T, number int, networkFields string) *routedHost {
	name := fmt.Sprint("host", number)
	started := &routedHost{namespace: netnstest.Create(t, "/run", name), address: fmt.Sprint("192.168.77.", number)}
	started.namespace.Run("ip", "link", "add", "uplink", "up", "type", "veth", "peer", "name", name, "netns", "1")
	runCommand(t, "ip", "link", "set", name, "up", "master", "switch")
	started.namespace.Run("ip", "link", "set", "lo", "up")
	started.namespace.Run("ip", "address", "add", started.address+"/24", "dev", "uplink")
	started.host = startHost(t, started.namespace.Command().Args,
		"--cidr", fleetBlock, "--name", name, "--listen", started.address+":6790", "--join", "192.168.77.1:6790,192.168.77.2:6790")
	started.writeNetwork(started.address, networkFields)
	return started
}

func (h *routedHost) startContainer() {
	h.containerID = h.runPodman("run", "--detach", "--network", h.address, "--rootfs", rootFilesystem, "sleep", "600")
	h.containerAddress = parseProbe(h.t, h.runPodman("exec", h.containerID, "sh", "-c", probeScript))
}

func (h *routedHost) removeContainer() { h.runPodman("rm", "--force", "--time", "0", h.containerID) }

func (h *routedHost) runPodman(arguments ...string) string {
	return runCommand(h.t, append(h.namespace.Command("podman").Args, arguments...)...)
}
