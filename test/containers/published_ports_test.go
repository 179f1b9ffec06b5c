package containers

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/veth"
)

func TestPortMappingsEndWithoutADelete(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		host := startSingleHost(t, fleetBlock)
		namespace, public := newVethContainer(t, "public")
		public.fields, public.arguments = portMappings, "IP=10.32.0.9"
		_, private := newVethContainer(t, "private")
		private.arguments = public.arguments
		hasMapping := func() bool { return strings.Contains(listOwnMappings(t), "10.32.0.9:80") }

		t.Log("CNI GC")
		host.attachContainer(public)
		require.True(t, hasMapping())
		require.Zero(t, host.callPlugin(pluginCall{command: "GC", mainPlugin: vethPlugin, version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}))
		require.False(t, hasMapping())

		t.Log("the address gets another holder")
		host.attachContainer(public)
		namespace.Run("ip", "link", "delete", "eth0")
		host.deleteContainer(pluginCall{containerID: "public", namespacePath: namespace.Path})
		host.attachContainer(private)
		require.False(t, hasMapping())
		host.deleteContainer(private)

		t.Log("no command follows")
		private.fields, private.arguments = strings.Replace(portMappings, "8080", "9090", 1), "IP=10.32.0.10"
		host.attachContainer(private)
		host.attachContainer(public)
		namespace.Run("ip", "link", "delete", "eth0")
		waitUntil(t, "the daemon has removed the mapping", func() bool { return !hasMapping() })
		require.Contains(t, listOwnMappings(t), "10.32.0.10:80")

		t.Log("the host's end goes down, as for a duplicate")
		runCommand(t, "ip", "link", "set", veth.FormatHostName("cni/pods/private/eth0"), "down")
		waitUntil(t, "the daemon has removed the other mapping", func() bool { return listOwnMappings(t) == "" })
	})
}

func TestDeleteEndsTheFlowsOfItsAddresses(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		router := createUplink(t)
		host := startSingleHost(t, fleetBlock)
		_, public := newVethContainer(t, "public")
		public.arguments = "IP=10.32.0.9"
		_, private := newVethContainer(t, "private")
		private.arguments = public.arguments
		router.Run("nft", "add table ip test { chain output { type filter hook output priority 0; udp dport 8080 udp sport set 5000; }; }")
		runCommand(t, "nft", `add table ip test {
			chain input { type filter hook input priority 0; udp sport 5000 counter drop; }
			chain forward { type filter hook forward priority 0; udp sport 5000 counter; }
		}`)
		// sendDatagram always uses the same flow.
		sendDatagram := func(expectedChain string, expectedCount int) {
			router.Run("bash", "-c", "echo >/dev/udp/"+uplinkAddress+"/8080")
			waitUntil(t, "the datagram reaches the chain "+expectedChain, func() bool {
				return strings.Contains(runCommand(t, "nft", "list chain ip test "+expectedChain), fmt.Sprint("packets ", expectedCount))
			})
		}
		// The flow's translation does not come from a published port, whose flows DEL ends itself.
		runCommand(t, "iptables", "-t", "nat", "-A", "PREROUTING", "-p", "udp", "--dport", "8080", "-j", "DNAT", "--to-destination", "10.32.0.9:80")
		host.attachContainer(public)
		sendDatagram("forward", 1)

		t.Log("the flow outlasts its rule, and the DEL of another container")
		runCommand(t, "iptables", "-t", "nat", "-R", "PREROUTING", "1", "-p", "udp", "--dport", "9090", "-j", "DNAT", "--to-destination", "10.32.0.9:80")
		_, other := newVethContainer(t, "other")
		host.attachContainer(other)
		host.deleteContainer(other)
		sendDatagram("forward", 2)

		host.deleteContainer(public)
		host.attachContainer(private)
		sendDatagram("input", 1)
	})
}

func TestContainerCannotPublishAPortOfTheDaemon(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startHost(t, nil, "--cidr", fleetBlock, "--name", "a-001", "--listen", "127.0.0.1:6790", "--metrics-listen", ":6791")
		host.runRinglet("init")
		host.waitUntilServing()
		_, call := newVethContainer(t, "web")
		for mapping, isRefused := range map[string]bool{
			`"hostPort": 6790, "protocol": "tcp"`: true, `"HostPort": 6790, "Protocol": "TCP", "HostIP": "127.0.0.1"`: true,
			`"hostPort": 6791, "protocol": "tcp", "hostIP": "127.0.0.2"`: true,
			`"hostPort": 6790, "protocol": "udp"`:                        false, `"hostPort": 6790, "protocol": "tcp", "hostIP": "127.0.0.2"`: false,
		} {
			call.fields = `"runtimeConfig": {"portMappings": [{"containerPort": 80, ` + mapping + `}]},`
			if message := host.runPluginCommand("ADD", call).Msg; isRefused {
				require.Contains(t, message, "the ringlet daemon listens", mapping)
				requireNoAttachment(t, host)
			} else {
				require.Empty(t, message, mapping)
			}
			host.deleteContainer(call)
		}
	})
}

// N630: the daemon works without datagrams, so it neither refuses nor overrides a mapping of their port.
func TestPublishedPortPrecedesTheDatagramPort(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		router := createUplink(t)
		host := startHost(t, nil, "--cidr", fleetBlock, "--name", "a-001", "--listen", uplinkAddress+":6790")
		host.runRinglet("init", "--standalone")
		host.waitUntilServing()
		_, call := newVethContainer(t, "public")
		call.fields, call.arguments = `"runtimeConfig": {"portMappings": [{"containerPort": 80, "hostPort": 6791, "protocol": "udp"}]},`, "IP=10.32.0.9"
		host.attachContainer(call)
		host.stopWithSignal(syscall.SIGTERM)
		host.restartDaemon()
		waitForSuccess(t, "nft", "list table ip ringlet_port_6790")

		runCommand(t, "nft", "add table ip test { chain forward { type filter hook forward priority 0; ip daddr 10.32.0.9 udp dport 80 counter; }; }")
		router.Run("bash", "-c", "echo >/dev/udp/"+uplinkAddress+"/6791")
		waitUntil(t, "the datagram is forwarded to the container", func() bool {
			return strings.Contains(runCommand(t, "nft", "list chain ip test forward"), "packets 1")
		})
	})
}
