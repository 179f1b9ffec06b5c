package containers

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/routes/probe"
)

// runCheck returns the output and the exit code of `ringlet check`.
func (h *rackHost) runCheck(flags ...string) (string, int) {
	arguments := h.formatCommand(append([]string{"check"}, flags...)...)
	command := exec.Command(arguments[0], arguments[1:]...)
	output, _ := command.CombinedOutput()
	return string(output), command.ProcessState.ExitCode()
}

func TestConnectivityCheckNamesThePairsThatFail(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto", "--masquerade")
		requireCheck := func(expectedCode int, expectedPattern string, flags ...string) string {
			t.Helper()
			output, code := hosts[0].runCheck(append(flags, "--connectivity")...)
			require.Equal(t, expectedCode, code, output)
			require.Regexp(t, expectedPattern, output)
			for _, local := range hosts {
				require.Len(t, local.listAllocations(), 1, "the temporary container's address is released")
				require.Equal(t, 1, strings.Count(local.namespace.Run("ip", "-brief", "link"), "veth"))
			}
			return output
		}
		requireCheck(0, "3 hosts in 1 site, for 6 pairs.\nEvery pair")

		t.Log("a firewall between the racks drops VXLAN, which no host's status shows")
		runCommand(t, "nft", "add table ip blocking { chain routed { type filter hook forward priority 0; udp dport 6790 drop; }; }")
		output := requireCheck(1, `host11 \(site a\) to host13 \(site a\) +10\.\S+ +all packets are lost`)
		require.Equal(t, 8, strings.Count(output, "all packets are lost"), "two pairs, in both directions and families")

		t.Log("the link between the racks loses large packets")
		runCommand(t, "nft", "flush chain ip blocking routed; add rule ip blocking routed udp length > 1400 drop")
		requireCheck(1, "packets of 1450 bytes are lost")
		requireCheck(0, "Every pair", "--mtu", "1300")
		runCommand(t, "nft", "delete table ip blocking")

		t.Log("one host drops only the IPv6 packets for its containers")
		hosts[1].namespace.Run("nft", `add table ip6 blocking { chain left { type filter hook postrouting priority 0; oifname "veth*" drop; }; }`)
		require.NotRegexp(t, `  10\.`, requireCheck(1, `host13 \(site a\) to host12 \(site a\) +fd00:`))

		hosts[1].arguments = append(hosts[1].arguments, "--install-routes", "none")
		hosts[1].restartDaemon()
		requireCheck(2, "host12 +site a +its setting install-routes is none")
	})
}

func TestCheckAndMetricsShowMissingRoutes(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "all")
		output, code := hosts[0].runCheck()
		require.Equal(t, 1, code, output)
		require.Contains(t, output, "host13: --install-routes cannot add routes to 2 of the hosts")
		require.Contains(t, hosts[2].readSocket("/metrics"), "ringlet_routes_failed 1")
		for _, local := range hosts {
			local.restartWithFlags("--install-routes", "auto")
		}
		output, code = hosts[0].runCheck("--connectivity")
		require.Zero(t, code, output)
	})
}

func TestTemporaryContainerEndsWithItsDaemon(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto")
		local := hosts[0]
		// The lost packets make the check last.
		runCommand(t, "nft", "add rule inet router routed udp dport 6790 drop")
		startProcess(t, local.formatCommand("check", "--connectivity")...)
		waitUntil(t, "the temporary container is attached", func() bool { return strings.Count(local.namespace.Run("ip", "route"), "dev veth") == 2 })
		require.Len(t, local.listAllocations(), 2)
		output, code := hosts[1].runCheck()
		require.Zero(t, code, "the scans accept the temporary container: %s", output)
		local.stopWithSignal(os.Kill)
		local.restartWithFlags()
		local.waitForAllocationCount(1)
		waitUntil(t, "the interface is gone", func() bool { return strings.Count(local.namespace.Run("ip", "-brief", "link"), "veth") == 1 })
	})
}

func TestNoCallerSharesTheIDOfTheTemporaryContainer(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		local := startRacks(t, ipv4Racks, "--install-routes", "auto")[0]
		require.Contains(t, local.failRinglet("allocate", probe.AllocationID), "not printable")
		local.runRinglet("allocate", "ringlet-connectivity-check")
		expected := local.listAllocations()
		local.restartWithFlags()
		output, code := local.runCheck("--connectivity")
		require.Zero(t, code, output)
		require.Equal(t, expected, local.listAllocations())
	})
}
