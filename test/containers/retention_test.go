package containers

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/runtime/cni/portrecord"
)

// collectWithHungPortmap releases every attachment of host, whose portmap then never ends.
func collectWithHungPortmap(t *testing.T, host *host) {
	writeFile(t, pluginDirectory+"/portmap", "#!/bin/sh\nexec sleep 600\n")
	require.NoError(t, os.Chmod(pluginDirectory+"/portmap", 0o755))
	require.Zero(t, host.callPlugin(pluginCall{command: "GC", version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}))
}

func TestAddressWithoutAPortMappingMovesWithoutWaitingForPortmap(t *testing.T) {
	runIsolated(t, nil, func() {
		local, peer := startHostPair(t)
		published, _ := publishThroughChain(t, local, "ptp", "8080")
		unpublished, call := newVethContainer(t, "plain")
		address := local.addContainer(call)
		published.Run("ip", "link", "delete", "eth0")
		unpublished.Run("ip", "link", "delete", "eth0")
		collectWithHungPortmap(t, local)
		waitForSuccess(t, peer.formatCommand("allocate", "next", "--address", address)...)
		local.waitForNotice("1 free addresses cannot move")
	})
}

func TestDonorGivesOtherAddressesThanThoseThatWaitForPortmap(t *testing.T) {
	runIsolated(t, nil, func() {
		const publishedCount = 4
		flags := []string{"--cidr", smallBlock, "--scan", "off", "--reuse-delay", "1h"}
		local := startHost(t, nil, append(flags, "--name", "a-001", "--listen", "127.0.0.1:6790")...)
		local.runRinglet("init")
		local.waitUntilServing()
		for index := range publishedCount {
			namespace, _ := publishThroughChain(t, local, vethPlugin, fmt.Sprint(8080+index))
			namespace.Run("ip", "link", "delete", "eth0")
		}
		for index := range smallBlockCapacity - publishedCount {
			local.runRinglet("allocate", fmt.Sprint("filler", index))
		}
		collectWithHungPortmap(t, local)
		local.waitForNotice(fmt.Sprint(publishedCount, " free addresses cannot move"))
		peer := startHost(t, nil, append(flags, "--name", "a-002", "--listen", "127.0.0.1:6791", "--join", "127.0.0.1:6790")...)
		peer.waitUntilServing()
		waitUntil(t, "the addresses have passed the gate", func() bool { return local.getOverview().Kernel.GatedCount == 0 })
		local.runRinglet("release", "filler0")
		waitForSuccess(t, peer.formatCommand("allocate", "next")...)
	})
}

// compactLog allocates and releases long IDs until the daemon has replaced its log with a snapshot.
func (h *host) compactLog() {
	client, logPath := newSocketClient(api.GetSocketPath(h.runtimeDirectory), nil), h.dataDirectory+"/state.log"
	original, err := os.Stat(logPath)
	require.NoError(h.t, err)
	for current := original; os.SameFile(original, current); {
		for _, method := range []string{http.MethodPut, http.MethodDelete} {
			request, err := http.NewRequest(method, "http://localhost/v1/allocations/"+strings.Repeat("x", 512), nil)
			require.NoError(h.t, err)
			response, err := client.Do(request)
			require.NoError(h.t, err)
			require.NoError(h.t, response.Body.Close())
		}
		current, err = os.Stat(logPath)
		require.NoError(h.t, err)
	}
}

func TestAddressStaysOnItsHostAfterARestartWhoseLogOmitsItsContainer(t *testing.T) {
	for name, removeFromLog := range map[string]func(local *host, address string){
		"compaction": func(local *host, _ string) { local.compactLog() },
		"later holder": func(local *host, address string) {
			local.runRinglet("allocate", "later", "--address", address)
			local.runRinglet("release", "later")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runIsolated(t, nil, func() {
				local, peer := startHostPair(t)
				namespace, _ := publishThroughChain(t, local, "ptp", "8080")
				address := local.listAllocations()["cni/pods/8080/eth0"]
				runCommand(t, "mv", pluginDirectory+"/portmap", pluginDirectory+"/real-portmap")
				require.NoError(t, os.Symlink("/bin/false", pluginDirectory+"/portmap"))
				namespace.Run("ip", "link", "delete", "eth0")
				local.runRinglet("release", "cni/pods/8080/eth0")
				local.waitForNotice("1 free addresses cannot move")
				removeFromLog(local, address)
				local.stopWithSignal(syscall.SIGTERM)
				local.restartDaemon()
				waitUntil(t, "the address has passed the gate", func() bool { return local.getOverview().Kernel.GatedCount == 0 })
				next := pluginCall{command: "ADD", containerID: "next", arguments: "IP=" + address}
				for range 3 {
					require.NotZero(t, peer.callPlugin(next).Code)
				}
				runCommand(t, "mv", pluginDirectory+"/real-portmap", pluginDirectory+"/portmap")
				waitUntil(t, "the address moves", func() bool { return peer.callPlugin(next).Code == 0 })
				require.NotContains(t, listNATRules(t), "--to-destination")
			})
		})
	}
}

// portmap's DEL skips a family whose iptables fails, and still succeeds.
func TestRemovalIsRepeatedIfPortmapSucceedsWithoutEffect(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		namespace, _ := publishThroughChain(t, host, "ptp", "8080")
		runCommand(t, "mv", pluginDirectory+"/portmap", pluginDirectory+"/real-portmap")
		writeFile(t, pluginDirectory+"/portmap", "#!/bin/sh\nmkdir /run/skipped || exec "+pluginDirectory+"/real-portmap\n")
		require.NoError(t, os.Chmod(pluginDirectory+"/portmap", 0o755))
		namespace.Run("ip", "link", "delete", "eth0")
		require.Zero(t, host.callPlugin(pluginCall{command: "GC", version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}))
		waitUntil(t, "the removal has ended", func() bool { return len(portrecord.ListPendingDeletes(host.runtimeDirectory)) == 0 })
		require.NotContains(t, listNATRules(t), "--to-destination")
	})
}

