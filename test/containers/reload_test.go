package containers

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNetworkReloadKeepsAnAddressThatIsReservedOrInAPool(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		_, reserved := newVethContainer(t, "reserved")
		_, pooled := newVethContainer(t, "pooled")
		reserved.arguments, pooled.arguments = "IP=10.40.0.9", "IP=10.41.0.9"
		host.attachContainer(reserved)
		host.attachContainer(pooled)
		host.runRinglet("reserve", "10.40.0.9/32")
		host.runRinglet("pool", "add", "payments", "10.41.0.0/24")
		host.deleteContainer(reserved)
		require.Contains(t, host.runRinglet("lookup", "10.40.0.9"), "cni/pods/reserved/eth0")
		require.Contains(t, host.runRinglet("reserve", "10.40.0.9/32"), "cni/pods/reserved/eth0")
		host.attachContainer(reserved)
		host.deleteContainer(pooled)
		require.Contains(t, host.runRinglet("pool", "add", "payments", "10.41.0.0/24"), "cni/pods/pooled/eth0")
		host.attachContainer(pooled)
		require.ElementsMatch(t, []string{"10.40.0.9", "10.41.0.9"}, host.listAddresses())
		host.runRinglet("check")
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
