package containers

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
		knownbug.ExpectFailure(t, "N243", violation, "reserved")
	})
}

func TestNetworkReloadWithBothFamiliesAttachesAContainerThatHasDisabledIPv6(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		namespace, call := newVethContainer(t, "web")
		call.fields = `"ipFamilies": ["IPv4", "IPv6"],`
		_, addresses := host.attachContainer(call)
		namespace.Run("busybox", "sysctl", "-w", "net.ipv6.conf.all.disable_ipv6=1")
		host.deleteContainer(call)
		// Each reload requests the addresses of the preceding result.
		for _, requested := range [][]string{addresses, addresses[:1]} {
			reload := call
			reload.arguments = "IP=" + strings.Join(requested, ",")
			_, reloaded := host.attachContainer(reload)
			require.Equal(t, addresses[:1], reloaded)
			host.deleteContainer(call)
		}
		require.Contains(t, host.runPluginCommand("ADD", call).Msg, "requires IPv6")
	})
}
