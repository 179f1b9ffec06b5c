package containers

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

const (
	vethPlugin  = "ringlet-veth"
	vethNetwork = `"type": "ringlet-veth", "capabilities": {"ips": true, "portMappings": true}`
	// uplinkAddress is the host's address after createUplink.
	uplinkAddress = "192.0.2.2"
	portMappings  = `"runtimeConfig": {"portMappings": [{"hostPort": 8080, "containerPort": 80, "protocol": "tcp"}]},`
)

// createUplink gives the test's namespace a default route to a router, which it returns.
func createUplink(t testing.TB) netnstest.Namespace {
	router := netnstest.Create(t, "/run", "router")
	router.Run("sh", "-ec", "ip link add lan up type veth peer name uplink netns 1; ip address add "+routerAddress+"/24 dev lan")
	runCommand(t, "sh", "-ec", "ip link set uplink up mtu 1400; ip address add "+uplinkAddress+"/24 dev uplink; ip route add default via "+routerAddress)
	return router
}

// newVethContainer returns an empty namespace and the call that attaches it.
func newVethContainer(t *testing.T, name string) (netnstest.Namespace, pluginCall) {
	namespace := netnstest.Create(t, "/run", name)
	namespace.Run("ip", "link", "set", "lo", "up")
	return namespace, pluginCall{mainPlugin: vethPlugin, containerID: name, namespacePath: namespace.Path}
}

// attachContainer runs ADD, and returns call with the result as its prevResult, and the addresses.
func (h *host) attachContainer(call pluginCall) (_ pluginCall, addresses []string) {
	h.t.Helper()
	call.command = "ADD"
	output, err := h.newPluginCommand(call).Output()
	require.NoError(h.t, err, "%s", output)
	var result pluginResult
	require.NoError(h.t, json.Unmarshal(output, &result))
	for _, entry := range result.IPs {
		address, _, _ := strings.Cut(entry.Address, "/")
		addresses = append(addresses, address)
	}
	call.fields += `"prevResult": ` + string(output) + ","
	return call, addresses
}

func (h *host) runPluginCommand(command string, call pluginCall) pluginResult {
	h.t.Helper()
	call.command = command
	return h.callPlugin(call)
}

func formatPing(arguments ...string) []string {
	return append([]string{"busybox", "ping", "-c", "1", "-W", "10"}, arguments...)
}

// serveSourceAddress answers each connection to port 80 of namespace with the client's address.
func serveSourceAddress(t *testing.T, namespace netnstest.Namespace) {
	writeFile(t, "/run/www/cgi-bin/source", "#!/bin/sh\necho\necho $REMOTE_ADDR\n")
	require.NoError(t, os.Chmod("/run/www/cgi-bin/source", 0o755))
	startProcess(t, namespace.Command("busybox", "httpd", "-f", "-h", "/run/www").Args...)
	waitUntil(t, "the server listens", func() bool { return strings.Contains(namespace.Run("ss", "-ltn"), ":80") })
}

func formatSourceRequest(endpoint string) []string {
	return []string{"timeout", "10", "busybox", "wget", "-q", "-O", "-", "http://" + endpoint + "/cgi-bin/source"}
}

// getSourceAddress returns the address of client as the server at endpoint sees it.
func getSourceAddress(client netnstest.Namespace, endpoint string) string {
	return strings.TrimPrefix(strings.Trim(client.Run(formatSourceRequest(endpoint)...), "[]\n"), "::ffff:")
}

func requireNoAttachment(t testing.TB, local *host) {
	t.Helper()
	require.NotRegexp(t, `(?m)^veth`, runCommand(t, "ip", "-brief", "link"))
	require.Empty(t, local.listAllocations())
}

func TestVethConnectsContainersInEachVersion(t *testing.T) {
	runIsolated(t, nil, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		client, dynamic := newVethContainer(t, "client")
		_, static := newVethContainer(t, "server")
		static.arguments = "IP=10.40.0.9"
		for _, version := range host.runPluginCommand("VERSION", dynamic).SupportedVersions {
			dynamic.version, static.version = version, version
			attached, _ := host.attachContainer(dynamic)
			host.attachContainer(static)
			require.Contains(t, attached.fields, `/32"`)
			require.Contains(t, client.Run("ip", "link", "show", "eth0"), "mtu 1400")
			client.Run(formatPing("10.40.0.9")...)
			runCommand(t, formatPing("10.40.0.9")...)
			for command, minVersion := range map[string]string{"CHECK": "0.4.0", "STATUS": "1.1.0"} {
				if version >= minVersion {
					require.Zero(t, host.runPluginCommand(command, attached), command)
				}
			}
			require.Equal(t, "1\n1", runCommand(t, "sh", "-c", "cat /proc/sys/net/ipv6/conf/veth*/disable_ipv6"), "the host ignores router advertisements")
			for _, call := range []pluginCall{dynamic, static, static} {
				host.deleteContainer(call)
			}
			requireNoAttachment(t, host)
		}
	})
}

