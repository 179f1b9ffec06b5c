package containers

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/runtime/cni"
	"ringlet/internal/testing/knownbug"
)

// publishThroughChain runs mainPlugin, and then portmap as the next entry of a chain. The container's ID is hostPort.
func publishThroughChain(t *testing.T, host *host, mainPlugin, hostPort string) (netnstest.Namespace, pluginCall) {
	namespace, call := newVethContainer(t, hostPort)
	call.mainPlugin = mainPlugin
	chained, _ := host.attachContainer(call)
	chained.mainPlugin, chained.fields = "portmap", chained.fields+strings.Replace(portMappings, "8080", hostPort, 1)
	host.attachContainer(chained)
	return namespace, call
}

func TestChainedPortMappingEndsWithItsAllocation(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		publishThroughChain(t, host, vethPlugin, "8080")
		require.Zero(t, host.callPlugin(pluginCall{command: "GC", mainPlugin: vethPlugin, version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}))
		requireNoAttachment(t, host)
		require.NotContains(t, listNATRules(t), "--to-destination")
	})
}

func TestDaemonRemovesTheChainedPortMappingsOfGoneContainersOnly(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		for hostPort, mainPlugin := range map[string]string{"8081": vethPlugin, "8082": "ptp"} {
			namespace, _ := publishThroughChain(t, host, mainPlugin, hostPort)
			namespace.Run("ip", "link", "delete", "eth0")
		}
		publishThroughChain(t, host, vethPlugin, "9091")
		publishThroughChain(t, host, "ptp", "9092")
		for id := range host.listAllocations() {
			host.runRinglet("release", id)
		}
		waitUntil(t, "the addresses of the gone containers have passed the gate", func() bool { return host.getOverview().Kernel.GatedCount == 2 })
		rules := listNATRules(t)
		require.NotContains(t, rules, "--dport 808")
		require.Contains(t, rules, "--dport 9091 -j DNAT")
		require.Contains(t, rules, "--dport 9092 -j DNAT")
	})
}

func TestChainedPortMappingCannotTakeThePeerPort(t *testing.T) {
	for name, listener := range map[string]string{"wildcard": ":6790", "address": uplinkAddress + ":6790"} {
		t.Run(name, func(t *testing.T) {
			runIsolated(t, []string{"nft"}, func() {
				router := createUplink(t)
				host := startHost(t, nil, "--cidr", fleetBlock, "--name", "a-001", "--listen", listener)
				host.runRinglet("init", "--standalone")
				host.waitUntilServing()
				publishThroughChain(t, host, vethPlugin, "6790")
				published, _ := publishThroughChain(t, host, vethPlugin, "8080")
				serveSourceAddress(t, published)
				// Nothing listens in the first container, so only the daemon can accept the connection.
				waitUntil(t, "a peer reaches the daemon", func() bool {
					return router.Command("timeout", "2", "bash", "-c", ": </dev/tcp/"+uplinkAddress+"/6790").Run() == nil
				})
				require.Equal(t, routerAddress, getSourceAddress(router, uplinkAddress+":8080"))

				t.Log("the exemption returns after a restart")
				host.stopWithSignal(syscall.SIGTERM)
				host.restartDaemon()
				waitForSuccess(t, "nft", "list table ip ringlet_port_6790")
				host.stopWithSignal(syscall.SIGTERM)
				require.NotContains(t, runCommand(t, "nft", "list", "tables"), "ringlet_port")
			})
		})
	}
}

func TestChainedPortMappingEndsBeforeAnImmediateReuse(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		for _, hostPort := range []string{"8081", "8082", "8083"} {
			namespace, _ := publishThroughChain(t, host, "ptp", hostPort)
			namespace.Run("ip", "link", "delete", "eth0")
			_, next := newVethContainer(t, "next"+hostPort)
			next.mainPlugin, next.arguments = "ptp", "IP="+host.listAllocations()["cni/pods/"+hostPort+"/eth0"]
			require.Zero(t, host.callPlugin(pluginCall{command: "GC", version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}))
			host.attachContainer(next)
			require.NotContains(t, listNATRules(t), "--to-destination")
			host.deleteContainer(next)
		}
	})
}

func TestPortMappingEndsBeforeItsAddressMovesToAnotherHost(t *testing.T) {
	runIsolated(t, nil, func() {
		local, peer := startHostPair(t)
		for index, mainPlugin := range []string{"ptp", vethPlugin, "ptp"} {
			hostPort := fmt.Sprint(8081 + index)
			namespace, _ := publishThroughChain(t, local, mainPlugin, hostPort)
			address := local.listAllocations()["cni/pods/"+hostPort+"/eth0"]
			namespace.Run("ip", "link", "delete", "eth0")
			require.Zero(t, local.callPlugin(pluginCall{command: "GC", version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}))
			next := pluginCall{command: "ADD", containerID: hostPort, arguments: "IP=" + address}
			waitUntil(t, "the next holder starts", func() bool { return peer.callPlugin(next).Code == 0 })
			require.NotContains(t, listNATRules(t), "--to-destination")
		}
	})
}

