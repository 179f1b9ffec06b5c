package containers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

func TestVethCarriesTrafficAfterTuningSetsAnotherMAC(t *testing.T) {
	runIsolated(t, nil, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		container, call := newVethContainer(t, "web")
		tuning, _ := host.attachContainer(call)
		container.Run(formatPing(uplinkAddress)...)
		tuning.mainPlugin, tuning.fields = "tuning", tuning.fields+`"mac": "`+requestedMAC+`",`
		host.attachContainer(tuning)
		knownbug.ExpectFailure(t, "K23", container.Command(formatPing(uplinkAddress)...).Run())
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