// The host's end drops packets until the kernel activates it, in the background or at a query.
// Only a busy kernel shows the delay, so this checks for the query.
func TestVethActivatesTheHostEndBeforeAddReturns(t *testing.T) {
	runIsolated(t, []string{"strace"}, func() {
		_, call := newVethContainer(t, "web")
		call.command = "ADD"
		plugin := startSingleHost(t, fleetBlock).newPluginCommand(call)
		traced := newCommand("strace", "--follow-forks", "--output", "/run/trace", "--trace=sendto", plugin.Path)
		traced.Env, traced.Stdin = plugin.Env, plugin.Stdin
		require.NoError(t, traced.Run())
		require.Regexp(t, "(?s)RTM_NEWROUTE.*RTM_GETLINK", runCommand(t, "cat", "/run/trace"))
	})
}

func TestVethSelectsFamilies(t *testing.T) {
	runIsolated(t, nil, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		client, call := newVethContainer(t, "client")
		call.fields = `"ipFamilies": ["IPv6"],`
		require.Contains(t, host.runPluginCommand("ADD", call).Msg, "enable-ipv6")
		requireNoAttachment(t, host)

		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		serverNamespace, server := newVethContainer(t, "server")
		server.arguments, call.arguments = "IP=10.32.0.8", "IP=10.32.0.9"
		host.attachContainer(server)
		require.Regexp(t, "local fd00:32::8 .*expires", serverNamespace.Run("ip", "-6", "route", "show", "table", "local"), "a busy kernel adds its own local route late")
		require.Equal(t, "2", runCommand(t, "cat", "/proc/sys/net/ipv6/conf/uplink/accept_ra"), "the uplink keeps its advertised routes")
		for fields, expected := range map[string]string{
			``: "[10.32.0.9 fd00:32::9]", `"ipFamilies": ["ipv6", " IPv4"],`: "[fd00:32::9 10.32.0.9]",
			`"ipFamilies": ["IPv4"],`: "[10.32.0.9]", `"ipFamilies": ["IPv6"],`: "[fd00:32::9]", `"mtu": 1200,`: "[10.32.0.9]",
		} {
			call.fields = fields
			attached, addresses := host.attachContainer(call)
			require.Equal(t, expected, fmt.Sprint(addresses))
			configured := client.Run("ip", "address", "show", "eth0")
			require.NotContains(t, configured, "tentative")
			require.Len(t, parseInterfaceAddresses(configured), len(addresses))
			for _, address := range addresses {
				client.Run(formatPing(strings.TrimSuffix(address, "9") + "8")...)
				runCommand(t, formatPing(address)...)
			}
			require.Zero(t, host.runPluginCommand("CHECK", attached))
			host.deleteContainer(call)
		}
	})
}

func TestHostWithoutIPv6StartsContainers(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		disableIPv6 := []string{"busybox", "sysctl", "-w", "net.ipv6.conf.all.disable_ipv6=1"}
		namespace, call := newVethContainer(t, "disabled")
		namespace.Run(disableIPv6...)
		host.addContainer(call)
		host.deleteContainer(call)

		runCommand(t, disableIPv6...)
		_, call = newVethContainer(t, "web")
		for _, call.mainPlugin = range []string{"ptp", vethPlugin} {
			host.addContainer(call)
			host.deleteContainer(call)
		}
		call.fields = `"ipFamilies": ["IPv4", "IPv6"],`
		require.Contains(t, host.runPluginCommand("ADD", call).Msg, "has it disabled")
		requireNoAttachment(t, host)
	})
}

