package containers

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

func TestRestoredFirewallLosesTheMappingsOfGoneContainers(t *testing.T) {
	for _, backend := range []string{"iptables", "legacy", "nftables"} {
		t.Run(backend, func(t *testing.T) {
			runIsolated(t, []string{"nft", "iptables-legacy"}, func() {
				if backend == "legacy" {
					selectLegacyIPTables(t)
				}
				host := startSingleHost(t, fleetBlock)
				host.runRinglet("block", "enable-ipv6", ipv6Prefix)
				// Each call publishes the port that is the container's ID.
				publishPort := func(hostPort, arguments string) (pluginCall, []string) {
					_, call := newVethContainer(t, hostPort)
					call.arguments = arguments
					chained, addresses := host.attachContainer(call)
					if backend == "nftables" {
						publishWithNFTablesBackend(t, hostPort, hostPort, addresses)
					} else {
						chained.mainPlugin, chained.fields = "portmap", chained.fields+strings.Replace(portMappings, "8080", hostPort, 1)
						host.attachContainer(chained)
					}
					return call, addresses
				}
				listRules := func() string {
					return runCommand(t, "sh", "-c", `{ iptables -t nat -S; ip6tables -t nat -S; nft --stateless list ruleset; } 2>&1`)
				}
				publishPort("7070", "")
				publishPort("7171", "")
				host.runRinglet("release", "cni/pods/7171/eth0")
				freedCall, freedAddresses := publishPort("8080", "")
				reusedCall, reusedAddresses := publishPort("8181", "")
				runCommand(t, "sh", "-ec", "iptables-save >/run/ipv4; ip6tables-save >/run/ipv6")
				host.deleteContainer(freedCall)
				host.deleteContainer(reusedCall)
				waitForSuccess(t, host.formatCommand("allocate", "passed", "--address", freedAddresses[0])...)
				host.runRinglet("release", "passed")
				waitUntil(t, "both addresses have passed the gate", func() bool { return host.getOverview().Kernel.GatedCount == 1 })
				_, nextCall := newVethContainer(t, "next")
				nextCall.arguments = "IP=" + reusedAddresses[0]
				host.attachContainer(nextCall)
				require.NotContains(t, listRules(), "dport 8080")

				if backend == "nftables" {
					publishWithNFTablesBackend(t, "8080", "8080", freedAddresses)
					publishWithNFTablesBackend(t, "8181", "8181", reusedAddresses)
				} else {
					runCommand(t, "bash", "-ec", `for family in "" 6; do
						(exec -a ip${family}tables-restore "$(command -v iptables)" </run/ipv${family:-4}); done`)
				}
				require.Contains(t, listRules(), "dport 8080")
				publishPort("9090", "")
				waitUntil(t, "the restored mappings are gone", func() bool {
					rules := listRules()
					return !strings.Contains(rules, "dport 8080") && !strings.Contains(rules, "dport 8181")
				})
				for _, hostPort := range []string{"7070", "7171", "9090"} {
					require.Contains(t, listRules(), "dport "+hostPort, "its container runs")
				}
			})
		})
	}
}

// The removal of the second mapping shows that the daemon has examined both.
func TestRestoredMappingDoesNotLeadToAHolderWithoutCNI(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		host := startSingleHost(t, fleetBlock)
		waitForSuccess(t, host.formatCommand("allocate", "next", "--address", "10.32.0.50")...)
		publishWithNFTablesBackend(t, "8080", "8080", []string{"10.32.0.50", "2001:db8::50"})
		publishWithNFTablesBackend(t, "8181", "8181", []string{"10.32.0.51", "2001:db8::51"})
		hasMapping := func(hostPort string) bool {
			return strings.Contains(runCommand(t, "nft", "list table ip cni_hostport"), "dport "+hostPort)
		}
		waitUntil(t, "the mapping to the free address is gone", func() bool { return !hasMapping("8181") })
		var violation error
		if hasMapping("8080") {
			violation = errors.New("the restored mapping leads to the next holder")
		}
		knownbug.ExpectFailure(t, "N39", violation, "the restored mapping leads to the next holder")
	})
}