func TestChainedPortMappingEndsAlthoughItsNamespacePathIsReused(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock, "--scan", "off")
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		runCommand(t, "ip6tables", "-A", "OUTPUT", "-m", "conntrack", "--ctstate", "NEW")
		namespace, _ := publishThroughChain(t, host, vethPlugin, "8080")
		const id = "cni/pods/8080/eth0"
		address := host.listAllocations()[id]
		ipv6Address, _, _ := strings.Cut(strings.Fields(namespace.Run("ip", "-6", "-brief", "address", "show", "eth0", "scope", "global"))[2], "/")
		runCommand(t, "bash", "-c", "echo >/dev/udp/"+ipv6Address+"/7000")
		require.Contains(t, runCommand(t, "cat", "/proc/net/nf_conntrack"), "dport=7000")
		namespace.Run("ip", "link", "delete", "eth0")
		namespace.Unmount()

		_, next := newVethContainer(t, "8080")
		next.containerID, next.arguments = "next", "IP="+address
		host.runRinglet("release", id)
		waitUntil(t, "the next holder starts", func() bool { return host.runPluginCommand("ADD", next).Code == 0 })
		assert.NotContains(t, listNATRules(t), "--to-destination")
		assert.NotContains(t, runCommand(t, "cat", "/proc/net/nf_conntrack"), "dport=7000")
	})
}

func TestChainedPortMappingEndsWhenItsContainerGetsAnotherAddress(t *testing.T) {
	// The old rule takes the port's traffic until the next scan, which begins within about 1 s.
	const maxRemovalDelay = 5 * time.Second
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock, "--scan", "off")
		for _, hostPort := range []string{"8081", "8082", "8083"} {
			id := "cni/pods/" + hostPort + "/eth0"
			namespace, _ := publishThroughChain(t, host, vethPlugin, hostPort)
			earlierAddress := host.listAllocations()[id]
			namespace.Run("ip", "link", "delete", "eth0")
			namespace.Unmount()
			host.runRinglet("release", id)
			publishThroughChain(t, host, vethPlugin, hostPort)
			startTime := time.Now()
			waitUntil(t, "the mapping to the earlier address has ended", func() bool { return !strings.Contains(listNATRules(t), earlierAddress+":80") })
			assert.Less(t, time.Since(startTime), maxRemovalDelay)
			require.Contains(t, listNATRules(t), host.listAllocations()[id]+":80")
		}
	})
}

// N604: a runtime deletes with the current configuration, so the network that has attached the container gets no DEL.
// publishThroughEarlierNetwork attaches a container with ptp and portmap, and returns its call to Ringlet's plugin.
func publishThroughEarlierNetwork(t *testing.T, host *host, hostPort string) pluginCall {
	require.NoError(t, os.MkdirAll(cni.ResultDirectory, 0o700))
	_, call := newVethContainer(t, hostPort)
	call.fields = strings.Replace(portMappings, "8080", hostPort, 1)
	earlier := call
	earlier.mainPlugin, earlier.network, earlier.fields = "ptp", "earlier", ""
	earlier.ipamField = `"ipam": {"type": "host-local", "subnet": "10.88.0.0/16"}`
	chained, _ := host.attachContainer(earlier)
	cached := "{" + strings.Replace(chained.fields, "prevResult", "result", 1) + `"kind": "cniCacheV1"}`
	require.NoError(t, os.WriteFile(cni.ResultDirectory+"/earlier-"+hostPort+"-eth0", []byte(cached), 0o600))
	chained.mainPlugin, chained.fields = "portmap", chained.fields+call.fields
	host.attachContainer(chained)
	return call
}

func TestDeleteWithoutANamespaceRemovesThePortMappingsOfTheEarlierNetwork(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		call := publishThroughEarlierNetwork(t, host, "8081")
		require.Contains(t, listNATRules(t), "--dport 8081 -j DNAT")
		call.namespacePath = ""
		host.deleteContainer(call)
		var violation error
		if strings.Contains(listNATRules(t), "--dport 8081") {
			violation = errors.New("the mapping of port 8081 remains after the DEL")
		}
		knownbug.ExpectFailure(t, "N604", violation, "remains after the DEL")
	})
}

func TestDeleteRemovesThePortMappingsOfTheContainersEarlierNetwork(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		calls := map[string]pluginCall{}
		for _, hostPort := range []string{"8081", "8082"} {
			calls[hostPort] = publishThroughEarlierNetwork(t, host, hostPort)
		}

		withReusedPath := calls["8081"]
		withReusedPath.namespacePath = calls["8082"].namespacePath
		host.deleteContainer(withReusedPath)
		require.Contains(t, listNATRules(t), "--dport 8081 -j DNAT")
		host.deleteContainer(calls["8081"])
		require.NotContains(t, listNATRules(t), "--dport 8081")
		require.Contains(t, listNATRules(t), "--dport 8082 -j DNAT")
	})
}
