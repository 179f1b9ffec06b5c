package containers

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

// A false declaration gives the address of a running container to a second one.
func TestDuplicateLosesItsInterfaceOnExactlyOneHost(t *testing.T) {
	for name, network := range map[string]string{"veth": vethNetwork, "bridge": bridgeNetwork} {
		t.Run(name, func(t *testing.T) {
			runIsolated(t, podmanPrograms, func() { requireSingleHolder(t, network) })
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
	var status api.Status
	require.NoError(t, loser.getJSON(api.StatusPath, &status))
	loser.stopWithSignal(os.Kill)
	waitForSuccess(t, owner.formatCommand("reclaim", status.HostID, "--destroyed")...)
	waitForSuccess(t, owner.formatCommand("allocate", "probe", "--address", loser.containerAddress)...)
	owner.runRinglet("release", "probe")
	owner.startContainer("--ip", loser.containerAddress)

	loser.process = startProcess(t, loser.arguments...)
	readAlarms := func(local *routedHost) string {
		var overview api.Overview
		_ = local.getJSON(api.OverviewPath, &overview) // The daemon may be starting.
		return fmt.Sprint(overview.Conflicts)
	}
	waitUntil(t, "the duplicate is disconnected", func() bool { return strings.Contains(readAlarms(loser), "interface down") })
	for _, local := range []*routedHost{owner, loser} {
		require.Contains(t, readAlarms(local), owner.containerID)
		require.Contains(t, readAlarms(local), loser.containerID)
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
	waitUntil(t, "the alarm ends", func() bool { return readAlarms(loser) == "[]" })
}
