package containers

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

func TestVethCarriesTrafficAfterTuningSetsAnotherMAC(t *testing.T) {
	runIsolated(t, nil, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		client, clientCall := newVethContainer(t, "client")
		host.attachContainer(clientCall)
		for name, arguments := range map[string]string{"plain": "", "requested": "MAC=02:00:00:00:00:07", "stopped": ""} {
			container, call := newVethContainer(t, name)
			call.arguments = arguments
			attached, addresses := host.attachContainer(call)
			container.Run(formatPing(uplinkAddress)...)
			if name == "stopped" {
				host.stopWithSignal(os.Kill)
			}
			tuning := attached
			tuning.mainPlugin, tuning.arguments, tuning.fields = "tuning", "", tuning.fields+`"mac": "`+requestedMAC+`",`
			if host.attachContainer(tuning); name == "stopped" {
				require.Contains(t, host.runPluginCommand("CHECK", attached).Msg, "neighbor entry")
				// Only the daemon follows the change, so packets are lost until it has.
				output, err := container.Command(formatPing("-W", "1", uplinkAddress)...).CombinedOutput()
				if err != nil {
					err = fmt.Errorf("%w: %s", err, output)
				}
				knownbug.ExpectFailure(t, "K23", err, "100% packet loss")
				host.restartDaemon()
			}
			require.Contains(t, container.Run("ip", "link", "show", "eth0"), requestedMAC)
			for _, address := range addresses {
				waitUntil(t, "the container answers", func() bool { return client.Command(formatPing(address)...).Run() == nil })
			}
			container.Run(formatPing(uplinkAddress)...)
			require.Zero(t, host.runPluginCommand("CHECK", attached))

			// The kernel deletes the container's neighbor entries for an equal MAC address too.
			container.Run("ip", "link", "set", "eth0", "address", requestedMAC)
			for _, address := range addresses {
				waitUntil(t, "the container answers again", func() bool { return client.Command(formatPing(address)...).Run() == nil })
			}
		}
	})
}

func TestVethAsFirstInterfaceWithSBR(t *testing.T) {
	runIsolated(t, nil, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		_, call := newVethContainer(t, "web")
		sbr, addresses := host.attachContainer(call)
		attached := sbr
		sbr.mainPlugin = "sbr"
		host.attachContainer(sbr)
		require.Zero(t, host.runPluginCommand("CHECK", attached))
		require.NoError(t, newCommand(formatPing(addresses[0])...).Run())
	})
}
