package containers

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func listNATRules(t *testing.T) string { return runCommand(t, "iptables", "-t", "nat", "-S") }

func TestDeleteOfAnotherNamespaceChangesNothing(t *testing.T) {
	for _, condition := range []string{"none", "restricted_scan", "full_runtime_directory", "stopped_daemon"} {
		t.Run(condition, func(t *testing.T) {
			runIsolated(t, []string{"mkfs.ext4", "nft"}, func() {
				createUplink(t)
				host := startHostOnSmallDisks(t)
				running, call := newVethContainer(t, "web")
				call.fields = portMappings
				attached, _ := host.attachContainer(call)
				other, _ := newVethContainer(t, "other")
				switch condition {
				case "restricted_scan":
					host.arguments = append(host.arguments, "--scan", "peers")
					host.restartDaemon()
				case "full_runtime_directory":
					fillFileSystem(t, "/run/disks/run")
				case "stopped_daemon":
					host.stopWithSignal(os.Kill)
				}
				for _, call.mainPlugin = range []string{vethPlugin, ""} {
					for _, call.namespacePath = range []string{other.Path, "/run/gone"} {
						host.deleteContainer(call)
					}
				}
				require.Zero(t, host.runPluginCommand("CHECK", attached))
				if condition == "stopped_daemon" {
					host.restartDaemon()
				}
				require.Len(t, host.listAllocations(), 1)
				require.Contains(t, listOwnMappings(t), "8080")
				running.Run(formatPing(uplinkAddress)...)

				host.deleteContainer(attached)
				requireNoAttachment(t, host)
				require.NotContains(t, listOwnMappings(t), "8080")
			})
		})
	}
}

func TestDeleteWithoutTheDaemonRemovesOnlyItsOwnInterface(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		for _, plugin := range []string{vethPlugin, "ptp"} {
			namespace, call := newVethContainer(t, plugin)
			earlier := call
			call.mainPlugin, earlier.containerID = plugin, "earlier"
			attached, addresses := host.attachContainer(call)
			host.stopWithSignal(os.Kill)
			host.deleteContainer(earlier)
			require.Contains(t, namespace.Run("ip", "address"), addresses[0])
			attached.mainPlugin = vethPlugin
			host.deleteContainer(attached)
			host.restartDaemon()
			requireNoAttachment(t, host)
		}
	})
}

func TestDeleteWithoutRulesNeedsNoXtablesLock(t *testing.T) {
	runIsolated(t, []string{"iptables-legacy", "flock"}, func() {
		selectLegacyIPTables(t)
		host := startSingleHost(t, fleetBlock)
		namespace, call := newVethContainer(t, "web")
		host.attachContainer(call)
		namespace.Run("ip", "link", "delete", "eth0")
		holdXtablesLock(t)
		host.deleteContainer(call)
		requireNoAttachment(t, host)
	})
}

// The dump of a table with the rules of thousands of Services outlasts the deadline in a burst.
func TestDeleteListsOnlyTheChainOfIPMasqRules(t *testing.T) {
	runIsolated(t, []string{"iptables-nft"}, func() {
		runCommand(t, "sh", "-ec", `mount -t tmpfs tmpfs /usr/local/sbin; cd /usr/local/sbin
			for name in iptables ip6tables; do
				ln -s "$(command -v iptables-nft)" $name; printf '#!/bin/sh\ntouch /run/dumped\n' >$name-save; chmod +x $name-save
			done`)
		host := startSingleHost(t, fleetBlock, "--scan", "off")
		namespace, call := newVethContainer(t, "web")
		host.attachContainer(call)
		namespace.Run("ip", "link", "delete", "eth0")
		host.deleteContainer(call)
		requireNoAttachment(t, host)
		require.NoFileExists(t, "/run/dumped")
	})
}

func TestRepeatedAddThatFailsAfterTheGrantKeepsTheAttachment(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		running, call := newVethContainer(t, "web")
		call.fields = portMappings
		host.attachContainer(call)
		blockPortMappings(t)
		for _, call.fields = range []string{portMappings, `"ipFamilies": ["IPv6"],`, `"routes": [{"dst": "10.1.0.0/16"}, {"dst": "10.1.0.0/16"}],`} {
			require.NotZero(t, host.runPluginCommand("ADD", call).Code, call.fields)
			require.Len(t, host.listAllocations(), 1, call.fields)
			running.Run(formatPing(uplinkAddress)...)
		}
	})
}
