package containers

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/cni/portrecord"
)

// installNFTablesPortmap stands for the nftables backend of portmap, which Debian's release lacks. Its DEL removes every container's rules.
func installNFTablesPortmap(t *testing.T) {
	writeFile(t, pluginDirectory+"/portmap", `#!/bin/sh -e
nft 'add table ip cni_hostport { chain hostports { type nat hook prerouting priority dstnat; }; }'
if [ "$CNI_COMMAND" = DEL ]; then exec nft flush table ip cni_hostport; fi
address=$(grep -o '"address":"[0-9.]*' | cut -d '"' -f 4)
nft "add rule ip cni_hostport hostports tcp dport 8080 dnat to $address:80 comment \"$CNI_CONTAINERID\""
`)
}

func breakProgram(t *testing.T, program string) {
	runCommand(t, "sh", "-ec", `mount --bind /bin/false "$(command -v "$0")"`, program)
}

func TestContainerWithAPublishedPortRestartsAlthoughTheUnusedFirewallFails(t *testing.T) {
	for _, program := range []string{"nft", "iptables"} {
		t.Run(program, func(t *testing.T) {
			runIsolated(t, []string{"nft"}, func() {
				if breakProgram(t, program); program == "iptables" {
					installNFTablesPortmap(t)
				}
				host := startSingleHost(t, fleetBlock)
				_, call := newVethContainer(t, "web")
				call.fields = portMappings
				for range 2 {
					host.addContainer(call)
					host.addContainer(call)
					host.deleteContainer(call)
				}
				require.Empty(t, portrecord.ListRecords(host.runtimeDirectory))
			})
		})
	}
}

func TestDeleteKeepsItsRecordWhileAFirewallWithItsRulesFails(t *testing.T) {
	for name, publishAndBreak := range map[string]func(t *testing.T, publish func()){
		"iptables": func(t *testing.T, publish func()) {
			publish()
			breakProgram(t, "iptables")
			writeFile(t, pluginDirectory+"/portmap", "#!/bin/sh\n")
		},
		"nft": func(t *testing.T, publish func()) {
			installNFTablesPortmap(t)
			publish()
			breakProgram(t, "nft")
			writeFile(t, pluginDirectory+"/portmap", "#!/bin/sh\n")
		},
		"repetition with the other backend": func(t *testing.T, publish func()) {
			publish()
			breakProgram(t, "iptables")
			installNFTablesPortmap(t)
			publish()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runIsolated(t, []string{"nft"}, func() {
				host := startSingleHost(t, fleetBlock)
				_, call := newVethContainer(t, "web")
				call.fields = portMappings
				publishAndBreak(t, func() { host.addContainer(call) })
				host.deleteContainer(call)
				require.Len(t, portrecord.ListRecords(host.runtimeDirectory), 1)
			})
		})
	}
}

func TestPluginDeletesOnlyTheMappingsOfAGoneContainerWithoutPortmap(t *testing.T) {
	for backend, listing := range map[string][]string{"iptables": {"iptables-save"}, "nftables": {"nft", "list table ip cni_hostport"}} {
		t.Run(backend, func(t *testing.T) {
			runIsolated(t, []string{"nft"}, func() {
				if backend == "nftables" {
					installNFTablesPortmap(t)
				}
				host := startSingleHost(t, fleetBlock)
				listRules := func() []string {
					return slices.DeleteFunc(strings.Split(runCommand(t, listing...), "\n"), func(line string) bool {
						return !strings.Contains(line, "CNI-DN-") && !strings.Contains(line, "dnat to")
					})
				}
				_, running := newVethContainer(t, "running")
				namespace, gone := newVethContainer(t, "gone")
				running.fields, gone.fields = portMappings, strings.Replace(portMappings, "8080", "9090", 1)
				host.addContainer(running)
				expected := listRules()
				require.NotEmpty(t, expected)
				host.addContainer(gone)
				require.NotEqual(t, expected, listRules())
				writeFile(t, pluginDirectory+"/portmap", "#!/bin/sh\nexit 1\n")
				namespace.Run("ip", "link", "delete", "eth0")
				for _, pending := range portrecord.ListPendingDeletes(host.runtimeDirectory) {
					invocation, err := pending.ReadFile()
					require.NoError(t, err)
					host.runRinglet("release", invocation.ID)
					waitForSuccess(t, slices.Concat([]string{"env"}, invocation.Environment,
						[]string{"CNI_COMMAND=" + portrecord.ChainedRemovalCommand, portrecord.BypassVariable + "=true", invocation.Executable})...)
				}
				require.Equal(t, expected, listRules())
				require.Len(t, portrecord.ListPendingDeletes(host.runtimeDirectory), 1)
			})
		})
	}
}
