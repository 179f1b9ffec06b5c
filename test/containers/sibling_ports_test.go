package containers

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// portmap finds a container's rules without the name of the interface.
func TestCollectionOfOneInterfaceKeepsThePortMappingsOfAnother(t *testing.T) {
	for name, collection := range map[string]pluginCall{
		"ipam": {}, "veth": {mainPlugin: vethPlugin}, "capability": {mainPlugin: vethPlugin, fields: `"capabilities": {"portMappings": true},`},
	} {
		t.Run(name, func(t *testing.T) {
			runIsolated(t, nil, func() {
				host := startSingleHost(t, fleetBlock)
				namespace, second := publishThroughChain(t, host, vethPlugin, "8080")
				second.interfaceName = "net1"
				host.attachContainer(second)
				namespace.Run("ip", "link", "delete", "net1")
				collection.command, collection.version = "GC", "1.1.0"
				collection.fields += `"cni.dev/valid-attachments": [{"containerID": "8080", "ifname": "eth0"}],`
				require.Zero(t, host.callPlugin(collection))
				waitUntil(t, "the daemon has handled net1", func() bool { return host.getOverview().Kernel.GatedCount == 0 })
				require.Contains(t, listNATRules(t), "--to-destination "+host.listAllocations()["cni/pods/8080/eth0"]+":80")
			})
		})
	}
}