func TestVethLeavesNothingAfterAFailedAdd(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, smallBlock)
		namespace, valid := newVethContainer(t, "web")
		for fields, expected := range map[string]string{
			`"mtu": 9,`: "mtu is 9", `"mtu": "1500",`: "expected number", `"ipFamily": "IPv4",`: "unsupported field", `"ipFamilies": ["IPv4", "IPv4"],`: "one of each",
			`"ipMasq": true,`: "--masquerade", `"ipam": {"type": "host-local"},`: `remove "ipam"`, `"routes": [{"dst": "0.0.0.0/0", "gw": "10.32.0.1"}],`: "only neighbor",
			`"args": {"cni": {"ips": ["10.99.0.1"]}},`:                                    "outside",
			`"routes": [{"dst": "10.1.0.0/16"}, {"dst": "10.1.0.0/16"}],`:                 "add the route to 10.1.0.0/16",
			formatPortMappings(`"containerPort": 80`):                                     "portMappings[0]: hostPort is absent",
			formatPortMappings(`"hostPort": 65536, "containerPort": 80`):                  "hostPort is 65536",
			formatPortMappings(`"hostPort": 80, "containerPort": 1.5`):                    "containerPort is 1.5",
			formatPortMappings(`"hostPort": 80, "containerPort": 80, "protocol": "icmp"`): "expected tcp, udp or sctp",
			formatPortMappings(`"hostPort": 80, "containerPort": 80, "hostIP": "web"`):    "expected an IP address",
		} {
			call := valid
			call.fields = fields
			require.Contains(t, host.runPluginCommand("ADD", call).Msg, expected)
			requireNoAttachment(t, host)
			require.NotContains(t, namespace.Run("ip", "rule"), "10.32.")
			host.deleteContainer(call)
		}
		for _, path := range []string{"/run/absent", os.DevNull, "/proc/1/ns/net"} {
			call := valid
			call.namespacePath = path
			require.Equal(t, 4, host.runPluginCommand("ADD", call).Code)
			host.deleteContainer(call)
		}

		t.Log("the host's end cannot be configured")
		runCommand(t, "mount", "--bind", "--read-only", "/proc/sys", "/proc/sys")
		require.Contains(t, host.runPluginCommand("ADD", valid).Msg, "read-only")
		requireNoAttachment(t, host)
		runCommand(t, "umount", "/proc/sys")

		t.Log("another network has the interface name")
		namespace.AddInterface("192.168.0.2")
		require.Contains(t, host.runPluginCommand("ADD", valid).Msg, "exists")
		requireNoAttachment(t, host)
		host.deleteContainer(valid)
		namespace.DeleteInterface()

		host.fillBlock(smallBlockCapacity)
		require.Contains(t, host.runPluginCommand("ADD", valid).Msg, "no_space")
		require.NotContains(t, namespace.Run("ip", "link"), "eth0")
	})
}

// A proxy passes the request on, and withholds the daemon's reply until the plugin has given up.
func TestAddressGrantedAfterTheDeadlineIsReleased(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		_, call := newVethContainer(t, "web")
		socketPath := filepath.Join(host.runtimeDirectory, "ringlet.sock")
		proxied := *host
		proxied.runtimeDirectory = "/run/proxy"
		runCommand(t, "mkdir", "-p", proxied.runtimeDirectory, host.runtimeDirectory+"/releases")
		runCommand(t, "ln", "-s", host.runtimeDirectory+"/releases", proxied.runtimeDirectory)
		listener, err := net.Listen("unix", proxied.runtimeDirectory+"/ringlet.sock")
		require.NoError(t, err)
		for _, call.mainPlugin = range []string{"", vethPlugin} {
			call.command = "ADD"
			plugin := proxied.newPluginCommand(call)
			require.NoError(t, plugin.Start())
			connection, err := listener.Accept()
			require.NoError(t, err)
			request, err := http.ReadRequest(bufio.NewReader(connection))
			require.NoError(t, err)
			request.URL.Scheme, request.URL.Host, request.RequestURI = "http", "localhost", ""
			response, err := newSocketClient(socketPath, nil).Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode)
			// A reply that never ends must not extend the deadline.
			waitUntil(t, "the plugin has disconnected", func() bool {
				_, err := io.WriteString(connection, " ")
				return err != nil
			})
			require.Error(t, plugin.Wait())
			host.waitForAllocationCount(0)
			requireNoAttachment(t, host)
		}
	})
}

// The daemon has written the allocation, answers storage_failed, and is killed before it can write the rollback.
func TestAddressOfAFailedWriteIsReleased(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("allocate", "cni/pods/web/eth0")
		host.stopWithSignal(os.Kill)
		socketPath := filepath.Join(host.runtimeDirectory, "ringlet.sock")
		require.NoError(t, os.Remove(socketPath))
		listener, err := net.Listen("unix", socketPath)
		require.NoError(t, err)
		go func() {
			_ = http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				http.Error(writer, `{"code": "storage_failed"}`, http.StatusServiceUnavailable)
			}))
		}()
		_, call := newVethContainer(t, "web")
		require.Contains(t, host.runPluginCommand("ADD", call).Msg, "storage_failed")
		require.NoError(t, listener.Close())
		host.restartDaemon()
		requireNoAttachment(t, host)
	})
}

