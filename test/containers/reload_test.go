package containers

import (
	"fmt"
	"testing"

	"ringlet/internal/testing/knownbug"
)

func TestNetworkReloadKeepsAReservedAddress(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		_, call := newVethContainer(t, "web")
		call.arguments = "IP=10.40.0.9"
		host.attachContainer(call)
		host.runRinglet("reserve", "10.40.0.9/32")
		host.deleteContainer(call)
		var violation error
		if result := host.runPluginCommand("ADD", call); result.Code != 0 {
			violation = fmt.Errorf("the ADD of the reload failed: %+v", result)
		}
		knownbug.ExpectFailure(t, "N243", violation)
	})
}
