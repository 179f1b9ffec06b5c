package containers

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

// A false declaration gives the address of a running container to a second one.
func TestDuplicateLosesItsInterfaceOnExactlyOneHost(t *testing.T) {
	for name, network := range map[string]string{"veth": vethNetwork, "bridge": bridgeNetwork} {
		t.Run(name, func(t *testing.T) {
			runIsolated(t, append(podmanPrograms, "nft"), func() { requireSingleHolder(t, network) })
		})
	}
}

func requireSingleHolder(t *testing.T, network string) {
	configurePodman(t)
	createSwitch(t)
	var hosts []*routedHost
	for number := 1; number <= 3; number++ {
		started := startRoutedHost(t, number, "--cidr", fleetBlock, "--join", routedSeeds, "--install-routes", "all")
		started.writeNetwork(started.address, network)
		hosts = append(hosts, started)
	}
	owner, observer, loser := hosts[0], hosts[1], hosts[2]
	owner.runRinglet("init")
	for _, local := range hosts {
		local.waitUntilServing()
	}
	loser.startContainer()
	// This is a rule of portmap's backend nftables.
	loser.namespace.Run("nft", "add table ip cni_hostport { chain hostports { tcp dport 8080 dnat to "+loser.containerAddress+`:80 comment "web"; }; }`)
	loser.namespace.Run("nft", "add table ip test { chain output { type filter hook output priority 0; ct state new; }; }")
	loser.namespace.Run("bash", "-ec", "busybox sysctl -w net.netfilter.nf_conntrack_udp_timeout=3600; echo >/dev/udp/"+loser.containerAddress+"/7000")
	require.Contains(t, loser.namespace.Run("cat", "/proc/net/nf_conntrack"), "dport=7000")
	createDuplicate(loser.host, owner, loser.containerAddress)
	require.NotContains(t, loser.namespace.Run("cat", "/proc/net/nf_conntrack"), "dport=7000")
	require.NotContains(t, loser.namespace.Run("nft", "list table ip cni_hostport"), "dnat to", "the port would lead to the other container")
	for _, local := range []*routedHost{owner, loser} {
		require.Contains(t, local.readAlarms(), owner.containerID)
		require.Contains(t, local.readAlarms(), loser.containerID)
	}
	require.NotContains(t, loser.runPodman("exec", loser.containerID, "ip", "link", "show", "eth0"), "UP")
	require.Contains(t, owner.runPodman("exec", owner.containerID, "ip", "link", "show", "eth0"), "LOWER_UP")

	// The remaining container is the one that a third host reaches.
	observer.startContainer()
	waitForSuccess(t, "podman", "exec", observer.containerID, "ping", "-c", "1", "-W", "1", owner.containerAddress)
	if network == vethNetwork {
		waitForSuccess(t, loser.namespace.Command("busybox", "ping", "-c", "1", "-W", "1", owner.containerAddress).Args...)
	}
	loser.removeContainer()
	waitUntil(t, "the alarm ends", func() bool { return loser.readAlarms() == "[]" })
}

func TestDuplicateWithOnlyAnIPv6AddressLosesItsInterface(t *testing.T) {
	runIsolated(t, podmanPrograms, func() {
		configurePodman(t)
		createSwitch(t)
		var hosts []*routedHost
		for number := 1; number <= 3; number++ {
			started := startRoutedHost(t, number, "--cidr", fleetBlock, "--join", routedSeeds, "--install-routes", "all")
			writeFile(t, "/etc/cni/net.d/"+started.address+".conflist", fmt.Sprintf(
				`{"cniVersion": "1.0.0", "name": %q, "plugins": [{%s, "ipFamilies": ["IPv6"], %s}]}`,
				started.address, vethNetwork, started.formatDaemonField(true)))
			hosts = append(hosts, started)
		}
		owner, loser := hosts[0], hosts[2]
		owner.runRinglet("init")
		for _, local := range hosts {
			local.waitUntilServing()
		}
		owner.runRinglet("block", "enable-ipv6", ipv6Prefix)
		waitUntil(t, "the loser has the prefix", func() bool { return strings.Contains(loser.runRinglet("block", "list"), ipv6Prefix) })
		loser.startContainer()
		require.Contains(t, loser.containerAddress, ":")
		createDuplicate(loser.host, owner, loser.listAllocations()["cni/"+loser.address+"/"+loser.containerID+"/eth0"])
		require.Equal(t, loser.containerAddress, owner.containerAddress)
		require.NotContains(t, loser.runPodman("exec", loser.containerID, "ip", "link", "show", "eth0"), "UP")
		require.Contains(t, owner.runPodman("exec", owner.containerID, "ip", "link", "show", "eth0"), "LOWER_UP")
		loser.removeContainer()
		owner.removeContainer()
	})
}

