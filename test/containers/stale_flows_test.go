package containers

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const flowAddress = "10.40.0.9"

// attachContainerWithFlow returns a container that has sent a tracked datagram from flowAddress.
func attachContainerWithFlow(t *testing.T, host *host) pluginCall {
	runCommand(t, "iptables", "-A", "INPUT", "-m", "conntrack", "--ctstate", "NEW")
	namespace, call := newVethContainer(t, "web")
	call.arguments = "IP=" + flowAddress
	waitUntil(t, "the container starts", func() bool { return host.runPluginCommand("ADD", call).Code == 0 })
	createUplink(t)
	runCommand(t, "busybox", "sysctl", "-w", "net.netfilter.nf_conntrack_udp_timeout=3600")
	namespace.Run("bash", "-c", "echo >/dev/udp/"+uplinkAddress+"/7000")
	waitUntil(t, "the flow is tracked", func() bool { return hasFlow(t) })
	return call
}

func hasFlow(t *testing.T) bool {
	flows, err := os.ReadFile("/proc/thread-self/net/nf_conntrack")
	require.NoError(t, err)
	return strings.Contains(string(flows), "src="+flowAddress+" ")
}

func TestFlowsEndOnlyWhenAnotherContainerGetsTheAddress(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		call := attachContainerWithFlow(t, host)

		t.Log("the commands of `podman network reload`")
		host.deleteContainer(call)
		host.attachContainer(call)
		require.True(t, hasFlow(t))

		t.Log("ringlet-veth takes no part in the release or the next start")
		runCommand(t, "nsenter", "--net="+call.namespacePath, "ip", "link", "delete", "eth0")
		host.deleteContainer(pluginCall{containerID: call.containerID, namespacePath: call.namespacePath})
		host.addContainer(pluginCall{containerID: "next", arguments: call.arguments})
		require.False(t, hasFlow(t))
	})
}

func TestFlowsEndWhenTheAddressMovesToAnotherHost(t *testing.T) {
	runIsolated(t, nil, func() {
		local, peer := startHostPair(t)
		call := attachContainerWithFlow(t, local)
		local.deleteContainer(call)
		next := pluginCall{command: "ADD", containerID: "next", arguments: call.arguments}
		waitUntil(t, "the next holder starts", func() bool { return peer.callPlugin(next).Code == 0 })
		startTime := time.Now()
		waitUntil(t, "the flow has ended", func() bool { return !hasFlow(t) })
		require.Less(t, time.Since(startTime), 8*time.Second, "the flows of a free address end after 10 s")
	})
}

func TestFlowsEndAfterARestartThatFollowsTheMove(t *testing.T) {
	for _, signal := range []os.Signal{os.Kill, os.Interrupt} {
		t.Run(signal.String(), func(t *testing.T) {
			runIsolated(t, nil, func() {
				local, peer := startHostPair(t)
				local.deleteContainer(attachContainerWithFlow(t, local))
				waitForSuccess(t, peer.formatCommand("allocate", "next", "--address", flowAddress)...)
				if local.stopWithSignal(signal); signal == os.Kill {
					local.restartDaemon()
				}
				waitUntil(t, "the flow has ended", func() bool { return !hasFlow(t) })
			})
		})
	}
}

func TestRestartKeepsTheFlowsOfAReservedAddress(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		host.deleteContainer(attachContainerWithFlow(t, host))
		waitUntil(t, "the flow has ended", func() bool { return !hasFlow(t) })
		host.runRinglet("reserve", flowAddress+"/32")
		runCommand(t, "bash", "-c", "iptables -A OUTPUT -m conntrack --ctstate NEW; echo >/dev/udp/"+flowAddress+"/7000")
		require.True(t, hasFlow(t))
		host.restartDaemon()
		// A stop deletes every flow whose deletion is pending.
		host.stopWithSignal(os.Interrupt)
		require.True(t, hasFlow(t))
	})
}

func TestFlowsOfAReservedAddressEndIfARestartPrecedesItsPass(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		call := attachContainerWithFlow(t, host)
		host.runRinglet("reserve", flowAddress+"/32")
		host.runRinglet("release", "cni/pods/web/eth0")
		host.stopWithSignal(os.Kill)
		runCommand(t, "nsenter", "--net="+call.namespacePath, "ip", "link", "delete", "eth0")
		host.process = startProcess(t, host.arguments...)
		host.waitUntilServing()
		// A stop deletes every flow whose deletion is pending.
		host.stopWithSignal(os.Interrupt)
		require.False(t, hasFlow(t))

		t.Log("a later restart keeps the flows of the machine that the address is reserved for")
		runCommand(t, "bash", "-c", "echo >/dev/udp/"+flowAddress+"/7000")
		require.True(t, hasFlow(t))
		host.restartDaemon()
		host.stopWithSignal(os.Interrupt)
		require.True(t, hasFlow(t))
	})
}

func TestFlowsOfAFreeAddressEnd(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		host.deleteContainer(attachContainerWithFlow(t, host))
		waitUntil(t, "the flow has ended", func() bool { return !hasFlow(t) })
	})
}

func TestFlowsEndWhenTheHostLeaves(t *testing.T) {
	runIsolated(t, nil, func() {
		local, _ := startHostPair(t)
		local.deleteContainer(attachContainerWithFlow(t, local))
		waitForSuccess(t, local.formatCommand("leave")...)
		waitUntil(t, "the flow has ended", func() bool { return !hasFlow(t) })
	})
}
