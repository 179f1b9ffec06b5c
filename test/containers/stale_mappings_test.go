package containers

import (
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/platform/veth"
)

const (
	legacyRestorePath   = "/usr/local/sbin/iptables-legacy-restore"
	staleMappingsNotice = " released addresses stay unused until the published ports"
)

var emptyCollection = pluginCall{command: "GC", version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}

// selectLegacyIPTables makes portmap and the test use the legacy iptables.
func selectLegacyIPTables(t *testing.T) {
	runCommand(t, "sh", "-ec", `mount -t tmpfs tmpfs /usr/local/sbin
		for name in iptables iptables-save ip6tables ip6tables-save; do ln -s "$(command -v iptables-legacy)" /usr/local/sbin/$name; done`)
}

func holdXtablesLock(t *testing.T) process {
	holder := startProcess(t, "flock", "--no-fork", "/run/xtables.lock", "sleep", "1000")
	waitUntil(t, "the lock is held", func() bool { return newCommand("flock", "--nonblock", "/run/xtables.lock", "true").Run() != nil })
	return holder
}

// replaceLegacyRestore lasts until legacyRestorePath is removed.
func replaceLegacyRestore(t *testing.T, script string) {
	require.NoError(t, os.WriteFile(legacyRestorePath, []byte("#!/bin/sh\n"+script+"\n"), 0o755))
}

// publishWithNFTablesBackend adds the rules of that backend of portmap 1.6, which Debian's release lacks.
func publishWithNFTablesBackend(t *testing.T, containerID, hostPort string, addresses []string) {
	for index, destination := range []string{addresses[0], "[" + addresses[1] + "]"} {
		runCommand(t, "nft", fmt.Sprintf(`add table %[1]s cni_hostport {
			chain hostports { tcp dport %[2]s dnat to %[3]s:80 comment %[5]q; }
			chain masquerading { %[1]s saddr %[4]s %[1]s daddr %[4]s masquerade comment %[5]q; }
		}`, []string{"ip", "ip6"}[index], hostPort, destination, addresses[index], containerID))
	}
}

// The next holder is no container of a plugin, and no command names the container that has gone.
func TestNoMappingLeadsToTheNextHolderOfAnAddress(t *testing.T) {
	for _, backend := range []string{"ringlet", "iptables", "legacy", "nftables"} {
		t.Run(backend, func(t *testing.T) {
			runIsolated(t, []string{"nft", "iptables-legacy"}, func() {
				if backend == "legacy" {
					selectLegacyIPTables(t)
				}
				host := startSingleHost(t, fleetBlock)
				host.runRinglet("block", "enable-ipv6", ipv6Prefix)
				publishPort := func(hostPort string) (deleteAddresses func()) {
					namespace, call := newVethContainer(t, hostPort)
					mappings := strings.Replace(portMappings, "8080", hostPort, 1)
					if backend == "ringlet" {
						call.fields = mappings
					}
					chained, addresses := host.attachContainer(call)
					if backend == "nftables" {
						publishWithNFTablesBackend(t, hostPort, hostPort, addresses)
					} else if backend != "ringlet" {
						chained.mainPlugin, chained.fields = "portmap", chained.fields+mappings
						host.attachContainer(chained)
					}
					// The interface stays, so that only the release can end the mappings.
					return func() {
						namespace.Run("sh", "-ec", "ip address flush eth0; ip address add 198.51.100.9 dev eth0")
					}
				}
				listRules := func() string {
					return runCommand(t, "sh", "-c", `{ iptables -t nat -S; ip6tables -t nat -S; nft --stateless list ruleset; } 2>&1`)
				}
				publishPort("9090")
				expected := listRules()
				publishPort("8080")()
				require.Contains(t, listRules(), "8080")
				require.NoError(t, os.RemoveAll(host.runtimeDirectory+"/port-mappings"))
				address := host.listAllocations()["cni/pods/8080/eth0"]
				host.runRinglet("release", "cni/pods/8080/eth0")
				host.runRinglet("release", "cni/pods/9090/eth0")
				waitForSuccess(t, host.formatCommand("allocate", "next", "--address", address)...)
				require.Equal(t, expected, listRules())
			})
		})
	}
}

