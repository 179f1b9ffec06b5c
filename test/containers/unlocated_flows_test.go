package containers

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

// reuseUnlocatedAddress gives flowAddress to another ID, after a holder without a recorded namespace has left a flow.
func reuseUnlocatedAddress(t *testing.T, flags ...string) {
	host := startSingleHost(t, fleetBlock, flags...)
	runCommand(t, "iptables", "-A", "INPUT", "-m", "conntrack", "--ctstate", "NEW")
	runCommand(t, "busybox", "sysctl", "-w", "net.netfilter.nf_conntrack_udp_timeout=3600")
	host.runRinglet("allocate", "old", "--address", flowAddress)
	runCommand(t, "bash", "-ec", `ip address add $0/32 dev lo; echo >/dev/udp/$0/7000; ip address delete $0/32 dev lo`, flowAddress)
	require.True(t, hasFlow(t))
	host.runRinglet("release", "old")
	waitForSuccess(t, host.formatCommand("allocate", "new", "--address", flowAddress)...)
}

func TestFlowsEndAfterAReleaseWithoutANamespace(t *testing.T) {
	for name, flags := range map[string][]string{"all": nil, "peers": {"--scan", "peers", "--install-routes", "own"}, "off": {"--scan", "off", "--masquerade"}} {
		t.Run(name, func(t *testing.T) {
			runIsolated(t, nil, func() {
				reuseUnlocatedAddress(t, flags...)
				require.False(t, hasFlow(t))
			})
		})
	}
}

func TestFlowsInASharedTableEndAfterAReleaseWithoutANamespace(t *testing.T) {
	runIsolated(t, nil, func() {
		reuseUnlocatedAddress(t, "--scan", "off")
		var violation error
		if hasFlow(t) {
			violation = errors.New("the previous holder's flow remains")
		}
		knownbug.ExpectFailure(t, "N119", violation, "the previous holder's flow remains")
	})
}

// Both daemons use the test's network namespace, as on a machine that runs several test clusters.
func TestReleaseWithoutANamespaceKeepsTheFlowsOfAnotherDaemon(t *testing.T) {
	runIsolated(t, nil, func() {
		attachContainerWithFlow(t, startSingleHost(t, fleetBlock))
		other := startSingleHost(t, fleetBlock, "--scan", "off")
		for _, id := range []string{"old", "new"} {
			waitForSuccess(t, other.formatCommand("allocate", id, "--address", flowAddress)...)
			other.runRinglet("release", id)
		}
		require.True(t, hasFlow(t))
	})
}

func TestFlowsEndWithoutAScan(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock, "--scan", "off")
		call := attachContainerWithFlow(t, host)
		host.deleteContainer(call)
		host.addContainer(pluginCall{containerID: "next", arguments: call.arguments})
		require.False(t, hasFlow(t))
	})
}
