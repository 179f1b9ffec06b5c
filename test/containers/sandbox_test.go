package containers

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

// gVisor moves a sandbox's address from its interface to a network stack in user space.
func TestReleasedAddressOfASandboxStaysUnused(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, smallBlock)
		host.fillBlock(smallBlockCapacity - 1)
		sandbox := netnstest.Create(t, "/run", "sandbox")
		host.addContainer(pluginCall{mainPlugin: "bridge", containerID: "sandbox", namespacePath: sandbox.Path})
		sandbox.Run("ip", "address", "flush", "dev", "eth0")
		host.deleteContainer(pluginCall{containerID: "sandbox"})
		require.Contains(t, host.failRinglet("allocate", "next"), "no_space")
		host.restartDaemon()
		require.Contains(t, host.failRinglet("allocate", "next"), "no_space")
		waitUntil(t, "check names the sandbox", func() bool {
			output, _ := newCommand(host.formatCommand("check")...).Output()
			return strings.Contains(string(output), sandbox.Path)
		})
		destroyNamespace(t, sandbox)
		host.runRinglet("allocate", "next")
	})
}

// A macvlan container's address moves to a new namespace, while the scan waits for the mount table.
// That namespace has no peer ID and no process, and is mounted where no other is.
func TestSlowScanKeepsAnAddressThatHasMoved(t *testing.T) {
	runIsolated(t, []string{"strace"}, func() {
		createUplink(t)
		host := startSingleHost(t, smallBlock)
		host.fillBlock(smallBlockCapacity - 1)
		call := pluginCall{mainPlugin: "macvlan", containerID: "web", namespacePath: netnstest.Create(t, "/run", "web").Path}
		address := host.addContainer(call)
		tracer := startProcess(t, "strace", "--follow-forks", "--output", os.DevNull, "--attach", strconv.Itoa(host.Pid),
			"--trace-path", fmt.Sprintf("/proc/%d/mountinfo", host.Pid), "--inject=ppoll:delay_enter=300s")
		waitUntil(t, "the scan is blocked", func() bool {
			_ = newCommand(host.formatCommand("gc", "--dry-run")...).Run() // It starts a scan.
			return strings.Contains(host.runRinglet("status"), "waited for the kernel")
		})
		moved := netnstest.Create(t, t.TempDir(), "moved")
		runCommand(t, "ip", "link", "add", "eth0", "link", "uplink", "netns", moved.Path, "type", "macvlan")
		moved.Run("ip", "address", "add", address, "dev", "eth0")
		host.deleteContainer(call)
		require.Contains(t, host.failRinglet("allocate", "next"), "scan")
		tracer.stopWithSignal(os.Kill)
		waitUntil(t, "the scan has ended", func() bool { return !strings.Contains(host.runRinglet("status"), "waited for the kernel") })
		host.failRinglet("allocate", "next")
		moved.Run("ip", "address", "flush", "dev", "eth0")
		waitUntil(t, "the address is free", func() bool { return newCommand(host.formatCommand("allocate", "next")...).Run() == nil })
	})
}

// The bridge plugin creates the new interface before it asks for the address.
func TestNamespaceGetsItsStaticAddressAgain(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		call := pluginCall{mainPlugin: "bridge", containerID: "web", namespacePath: netnstest.Create(t, "/run", "web").Path, fields: `"runtimeConfig": {"ips": ["10.40.0.9"]},`}
		for range 3 {
			require.Equal(t, "10.40.0.9", host.addContainer(call))
			host.deleteContainer(call)
		}
	})
}

func TestPrivateNetworksAndReservedAddressesAreNoFindings(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		for _, name := range []string{"first", "second"} {
			runCommand(t, "ip", "netns", "add", name)
			host.addContainer(pluginCall{mainPlugin: "ptp", containerID: name, namespacePath: "/run/netns/" + name})
			runCommand(t, "sh", "-ec", `ip -n $0 link add cni0 up type bridge; ip -n $0 address add 10.42.0.1/24 dev cni0; ip netns add $0-inner
				ip -n $0 link add port up master cni0 type veth peer name eth0 netns $0-inner; ip -n $0-inner address add 10.42.0.2/24 dev eth0`, name)
		}
		host.runRinglet("check")

		runCommand(t, "ip", "-n", "first", "address", "add", "10.32.5.5", "dev", "eth0")
		require.Contains(t, host.failRinglet("check"), "10.32.5.5")
		host.runRinglet("reserve", "10.32.5.5")
		host.runRinglet("check")
	})
}

func TestImportNamesASandboxAndSkipsAnEndedPod(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startHost(t, nil, "--cidr", fleetBlock, "--name", "a-001", "--listen", "127.0.0.1:0")
		host.runRinglet("init", "--import")
		runCommand(t, "sh", "-ec", "ip netns add sandbox; ip link add port up type veth peer name eth0 netns sandbox; ip -n sandbox link set eth0 up")
		require.Contains(t, host.failRinglet("import", "--empty"), "/run/netns/sandbox")
		host.failRinglet("import", "--finish")
		host.runRinglet("import", "--empty", "--force")

		writeFile(t, "/run/pods", "NAME,STATUS,IP,NODE\njob,Completed,10.32.0.8,a\ncrashing,Error,10.32.0.7,a\nweb,Running,10.32.0.9,a\n")
		require.Contains(t, host.runRinglet("import", "--node", "a", "/run/pods"), "/run/netns/sandbox")
		require.Equal(t, map[string]string{"crashing": "10.32.0.7", "web": "10.32.0.9"}, host.listAllocations())
	})
}

func TestRestrictedDaemonStillFindsAReleasedAddress(t *testing.T) {
	for name, wrapper := range map[string]string{
		"mounts": "unshare --mount", "admin": "setpriv --bounding-set=-net_admin", "broadcast": "setpriv --bounding-set=-net_broadcast",
	} {
		t.Run(name, func(t *testing.T) {
			runIsolated(t, []string{"setpriv"}, func() {
				host := startSingleHost(t, smallBlock)
				host.arguments = append(strings.Fields(wrapper), host.arguments...)
				host.restartDaemon()
				for _, address := range []string{"10.32.0.4", "10.32.0.5"} {
					host.runRinglet("allocate", "web", "--address", address)
					namespace := netnstest.Create(t, "/run", address)
					namespace.AddInterface(address)
					host.runRinglet("release", "web")
					require.Contains(t, host.failRinglet("allocate", "next-"+address, "--address", address), "on an interface")
					namespace.DeleteInterface()
					host.runRinglet("allocate", "next-"+address, "--address", address)
				}
			})
		})
	}
}

func TestImportKeepsTheRunningRowOfAGuestOfTheHost(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startHost(t, nil, "--cidr", fleetBlock, "--name", "a-001", "--listen", "127.0.0.1:0")
		host.runRinglet("init", "--import")
		startGuest(t, "machine", "10.32.0.9")
		require.Contains(t, host.failRinglet("import", "--empty"), "the guest of the tap interface")
		writeFile(t, "/run/pods", "NAME,STATUS,IP,NODE\nmachine,Running,10.32.0.9,a\n")
		host.runRinglet("import", "--node", "a", "/run/pods")
		require.Equal(t, map[string]string{"machine": "10.32.0.9"}, host.listAllocations())
	})
}