// Docker tells its IPAM driver no namespace, so the scan must locate the container.
func TestDuplicateDockerContainerLosesItsInterface(t *testing.T) {
	runIsolated(t, slices.Concat([]string{"dockerd", "docker"}, containerdPrograms, podmanPrograms), func() {
		configurePodman(t)
		require.NoError(t, os.RemoveAll(rootFilesystem)) // startContainerd creates it again.
		startContainerd(t)
		createSwitch(t)
		flags := []string{"--install-routes", "all", "--cidr", fleetBlock, "--join", routedSeeds}
		owner := startRoutedHost(t, 1, flags...)
		startRoutedHost(t, 2, flags...)
		loser := startHost(t, nil, append(flags, "--docker", "--scan", "all", "--name", "docker", "--listen", routerAddress+":6790")...)
		runCommand(t, "ln", "-s", "/run/docker.sock", "/run/docker.pid", filepath.Dir(loser.runtimeDirectory))
		owner.runRinglet("init")
		loser.waitUntilServing()
		owner.writeNetwork(owner.address, vethNetwork)
		dockerd := startRoutedDockerd(t)
		startDockerContainer := func() string { return runCommand(t, "docker", "run", "--detach", "--network", "pods", imageName) }
		duplicateID, otherID := startDockerContainer(), startDockerContainer()

		createDuplicate(loser, owner, parseProbe(t, runCommand(t, "docker", "exec", duplicateID, "sh", "-c", probeScript)))
		require.NotContains(t, runCommand(t, "docker", "exec", duplicateID, "ip", "link", "show", "eth0"), "UP")
		require.Contains(t, runCommand(t, "docker", "exec", otherID, "ip", "link", "show", "eth0"), "LOWER_UP")
		require.Contains(t, owner.runPodman("exec", owner.containerID, "ip", "link", "show", "eth0"), "LOWER_UP")
		runCommand(t, "docker", "rm", "--force", duplicateID, otherID)
		dockerd.stopWithSignal(os.Interrupt)
		owner.removeContainer()
	})
}

// createDuplicate declares loser destroyed while its container with address runs, and starts a container
// with that address on owner. It returns once the restarted daemon of loser has disconnected its own.
func createDuplicate(loser *host, owner *routedHost, address string) {
	t := loser.t
	var status api.Status
	require.NoError(t, loser.getJSON(api.StatusPath, &status))
	loser.stopWithSignal(os.Kill)
	waitForSuccess(t, owner.formatCommand("reclaim", status.HostID, "--destroyed")...)
	waitForSuccess(t, owner.formatCommand("allocate", "probe", "--address", address)...)
	owner.runRinglet("release", "probe")
	owner.startContainer("--ip", address)
	loser.process = startProcess(t, loser.arguments...)
	waitUntil(t, "the duplicate is disconnected", func() bool { return strings.Contains(loser.readAlarms(), "interface down") })
}

func (h *host) readAlarms() string {
	var overview api.Overview
	_ = h.getJSON(api.OverviewPath, &overview) // The daemon may be starting.
	return fmt.Sprint(overview.Conflicts)
}