func TestAddressStaysOnItsHostWhileIPTablesFails(t *testing.T) {
	for name, script := range map[string]string{"failure": "exit 1", "no_effect": "exit 0", "hang": "sleep 5; exit 1"} {
		t.Run(name, func(t *testing.T) {
			runIsolated(t, []string{"iptables-legacy"}, func() {
				selectLegacyIPTables(t)
				local, peer := startHostPair(t)
				published, _ := publishThroughChain(t, local, "ptp", "8080")
				unpublished, call := newVethContainer(t, "plain")
				movable := pluginCall{command: "ADD", containerID: "movable", arguments: "IP=" + local.addContainer(call)}
				mapped := pluginCall{command: "ADD", containerID: "mapped", arguments: "IP=" + local.listAllocations()["cni/pods/8080/eth0"]}
				replaceLegacyRestore(t, script)
				published.Run("ip", "link", "delete", "eth0")
				unpublished.Run("ip", "link", "delete", "eth0")
				require.Zero(t, local.callPlugin(emptyCollection))
				waitUntil(t, "the address without a mapping moves", func() bool { return peer.callPlugin(movable).Code == 0 })
				require.NotZero(t, local.callPlugin(mapped).Code)
				require.NotZero(t, peer.callPlugin(mapped).Code)
				local.waitForNotice("1" + staleMappingsNotice)
				for _, requester := range []*host{local, peer} {
					// A request whose scan waits for a kernel lock is refused with that cause instead.
					waitUntil(t, "the refusal names the published ports", func() bool {
						result := requester.callPlugin(mapped)
						require.NotZero(t, result.Code)
						return strings.Contains(result.Msg, "published ports")
					})
				}
				require.Contains(t, local.failRinglet("leave"), "published ports")

				require.NoError(t, os.Remove(legacyRestorePath))
				waitUntil(t, "the other address moves", func() bool { return peer.callPlugin(mapped).Code == 0 })
				require.NotContains(t, listNATRules(t), "CNI-DN-")
				waitUntil(t, "the notice has ended", func() bool {
					return !strings.Contains(strings.Join(local.getOverview().Notices, "\n"), staleMappingsNotice)
				})
			})
		})
	}
}

