package containers

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/platform/sysctl"
	"ringlet/internal/testing/prerequisite"
	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/trace"
)

const (
	firstBlock, addedBlock = "10.32.0.0/27", "10.8.0.0/27"
	firstBlockCapacity     = 29
	ipv6Prefix             = "fd00:32::/64"
)

// podmanContainer has the addresses that its interface shows, IPv4 first.
type podmanContainer struct {
	id        string
	addresses []netip.Addr
}

func parseInterfaceAddresses(output string) (addresses []netip.Addr) {
	for _, match := range regexp.MustCompile(`inet6? (\S+)/\d+ .*scope global`).FindAllStringSubmatch(output, -1) {
		addresses = append(addresses, netip.MustParseAddr(match[1]))
	}
	return addresses
}

func (r *recorder) startContainer(local *routedHost, flags ...string) (started podmanContainer) {
	r.RecordAction(trace.Allocate, local.address, func(record *history.Record) {
		started.id = local.runPodman(slices.Concat([]string{"run", "--detach", "--network", local.address}, flags, []string{"--rootfs", rootFilesystem, "sleep", "600"})...)
		started.addresses = parseInterfaceAddresses(local.runPodman("exec", started.id, "ip", "address", "show", "eth0"))
		record.Container, record.Outcome, record.Address = "cni/"+local.address+"/"+started.id+"/eth0", localapi.OK, started.addresses[0]
	})
	return started
}

func TestUpgradedClusterGrowsDuringASplitAndBecomesDualStack(t *testing.T) {
	releasedPath := prerequisite.BuildReleasedExecutable(t, binaryDirectory)
	runIsolated(t, podmanPrograms, func() {
		configurePodman(t)
		createSwitch(t)
		var hosts []*routedHost
		for index, site := range []string{"a", "b", "a", "a"} {
			hosts = append(hosts, newRoutedHost(t, index+1, "--cidr", firstBlock, "--join", routedSeeds, "--site", site))
			hosts[index].site = site
		}
		// Site a has its own quorum. Only the first two hosts run containers.
		a, b := hosts[0], hosts[1]
		executableIndex := slices.Index(a.arguments, filepath.Join(binaryDirectory, "ringlet"))
		for _, local := range hosts {
			local.arguments[executableIndex] = releasedPath
			local.startDaemon()
		}
		a.writeNetwork(a.address, ptpNetwork)
		b.writeNetwork(b.address, bridgeNetwork)
		runCommand(t, releasedPath, "init", "--config", os.DevNull, "--runtime-dir", a.runtimeDirectory)
		for _, local := range hosts {
			local.waitUntilServing()
		}
		r := newRecorder(t, firstBlock, hosts)
		containers := []podmanContainer{r.startContainer(a), r.startContainer(b)}

		t.Log("upgrade and fill")
		for _, local := range hosts {
			r.RecordAction(trace.Restart, local.address, func(*history.Record) {
				local.arguments[executableIndex] = filepath.Join(binaryDirectory, "ringlet")
				local.arguments = append(local.arguments, "--scan", "peers", "--install-routes", "all")
				local.restartDaemon()
			})
			r.RecordStatus(history.Serving, local.describeHost())
		}
		waitForSuccess(t, a.formatCommand("cluster-version", "raise")...)
		waitUntil(t, "site a decides", func() bool { return strings.Contains(b.runRinglet("block", "list"), "Site a decides") })
		for index := range firstBlockCapacity - len(containers) {
			require.Equal(t, localapi.OK, r.allocateAddress(hosts[index%len(hosts)], fmt.Sprint("filler", index)).Outcome)
		}
		require.Equal(t, localapi.NoSpace, r.allocateAddress(a, "refused").Outcome)

		t.Log("grow during a split")
		b.writeNetwork(b.address, `"type": "bridge"`)
		b.namespace.Run("ip", "address", "add", "10.8.0.1/27", "dev", "cni0")
		r.RecordAction(trace.Partition, "", func(record *history.Record) {
			record.Groups = [][]string{{"a"}, {"b"}}
			runCommand(t, "ip", "link", "set", "host2", "nomaster")
		})
		addArguments := []string{"block", "add", addedBlock, "--skip-silent"}
		r.RecordAction(trace.Command, a.address, func(record *history.Record) {
			record.Arguments = addArguments
			// The block is usable, but the loss of site a would take every copy of the change.
			require.Contains(t, a.failRinglet(addArguments...), `has confirmed it: "b"`)
		})
		containers = append(containers, r.startContainer(a))
		require.Equal(t, localapi.NoSpace, r.allocateAddress(b, "refused").Outcome)
		r.RecordAction(trace.Heal, "", func(*history.Record) { runCommand(t, "ip", "link", "set", "host2", "master", "switch") })
		r.WaitForAgreement()
		a.runRinglet(addArguments...)

		t.Log("become dual-stack")
		r.runRinglet(b, "block", "enable-ipv6", ipv6Prefix)
		b.namespace.Run("ip", "address", "add", "fd00:32::1/64", "dev", "cni0")
		b.namespace.Run("busybox", "sysctl", "-w", "net.ipv6.conf.all.forwarding=1")
		writeFile(t, "/etc/cni/net.d/"+b.address+".conflist", fmt.Sprintf(`{"cniVersion": "1.0.0", "name": %q, "plugins": [{"type": "bridge", %s}]}`,
			b.address, strings.Replace(b.formatIPAMField(), "}]", `}, {"dst": "fd00:32::/97", "gw": "fd00:32::1"}]`, 1)))
		containers = append(containers, r.startContainer(a), r.startContainer(b))
		for _, added := range containers[2:] {
			require.True(t, netip.MustParsePrefix(addedBlock).Contains(added.addresses[0]), added.addresses)
		}
		freed := netip.MustParseAddr(a.listAllocations()["filler0"])
		r.releaseAddress(a, "filler0")
		static := r.startContainer(b, "--ip6", fmt.Sprintf("fd00:32::%x", freed.As4()[3]))
		require.Equal(t, freed, static.addresses[0])
		containers = append(containers, static)

		for index, source := range containers {
			require.Len(t, source.addresses, 1+index/3)
			for _, target := range containers {
				for _, address := range target.addresses[:min(len(source.addresses), len(target.addresses))] {
					waitForSuccess(t, "podman", "exec", source.id, "ping", "-c", "1", "-W", "1", address.String())
				}
			}
		}
		require.Contains(t, a.runRinglet("lookup", static.addresses[1].String()), static.id)
		require.Contains(t, b.runRinglet("allocations"), static.addresses[1].String())
		require.Contains(t, b.runRinglet("status"), addedBlock+", "+ipv6Prefix)
		waitForSuccess(t, a.formatCommand("check")...)
		r.RequireCleanHistory()
		runCommand(t, "podman", "kill", "--all")
	})
}

