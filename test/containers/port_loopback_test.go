package containers

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

// requestLoopbackPort asks the server of serveSourceAddress through 127.0.0.1:8080, as the argument of the command wrapper.
func requestLoopbackPort(wrapper ...string) error {
	arguments := slices.Concat(wrapper, []string{"timeout", "2"}, formatSourceRequest("127.0.0.1:8080")[2:])
	if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("no reply on 127.0.0.1: %w: %s", err, output)
	}
	return nil
}

func TestDaemonKeepsTheRouteLocalnetOfAChainedPortmap(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		container, call := newVethContainer(t, "server")
		call.fields = portMappings
		chained, _ := host.attachContainer(call)
		chained.mainPlugin = "portmap"
		host.attachContainer(chained)
		serveSourceAddress(t, container)

		// The loss of this chain shows when the restarted daemon has begun its first repair, and then its second.
		deleteGuard := func() {
			runCommand(t, "nft", "flush chain ip ringlet_hostports guard_loopback; delete chain ip ringlet_hostports guard_loopback")
		}
		waitForGuard := func() { waitForSuccess(t, "nft", "list", "chain", "ip", "ringlet_hostports", "guard_loopback") }
		host.stopWithSignal(os.Kill)
		deleteGuard()
		host.restartDaemon()
		waitForGuard()
		deleteGuard()
		waitForGuard()
		runCommand(t, formatSourceRequest("127.0.0.1:8080")...)
	})
}

func TestLoopbackClientOfAChainedPortmapAfterAFirewallReload(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		container, call := newVethContainer(t, "server")
		call.fields = portMappings
		chained, _ := host.attachContainer(call)
		chained.mainPlugin = "portmap"
		host.attachContainer(chained)
		serveSourceAddress(t, container)

		runCommand(t, "sh", "-ec", "iptables-save >/run/saved.rules; iptables -t nat -F; nft flush ruleset")
		waitForSuccess(t, "nft", "list", "chain", "ip", "ringlet_hostports", "guard_loopback")
		waitForSuccess(t, "sh", "-c", "! grep -q 1 /proc/sys/net/ipv4/conf/*/route_localnet")
		runCommand(t, "iptables-restore", "/run/saved.rules")
		waitForSuccess(t, formatSourceRequest(uplinkAddress+":8080")...)
		knownbug.ExpectFailure(t, "N718", requestLoopbackPort(), "no reply on 127.0.0.1")
		runCommand(t, "busybox", "sysctl", "-w", "net.ipv4.conf.all.route_localnet=1")
		waitForSuccess(t, formatSourceRequest("127.0.0.1:8080")...)
	})
}

func TestForeignTranslationOfALoopbackClientMayTakeASourceThatIsNotLocal(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		const translatedSource, remoteAddress = "203.0.113.9", "203.0.113.1"
		router := createUplink(t)
		router.Run("sh", "-ec", "ip address add $0 dev lan; ip route add $1 via $2", remoteAddress, translatedSource, uplinkAddress)
		serveSourceAddress(t, router)
		host := startSingleHost(t, fleetBlock)
		_, call := newVethContainer(t, "server")
		call.fields = portMappings
		host.attachContainer(call)
		runCommand(t, "sh", "-ec", `busybox sysctl -w net.ipv4.conf.uplink.route_localnet=1
			iptables -t nat -A OUTPUT -p tcp --dport 6000 -j DNAT --to $0:80; iptables -t nat -A POSTROUTING -d $0 -j SNAT --to $1`, remoteAddress, translatedSource)
		require.Contains(t, runCommand(t, formatSourceRequest("127.0.0.1:6000")...), translatedSource)
	})
}

func TestLoopbackClientBesideALateRouteChain(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		container, call := newVethContainer(t, "server")
		call.fields = portMappings
		host.attachContainer(call)
		serveSourceAddress(t, container)
		runCommand(t, formatSourceRequest("127.0.0.1:8080")...)

		runCommand(t, "nft", "table inet other { chain output { type route hook output priority 0; meta mark set 5; }; }")
		knownbug.ExpectFailure(t, "N709", requestLoopbackPort(), "no reply on 127.0.0.1")
		runCommand(t, formatSourceRequest(uplinkAddress+":8080")...)
		runCommand(t, "busybox", "sysctl", "-w", "net.ipv4.conf.all.route_localnet=1")
		runCommand(t, formatSourceRequest("127.0.0.1:8080")...)
	})
}

func TestPublishedPortOfAHostInAUserNamespace(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		// startNamespace returns the ID of a process that command has given new namespaces.
		startNamespace := func(name string, command ...string) string {
			path := "/run/" + name + ".pid"
			startProcess(t, append(command, "sh", "-ec", "ip link set lo up; echo $$ >$0; exec sleep 600", path)...)
			waitForSuccess(t, "test", "-s", path)
			return strings.TrimSpace(runCommand(t, "cat", path))
		}
		enterNamespace := func(processID string) []string {
			return []string{"nsenter", "--target", processID, "--user", "--net", "--preserve-credentials"}
		}
		onHost := enterNamespace(startNamespace("host", "unshare", "--user", "--map-root-user", "--net"))
		runOnHost := func(command ...string) { runCommand(t, slices.Concat(onHost, command)...) }
		runOnHost("sh", "-ec", "ip link add uplink up type veth peer name lan; ip link set lan up; ip address add $0/24 dev uplink", uplinkAddress)
		containerProcessID := startNamespace("container", slices.Concat(onHost, []string{"unshare", "--net"})...)
		host := startHost(t, onHost, "--cidr", fleetBlock, "--name", "a-001", "--listen", "127.0.0.1:0", "--scan", "off")
		host.runRinglet("init")
		host.waitUntilServing()

		direct := host.newPluginCommand(pluginCall{
			command: "ADD", mainPlugin: vethPlugin, containerID: "server", namespacePath: "/proc/" + containerProcessID + "/ns/net", fields: portMappings,
		})
		add := exec.Command(onHost[0], slices.Concat(onHost[1:], direct.Args)...)
		add.Env, add.Stdin = direct.Env, direct.Stdin
		output, err := add.CombinedOutput()
		require.NoError(t, err, "%s", output)
		writeFile(t, "/run/www/cgi-bin/source", "#!/bin/sh\necho\n")
		require.NoError(t, os.Chmod("/run/www/cgi-bin/source", 0o755))
		startProcess(t, append(enterNamespace(containerProcessID), "busybox", "httpd", "-f", "-h", "/run/www")...)
		for _, client := range [][]string{onHost, enterNamespace(containerProcessID)} {
			waitForSuccess(t, slices.Concat(client, formatSourceRequest(uplinkAddress+":8080"))...)
		}

		// Older kernels accept such a rule, and do not have the bug.
		if exec.Command(onHost[0], slices.Concat(onHost[1:], []string{"nft", "table ip probe { chain write { ip ttl set 1; }; }"})...).Run() != nil {
			knownbug.ExpectFailure(t, "N711", requestLoopbackPort(onHost...), "no reply on 127.0.0.1")
			runOnHost("busybox", "sysctl", "-w", "net.ipv4.conf.all.route_localnet=1")
		}
		runOnHost(formatSourceRequest("127.0.0.1:8080")...)
	})
}
