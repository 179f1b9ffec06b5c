package containers

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const requestedMAC = "02:11:22:33:44:5a"

// tuning sets the requested MAC address again, which deletes the container's neighbor entries.
func TestVethAppliesARequestedMAC(t *testing.T) {
	runIsolated(t, nil, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		client, clientCall := newVethContainer(t, "client")
		host.attachContainer(clientCall)
		server, call := newVethContainer(t, "server")
		for _, source := range []struct{ arguments, fields string }{
			{arguments: "MAC=" + requestedMAC},
			{fields: `"runtimeConfig": {"mac": "02-11-22-33-44-5A"},`},
			{fields: `"args": {"cni": {"mac": "` + requestedMAC + `"}},`},
		} {
			call.arguments, call.fields = source.arguments, source.fields
			attached, addresses := host.attachContainer(call)
			require.Contains(t, server.Run("ip", "link", "show", "eth0"), requestedMAC)
			tuning := attached
			tuning.mainPlugin = "tuning"
			host.attachContainer(tuning)
			require.Zero(t, host.runPluginCommand("CHECK", attached))
			for _, address := range addresses {
				client.Run(formatPing(address)...)
			}
			host.deleteContainer(tuning)
			host.deleteContainer(attached)
		}
		for _, invalid := range []string{"web", "02:11:22:33:44", requestedMAC + ":66", "01:00:5e:00:00:01", "00:00:00:00:00:00"} {
			call.arguments, call.fields = "MAC="+invalid, ""
			require.Contains(t, host.runPluginCommand("ADD", call).Msg, "expected a unicast MAC address")
		}
		host.deleteContainer(clientCall)
		requireNoAttachment(t, host)
	})
}

func TestVethAsSecondInterfaceWithSBR(t *testing.T) {
	runIsolated(t, nil, func() {
		createUplink(t)
		runCommand(t, "busybox", "sysctl", "-w", "net.ipv4.conf.all.rp_filter=1")
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		client, clientCall := newVethContainer(t, "client")
		host.attachContainer(clientCall)
		_, call := newVethContainer(t, "server")
		_, addresses := host.attachContainer(call)
		for _, call.interfaceName = range []string{"net1", "net2"} {
			attached, added := host.attachContainer(call)
			addresses = append(addresses, added...)
			sbr := attached
			sbr.mainPlugin = "sbr"
			host.attachContainer(sbr)
			require.Zero(t, host.runPluginCommand("CHECK", attached))
		}
		for _, address := range addresses {
			client.Run(formatPing(address)...)
		}
	})
}
