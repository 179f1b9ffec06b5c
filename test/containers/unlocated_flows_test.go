package containers

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

func TestFlowsEndAfterAReleaseWithoutANamespace(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		runCommand(t, "iptables", "-A", "INPUT", "-m", "conntrack", "--ctstate", "NEW")
		runCommand(t, "busybox", "sysctl", "-w", "net.netfilter.nf_conntrack_udp_timeout=3600")
		host.runRinglet("allocate", "old", "--address", flowAddress)
		runCommand(t, "bash", "-ec", `ip address add $0/32 dev lo; echo >/dev/udp/$0/7000; ip address delete $0/32 dev lo`, flowAddress)
		require.True(t, hasFlow(t))
		host.runRinglet("release", "old")
		waitForSuccess(t, host.formatCommand("allocate", "new", "--address", flowAddress)...)
		require.False(t, hasFlow(t))
	})
}

func TestFlowsEndWithoutAScan(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock, "--scan", "off")
		call := attachContainerWithFlow(t, host)
		host.deleteContainer(call)
		host.addContainer(pluginCall{containerID: "next", arguments: call.arguments})
		var violation error
		if hasFlow(t) {
			violation = errors.New("the previous holder's flow remains")
		}
		knownbug.ExpectFailure(t, "N119", violation)
	})
}