// The bridge plugin is the gateway, with each way to get a default route.
func TestDualStackUnderTheStandardPlugins(t *testing.T) {
	runIsolated(t, nil, func() {
		hosts := startRoutedCluster(t, "--install-routes", "all")
		hosts[0].runRinglet("block", "enable-ipv6", ipv6Prefix)
		waitUntil(t, "the peer has the prefix", func() bool { return strings.Contains(hosts[1].runRinglet("block", "list"), ipv6Prefix) })
		var namespaces []netnstest.Namespace
		var addresses []netip.Addr
		for index, call := range []pluginCall{
			{mainPlugin: "ptp"},
			{mainPlugin: "bridge", fields: `"isGateway": true,`},
			{mainPlugin: "bridge", fields: `"isDefaultGateway": true,`, ipamField: fmt.Sprintf(`"ipam": {"type": "ringlet-ipam", "runtimeDir": %q}`, hosts[1].runtimeDirectory)},
		} {
			local, namespace := hosts[min(index, 1)], netnstest.Create(t, "/run", fmt.Sprint("container", index))
			call.containerID, call.namespacePath = fmt.Sprint("web", index), namespace.Path
			runPlugin := func(command string) []byte {
				call.command = command
				direct := local.newPluginCommand(call)
				inHost := local.namespace.Command(direct.Path)
				inHost.Env, inHost.Stdin = direct.Env, direct.Stdin
				output, err := inHost.Output()
				require.NoError(t, err, "%s of %+v: %s", command, call, output)
				return output
			}
			call.fields += fmt.Sprintf(`"prevResult": %s,`, runPlugin("ADD"))
			runPlugin("CHECK")
			namespaces, addresses = append(namespaces, namespace), append(addresses, parseInterfaceAddresses(namespace.Run("ip", "address", "show", "eth0"))...)
			namespace.Run("ip", "link", "set", "lo", "up")
		}
		require.Len(t, addresses, 2*len(namespaces))
		for _, namespace := range namespaces {
			for _, address := range addresses {
				waitForSuccess(t, namespace.Command("busybox", "ping", "-c", "1", "-W", "1", address.String()).Args...)
			}
		}

		t.Log("an address that remains only as IPv6 is not reused")
		namespaces[0].Run("ip", "-4", "address", "flush", "eth0")
		hosts[0].runRinglet("release", "cni/pods/web0/eth0")
		require.Equal(t, localapi.AddressInUse, hosts[0].newClient().ClaimAddress("successor", addresses[0]).Outcome)
	})
}