func TestDonorGivesOtherAddressesThanThoseWithAMapping(t *testing.T) {
	runIsolated(t, []string{"iptables-legacy", "flock"}, func() {
		const publishedCount = 4
		selectLegacyIPTables(t)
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
		expected := local.listAllocations()["filler0"]
		holder := holdXtablesLock(t)
		require.Zero(t, local.callPlugin(emptyCollection))
		local.waitForNotice(fmt.Sprint(publishedCount, staleMappingsNotice))
		peer := startHost(t, nil, append(flags, "--name", "a-002", "--listen", "127.0.0.1:6791", "--join", "127.0.0.1:6790")...)
		peer.waitUntilServing()
		local.runRinglet("release", "filler0")
		waitForSuccess(t, peer.formatCommand("allocate", "next")...)
		require.Equal(t, expected, peer.listAllocations()["next"])
		local.failRinglet("allocate", "last")

		holder.stopWithSignal(os.Kill)
		waitForSuccess(t, local.formatCommand("allocate", "last")...)
		require.NotContains(t, listNATRules(t), local.listAllocations()["last"]+":80")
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

func TestAddressStaysOnItsHostAfterARestart(t *testing.T) {
	for _, isInLog := range []bool{true, false} {
		t.Run(fmt.Sprint("in_log=", isInLog), func(t *testing.T) {
			runIsolated(t, []string{"iptables-legacy"}, func() {
				selectLegacyIPTables(t)
				local, peer := startHostPair(t)
				namespace, _ := publishThroughChain(t, local, "ptp", "8080")
				address := local.listAllocations()["cni/pods/8080/eth0"]
				savedRules := runCommand(t, "iptables-save") + "\n"
				replaceLegacyRestore(t, "exit 1")
				if isInLog {
					namespace.Run("ip", "link", "delete", "eth0")
					local.runRinglet("release", "cni/pods/8080/eth0")
					local.compactLog()
				}
				local.stopWithSignal(syscall.SIGTERM)
				if !isInLog {
					// An earlier release could leave a mapping to a free address, which the log no longer names.
					freeAddress := netip.MustParseAddr(address).Next().String()
					writeFile(t, "/run/saved-rules", strings.ReplaceAll(savedRules, address, freeAddress))
					runCommand(t, "/usr/sbin/iptables-legacy-restore", "/run/saved-rules")
					address = freeAddress
				}
				local.restartDaemon()
				next := pluginCall{command: "ADD", containerID: "next", arguments: "IP=" + address}
				for range 3 {
					require.NotZero(t, peer.callPlugin(next).Code)
					require.NotZero(t, local.callPlugin(next).Code)
				}
				require.NoError(t, os.Remove(legacyRestorePath))
				waitUntil(t, "the address moves", func() bool { return peer.callPlugin(next).Code == 0 })
				require.NotContains(t, listNATRules(t), "--to-destination")
			})
		})
	}
}

// The running container keeps its mapping, and the notice does not count its address.
func TestFailedListingProgramHoldsOnlyTheAddressOfAGoneContainerAcrossARestart(t *testing.T) {
	runIsolated(t, []string{"iptables-legacy"}, func() {
		const legacySavePath = "/usr/local/sbin/iptables-legacy-save"
		selectLegacyIPTables(t)
		local, peer := startHostPair(t)
		publishThroughChain(t, local, "ptp", "9090")
		gone, _ := publishThroughChain(t, local, "ptp", "8080")
		next := pluginCall{command: "ADD", containerID: "next", arguments: "IP=" + local.listAllocations()["cni/pods/8080/eth0"]}
		require.NoError(t, os.Symlink("/bin/false", legacySavePath))
		gone.Run("ip", "link", "delete", "eth0")
		require.Zero(t, local.callPlugin(emptyCollection))
		local.restartDaemon()
		local.waitForNotice("1" + staleMappingsNotice)
		require.Contains(t, local.callPlugin(next).Msg, "published ports")
		require.Contains(t, peer.callPlugin(next).Msg, "published ports")

		require.NoError(t, os.Remove(legacySavePath))
		waitUntil(t, "the address moves", func() bool { return peer.callPlugin(next).Code == 0 })
		require.NotContains(t, listNATRules(t), "--dport 8080")
		require.Contains(t, listNATRules(t), "--dport 9090 -j DNAT")
	})
}

// In a pod, the daemon does not see the host's iptables.
func TestDaemonInAContainerRemovesStaleMappings(t *testing.T) {
	runIsolated(t, []string{"iptables-legacy"}, func() {
		selectLegacyIPTables(t)
		wrapper := []string{"unshare", "--mount", "sh", "-ec", `mount -t tmpfs tmpfs /run/plugins; mount -t tmpfs tmpfs /usr/sbin; exec "$@"`, "sh"}
		host := startHost(t, wrapper, "--cidr", fleetBlock, "--name", "a-001", "--listen", "127.0.0.1:0")
		host.runRinglet("init")
		host.waitUntilServing()
		namespace, _ := publishThroughChain(t, host, "ptp", "8080")
		namespace.Run("ip", "link", "delete", "eth0")
		require.Zero(t, host.callPlugin(emptyCollection))
		waitUntil(t, "the daemon has removed the mapping", func() bool { return !strings.Contains(listNATRules(t), "CNI-DN-") })
	})
}

// iptables-save omits such a table.
func TestMappingIsRemovedFromATableWithANativeRule(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		host := startSingleHost(t, fleetBlock)
		namespace, _ := publishThroughChain(t, host, "ptp", "8080")
		address := host.listAllocations()["cni/pods/8080/eth0"]
		runCommand(t, "nft", "add table ip nat { chain OUTPUT { tcp dport 2222 dnat to "+address+":22; }; }")
		namespace.Run("ip", "link", "delete", "eth0")
		require.Zero(t, host.callPlugin(emptyCollection))
		waitForSuccess(t, host.formatCommand("allocate", "next", "--address", address)...)
		rules := runCommand(t, "nft", "list table ip nat")
		require.NotContains(t, rules, "CNI-DN-")
		require.Contains(t, rules, "dport 2222", "the operator's own rule stays")
	})
}

// Commit 4c224661 ran portmap for ringlet-veth, and named the attachment in a file of published-ports.
func TestMappingsThatAnEarlierReleaseDelegatedToPortmapEnd(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		_, stopped := publishThroughChain(t, host, vethPlugin, "8080")
		vanished, _ := publishThroughChain(t, host, vethPlugin, "8081")
		publishThroughChain(t, host, vethPlugin, "9090")
		for id, address := range host.listAllocations() {
			writeFile(t, host.runtimeDirectory+"/published-ports/"+veth.FormatHostName(id)+"_"+address, id+"\x00"+vethPlugin)
		}
		stopped.fields = portMappings + fmt.Sprintf(`"prevResult": {"interfaces": [{"name": "eth0", "sandbox": %q}], "ips": [{"address": "%s/32", "interface": 0}]},`,
			stopped.namespacePath, host.listAllocations()["cni/pods/8080/eth0"])
		require.Zero(t, host.runPluginCommand("CHECK", stopped))
		host.stopWithSignal(os.Kill)
		host.deleteContainer(stopped)
		require.NotContains(t, listNATRules(t), "8080")

		host.restartDaemon()
		vanished.Run("ip", "link", "delete", "eth0")
		waitUntil(t, "the daemon has removed the mapping", func() bool { return !strings.Contains(listNATRules(t), "8081") })
		require.Contains(t, listNATRules(t), "--dport 9090 -j DNAT")
	})
}