func TestAddressGetsNoHolderAfterADeleteWhosePortmapHadNoEffect(t *testing.T) {
	runIsolated(t, nil, func() {
		local, peer := startHostPair(t)
		_, public := newVethContainer(t, "public")
		public.fields = portMappings
		local.attachContainer(public)
		_, private := newVethContainer(t, "private")
		private.arguments = "IP=" + local.listAllocations()["cni/pods/public/eth0"]
		runCommand(t, "mv", pluginDirectory+"/portmap", pluginDirectory+"/real-portmap")
		require.NoError(t, os.Symlink("/bin/true", pluginDirectory+"/portmap"))
		local.deleteContainer(public)
		requireNoAttachment(t, local)
		require.NotZero(t, local.runPluginCommand("ADD", private).Code)
		require.NotZero(t, peer.runPluginCommand("ADD", private).Code)
		local.waitForNotice("1 free addresses cannot move")

		runCommand(t, "mv", pluginDirectory+"/real-portmap", pluginDirectory+"/portmap")
		waitUntil(t, "the daemon has removed the mapping", func() bool { return !strings.Contains(listNATRules(t), "--to-destination") })
		waitUntil(t, "the next holder starts", func() bool { return local.runPluginCommand("ADD", private).Code == 0 })
	})
}

func TestListingFailsWithoutIP6TablesOnlyForAnIPv6Attachment(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		writeFile(t, "/run/failing/ip6tables-save", "#!/bin/sh\nexit 1\n")
		require.NoError(t, os.Chmod("/run/failing/ip6tables-save", 0o755))
		for addresses, isComplete := range map[string]bool{"10.32.0.9": true, "10.32.0.9 fd00::9": false} {
			command := host.newPluginCommand(pluginCall{command: portrecord.ListingCommand})
			command.Env = append(command.Env, "PATH=/run/failing:"+os.Getenv("PATH"), portrecord.AddressesVariable+"="+addresses)
			require.Equal(t, isComplete, command.Run() == nil, addresses)
		}
	})
}

func TestDeleteOfAPublishedPortDumpsNoTable(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		_, call := newVethContainer(t, "public")
		call.fields = portMappings
		host.attachContainer(call)
		writeFile(t, "/run/recording/iptables-save", "#!/bin/sh\ntouch /run/dumped\n")
		require.NoError(t, os.Chmod("/run/recording/iptables-save", 0o755))
		call.command = "DEL"
		command := host.newPluginCommand(call)
		command.Env = append(command.Env, "PATH=/run/recording:"+os.Getenv("PATH"))
		require.NoError(t, command.Run())
		require.NoFileExists(t, "/run/dumped")
		require.Empty(t, portrecord.ListRecords(host.runtimeDirectory))
	})
}

func TestFirewallThatDisappearsAfterPortmapIsNotRecordedAsAbsent(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		runCommand(t, "mv", pluginDirectory+"/portmap", pluginDirectory+"/real-portmap")
		writeFile(t, pluginDirectory+"/portmap", "#!/bin/sh -e\n"+pluginDirectory+"/real-portmap\nmount --bind /dev/null $(readlink -f $(command -v iptables))\n")
		require.NoError(t, os.Chmod(pluginDirectory+"/portmap", 0o755))
		_, call := newVethContainer(t, "public")
		call.fields = portMappings
		host.attachContainer(call)
		invocation, err := portrecord.ListPendingDeletes(host.runtimeDirectory)[0].ReadFile()
		require.NoError(t, err)
		require.NotContains(t, invocation.GetVariable(portrecord.AbsentProgramsVariable), "iptables")
	})
}

func TestStatusDoesNotBlamePortmapForARunningContainerAfterARestart(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		publishThroughChain(t, host, "ptp", "9090")
		gone, _ := publishThroughChain(t, host, "ptp", "8080")
		gone.Run("ip", "link", "delete", "eth0")
		collectWithHungPortmap(t, host)
		host.restartDaemon()
		host.waitForNotice("1 free addresses cannot move")
	})
}

func TestRemovalKeepsItsRecordWhileNFTCannotRun(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		host := startSingleHost(t, fleetBlock)
		namespace, _ := publishThroughChain(t, host, "ptp", "8080")
		pending := portrecord.ListPendingDeletes(host.runtimeDirectory)[0]
		invocation, err := pending.ReadFile()
		require.NoError(t, err)
		runCommand(t, "sh", "-ec", "mount --bind /bin/false $(command -v nft)")
		namespace.Run("ip", "link", "delete", "eth0")
		host.runRinglet("release", invocation.ID)
		command := newCommand(invocation.Executable)
		command.Env = append(invocation.Environment, "CNI_COMMAND="+portrecord.ChainedRemovalCommand)
		require.Error(t, command.Run())
		require.FileExists(t, string(pending))
	})
}

func TestPortMappingIsListedInATableWithANativeRule(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		host := startSingleHost(t, fleetBlock)
		publishThroughChain(t, host, "ptp", "8080")
		runCommand(t, "nft", "add table ip nat { chain OUTPUT { tcp dport 2222 redirect to :22; }; }")
		output, err := host.newPluginCommand(pluginCall{command: portrecord.ListingCommand}).Output()
		require.NoError(t, err)
		require.Equal(t, host.listAllocations()["cni/pods/8080/eth0"]+"\n", string(output))
	})
}