func TestPluginReturnsBothFamilies(t *testing.T) {
	t.Parallel()
	if !sysctl.IsIPv6Enabled() {
		prerequisite.ReportMissing(t, "this test requires a machine with IPv6 enabled")
	}
	host := startSingleHost(t, fleetBlock)
	host.runRinglet("block", "enable-ipv6", ipv6Prefix)
	for _, requested := range []string{"10.32.0.9", "fd00:32::9", "fd00:32::9/64,10.32.0.9"} {
		result := host.callPlugin(pluginCall{command: "ADD", containerID: "web", arguments: "IP=" + requested})
		require.Equal(t, "[{10.32.0.9/12 10.32.0.1} {fd00:32::9/64 fd00:32::1}]", fmt.Sprint(result.IPs), result.Msg)
	}
	require.Contains(t, host.callPlugin(pluginCall{command: "ADD", containerID: "other", arguments: "IP=10.32.0.8,fd00:32::7"}).Msg, "is fd00:32::8")
	require.Contains(t, host.callPlugin(pluginCall{command: "ADD", containerID: "other", arguments: "IP=fd00:33::7"}).Msg, "outside")
	for listed, expectedCode := range map[string]int{"": 0, `, {"address": "fd00:32::9/64"}`: 0, `, {"address": "fd00:32::8/64"}`: 101} {
		fields := `"prevResult": {"ips": [{"address": "10.32.0.9/12"}` + listed + `]},`
		require.Equal(t, expectedCode, host.callPlugin(pluginCall{command: "CHECK", containerID: "web", fields: fields}).Code, listed)
	}
	output, err := host.newPluginCommand(pluginCall{command: "ADD", containerID: "web", version: "0.2.0"}).Output()
	require.NoError(t, err)
	var legacy struct{ IP6 json.RawMessage }
	require.NoError(t, json.Unmarshal(output, &legacy))
	require.JSONEq(t, `{"ip": "fd00:32::9/64", "gateway": "fd00:32::1", "routes": [{"dst": "::/0"}]}`, string(legacy.IP6))
}