func TestVethRepeatedAddKeepsTheAttachment(t *testing.T) {
	runIsolated(t, nil, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		first, call := newVethContainer(t, "web")
		address := host.addContainer(call)
		require.Equal(t, address, host.addContainer(call))

		t.Log("a repetition times out")
		host.pauseDaemon()
		require.Equal(t, 11, host.runPluginCommand("ADD", call).Code)
		host.restartDaemon()
		require.Len(t, host.listAllocations(), 1)

		t.Log("a repetition and its DEL name another namespace")
		startProcessIn(t, first)
		second, moved := newVethContainer(t, "second")
		moved.containerID = call.containerID
		require.Equal(t, 100, host.runPluginCommand("ADD", moved).Code)
		host.deleteContainer(moved)
		require.Len(t, host.listAllocations(), 1)
		first.Run(formatPing(uplinkAddress)...)

		first.Run("ip", "address", "flush", "eth0")
		require.Equal(t, 100, host.runPluginCommand("ADD", moved).Code, "an interface without an address may hide it")
		first.Run("ip", "address", "add", "198.51.100.9", "dev", "eth0")
		require.Equal(t, address, host.addContainer(moved))
		host.deleteContainer(call)
		second.Run(formatPing(uplinkAddress)...)

		t.Log("DEL has neither the namespace nor the daemon")
		host.stopWithSignal(os.Kill)
		moved.namespacePath = ""
		host.deleteContainer(moved)
		host.restartDaemon()
		requireNoAttachment(t, host)
	})
}

func TestVethCheckFindsEachDamage(t *testing.T) {
	runIsolated(t, nil, func() {
		// With the default scan, the daemon would repair a new MAC address.
		host := startSingleHost(t, fleetBlock, "--scan", "peers")
		namespace, call := newVethContainer(t, "web")
		call.arguments = "IP=10.32.0.9"
		for damage, expected := range map[string]string{
			"ip link delete eth0": "no such device", "ip link set eth0 down": "down", "ip address flush eth0": "lacks the address",
			"ip route delete default": "lacks the routes", "ip link set eth0 address 02:00:00:00:00:09": "neighbor entry",
			"nsenter --net=/proc/1/ns/net ip route delete 10.32.0.9": "does not route",
		} {
			attached, _ := host.attachContainer(call)
			namespace.Run("sh", "-c", damage)
			result := host.runPluginCommand("CHECK", attached)
			require.Equal(t, 101, result.Code, damage)
			require.Contains(t, result.Msg, expected)
		}
	})
}

func TestVethGCDeletesStaleInterfaces(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		live, liveCall := newVethContainer(t, "live")
		stale, staleCall := newVethContainer(t, "stale")
		address := host.addContainer(liveCall)
		host.addContainer(staleCall)
		require.Zero(t, host.callPlugin(pluginCall{command: "GC", mainPlugin: vethPlugin, version: "1.1.0", fields: `"cni.dev/valid-attachments": [{"containerID": "live", "ifname": "eth0"}],`}))
		require.Equal(t, map[string]string{"cni/pods/live/eth0": address}, host.listAllocations())
		require.Contains(t, live.Run("ip", "address"), address)
		require.NotContains(t, stale.Run("ip", "link"), "eth0")
	})
}

func TestVethAsSecondInterface(t *testing.T) {
	runIsolated(t, nil, func() {
		createUplink(t)
		runCommand(t, "busybox", "sysctl", "-w", "net.ipv4.conf.all.rp_filter=1")
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		client, clientCall := newVethContainer(t, "client")
		server, primary := newVethContainer(t, "server")
		server.Run("busybox", "sysctl", "-w", "net.ipv4.conf.all.rp_filter=1")
		rules := server.Run("sh", "-c", "ip rule; ip -6 rule")
		_, clientAddresses := host.attachContainer(clientCall)
		primary, primaryAddresses := host.attachContainer(primary)
		secondary := primary
		secondary.network, secondary.interfaceName = "storage", "net1"
		secondary, addresses := host.attachContainer(secondary)
		require.Len(t, addresses, 4, "the result extends prevResult")
		for _, address := range addresses {
			client.Run(formatPing(address)...)
		}
		require.Zero(t, host.runPluginCommand("CHECK", secondary))
		require.Contains(t, server.Run("ip", "route", "get", routerAddress), "dev eth0")

		host.deleteContainer(secondary)
		require.Equal(t, rules, server.Run("sh", "-c", "ip rule; ip -6 rule"))
		require.Zero(t, host.runPluginCommand("CHECK", primary))
		client.Run(formatPing(primaryAddresses[0])...)

		t.Log("the second interface outlives the first")
		host.attachContainer(secondary)
		host.deleteContainer(primary)
		for _, address := range append(clientAddresses, uplinkAddress) {
			server.Run(formatPing(address)...)
		}
	})
}

