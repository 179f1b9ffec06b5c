package containers

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/cni/portrecord"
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
				waitUntil(t, "the daemon has handled net1", func() bool { return len(portrecord.ListPendingDeletes(host.runtimeDirectory)) == 1 })
				require.Contains(t, listNATRules(t), "--to-destination "+host.listAllocations()["cni/pods/8080/eth0"]+":80")
			})
		})
	}
}

// The nftables backend of portmap 1.6 finds rules by the container's ID alone, and runs only if the DEL names it.
// The installed portmap may be older, so the test adds such a rule itself, and records the DELs.
func TestRepeatedDeleteSelectsTheBackendThatLeadsToTheAddress(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		host := startSingleHost(t, fleetBlock)
		writeFile(t, pluginDirectory+"/portmap", "#!/bin/sh\ncat >/run/deleted-$CNI_CONTAINERID\nnft flush chain ip cni_hostport $CNI_CONTAINERID\n")
		require.NoError(t, os.Chmod(pluginDirectory+"/portmap", 0o755))
		host.addContainer(pluginCall{containerID: "other"})
		runCommand(t, "nft", `add table ip cni_hostport { chain other { tcp dport 81 dnat to 172.30.0.9:80 comment "other"; }; chain own { `+
			`tcp dport 82 dnat to `+host.addContainer(pluginCall{containerID: "own"})+`:80 comment "own"; }; }`)
		require.Zero(t, host.callPlugin(pluginCall{command: "GC", version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}))
		waitUntil(t, "the daemon has handled both", func() bool { return len(portrecord.ListPendingDeletes(host.runtimeDirectory)) == 0 })
		require.NoFileExists(t, "/run/deleted-other")
		require.Contains(t, runCommand(t, "cat", "/run/deleted-own"), `"backend":"nftables"`)
	})
}