// Docker runs on the second host. The first has the allocation of an --aux-address of cluster version 1.
func TestDockerUsesTheAddressPlan(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		flags := []string{"--cidr", firstBlock, "--exclude", "10.32.0.16/30", "--join", "127.0.0.1:6790,127.0.0.2:6790"}
		peer := startHost(t, nil, append(flags, "--name", "peer", "--listen", "127.0.0.1:6790", "--scan", "off")...)
		local := startHost(t, nil, append(flags, "--name", "docker", "--listen", "127.0.0.2:6790", "--docker")...)
		local.runRinglet("init")
		peer.waitUntilServing()
		local.waitUntilServing()
		local.runRinglet("block", "add", "10.32.0.32/27")
		local.runRinglet("block", "enable-ipv6", ipv6Prefix)
		peer.runRinglet("allocate", "docker/"+strings.Repeat("A", 26), "--address", "10.32.0.5")
		peer.runRinglet("allocate", "docker/web", "--address", "10.32.0.6")
		startContainerd(t)
		defer startDockerd(t).stopWithSignal(os.Interrupt)
		runCommand(t, "docker", "load", "--input", imageArchive)
		createNetwork := func(arguments string) string {
			output, _ := newCommand(strings.Fields("docker network create --ipam-driver ringlet " + arguments + " pods")...).CombinedOutput()
			return string(output)
		}
		listAddresses := func(arguments string) []netip.Addr {
			return parseInterfaceAddresses(runCommand(t, strings.Fields("docker run --rm --network pods "+arguments+" "+imageName+" ip address show eth0")...))
		}
		require.Contains(t, createNetwork("--subnet 10.32.0.0/27 --aux-address held=10.32.0.6"), "in use")

		require.Contains(t, createNetwork("--subnet 10.32.0.0/27 --aux-address old=10.32.0.5"), "in use", "a holder without a name may be a container")
		naming, err := http.NewRequest(http.MethodPut, "http://localhost/v1/allocations/docker%2F"+strings.Repeat("A", 26), strings.NewReader(`{"name": "(auxiliary address)"}`))
		require.NoError(t, err)
		named, err := newSocketClient(peer.newClient().SocketPath, nil).Do(naming)
		require.NoError(t, err)
		require.NoError(t, named.Body.Close())
		require.Contains(t, createNetwork("--subnet 10.32.0.0/24 --aux-address router=10.32.0.200"), "cannot be reserved")
		local.runRinglet("reserve", "--static", "10.32.0.12/30")
		require.Contains(t, createNetwork("--subnet 10.32.0.0/27 --aux-address router=10.32.0.13"), "inside a static reservation")
		local.runRinglet("unreserve", "10.32.0.12/30")

		t.Log("the definition works where its reservations exist, as on a second host")
		for range 2 {
			require.Regexp(t, `^[0-9a-f]{64}\s`, createNetwork("--subnet 10.32.0.0/27 --aux-address old=10.32.0.5 --aux-address new=10.32.0.4 --aux-address excluded=10.32.0.17"))
			require.Equal(t, "[10.32.0.9]", fmt.Sprint(listAddresses("--ip 10.32.0.9")))
			runCommand(t, "docker", "network", "rm", "pods")
		}
		require.Regexp(t, `^CIDR.*\n10.32.0.4/32 +never\n10.32.0.5/32 +never$`, peer.runRinglet("reservations"))

		t.Log("a network on the added block, all of which the peer owns")
		for octet := 34; octet < 63; octet++ {
			body := fmt.Sprintf(`{"address": "10.32.0.%d", "configured": true}`, octet)
			request, err := http.NewRequest(http.MethodPut, fmt.Sprint("http://localhost/v1/allocations/filler", octet), strings.NewReader(body))
			require.NoError(t, err)
			response, err := newSocketClient(peer.newClient().SocketPath, nil).Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode)
			require.Equal(t, localapi.OK, peer.newClient().Release(fmt.Sprint("filler", octet)).Outcome)
		}
		createNetwork("--subnet 10.32.0.32/27")
		require.True(t, netip.MustParsePrefix("10.32.0.32/27").Contains(listAddresses("")[0]))
		runCommand(t, "docker", "network", "rm", "pods")

		t.Log("a dual-stack network on both blocks")
		createNetwork("--subnet 10.32.0.0/26 --ipv6 --subnet " + ipv6Prefix)
		local.waitForAllocationCount(0)
		id := runCommand(t, "docker", "run", "--detach", "--network", "pods", "--ip", "10.32.0.40", imageName)
		addresses := parseInterfaceAddresses(runCommand(t, "docker", "exec", id, "ip", "address", "show", "eth0"))
		require.Len(t, addresses, 2)
		for _, address := range addresses {
			waitForSuccess(t, "docker", "run", "--rm", "--network", "pods", imageName, "ping", "-c", "1", address.String())
		}
		local.waitForAllocationCount(2)
		require.Contains(t, slices.Collect(maps.Values(local.listAllocations())), "10.32.0.40")
		require.Empty(t, local.collectGarbage("", "--runtime", "docker"))
		runCommand(t, "docker", "rm", "--force", id)
		local.waitForAllocationCount(0)
	})
}