func TestVethWithPortmapAndBandwidth(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		router := createUplink(t)
		host := startSingleHost(t, fleetBlock)
		server, call := newVethContainer(t, "server")
		serveSourceAddress(t, server)
		requirePublishedPort := func() {
			require.Equal(t, routerAddress, getSourceAddress(router, uplinkAddress+":8080"))
			getSourceAddress(server, uplinkAddress+":8080")
			runCommand(t, formatSourceRequest("127.0.0.1:8080")...)
		}

		t.Log("as entries of a chain")
		attached, _ := host.attachContainer(call)
		portmap, bandwidth := attached, attached
		portmap.mainPlugin, portmap.fields = "portmap", attached.fields+portMappings
		bandwidth.mainPlugin, bandwidth.fields = "bandwidth", attached.fields+`"ingressRate": 8000000, "ingressBurst": 800000, "egressRate": 8000000, "egressBurst": 800000,`
		host.attachContainer(portmap)
		host.attachContainer(bandwidth)
		require.Regexp(t, `tbf .* dev veth.* rate 8Mbit`, runCommand(t, "tc", "qdisc"))
		requirePublishedPort()
		for _, entry := range []pluginCall{bandwidth, portmap, attached} {
			host.deleteContainer(entry)
		}

		t.Log("with the capability portMappings")
		call.fields, call.version = portMappings, "1.1.0"
		host.attachContainer(call)
		requirePublishedPort()
		host.deleteContainer(call)
		require.NotContains(t, listNATRules(t)+listOwnMappings(t), "8080")
		requireNoAttachment(t, host)
	})
}

func TestVethTakesOverContainersOfPTP(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		old, oldCall := newVethContainer(t, "old")
		vanished, vanishedCall := newVethContainer(t, "vanished")
		for _, call := range []pluginCall{oldCall, vanishedCall} {
			call.mainPlugin, call.fields = "ptp", `"ipMasq": true,`
			attached, _ := host.attachContainer(call)
			attached.mainPlugin = vethPlugin
			require.Zero(t, host.runPluginCommand("CHECK", attached))
			// The rule of a release of ptp that uses nftables.
			runCommand(t, "nft", `add table inet cni_plugins_masquerade { chain masq_checks { masquerade comment "0123456789abcdef-0123456789abcdef, net: pods, if: eth0, id: `+call.containerID+`"; }; }`)
		}
		_, current := newVethContainer(t, "current")
		_, addresses := host.attachContainer(current)
		vanished.Unmount()
		host.deleteContainer(vanishedCall)
		listRules := func() string {
			return runCommand(t, "sh", "-c", "iptables-save; ip6tables-save; nft list table inet cni_plugins_masquerade")
		}
		require.NotContains(t, listRules(), "vanished")
		require.Contains(t, listRules(), `id: \"old\"`)
		require.Contains(t, listRules(), "id: old")
		for _, address := range addresses {
			old.Run(formatPing(address)...)
		}
		host.deleteContainer(oldCall)
		host.deleteContainer(current)
		require.NotRegexp(t, "CNI-|id: ", listRules())
		requireNoAttachment(t, host)
	})
}

func TestVethUnderContainerdAndPodman(t *testing.T) {
	runIsolated(t, append(podmanPrograms, containerdPrograms...), func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		require.NoError(t, os.Symlink(host.runtimeDirectory, "/run/ringlet"))
		runCommand(t, "install", "-D", "-t", "/etc/cni/net.d", "../../packaging/10-pods.conflist")
		configurePodman(t)
		require.NoError(t, os.RemoveAll(rootFilesystem)) // startCRI creates it again.
		startCRI(t)
		// Podman runs first, because it mounts over /run/netns.
		require.Contains(t, runCommand(t, "podman", "run", "--rm", "--network", "pods", "--ip", "10.40.0.9", "--rootfs", rootFilesystem, "ip", "address"), "10.40.0.9/32")
		id := runSandbox(t, "web")
		runCommand(t, "podman", "run", "--rm", "--network", "pods", "--rootfs", rootFilesystem, "ping", "-c", "1", host.listAllocations()["cni/pods/"+id+"/eth0"])
		removeSandbox(t, id)
		requireNoAttachment(t, host)
	})
}
