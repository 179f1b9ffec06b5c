package containers

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharedGatewayIsReservedUntilNoInterfaceHasIt(t *testing.T) {
	runIsolated(t, nil, func() {
		const address = "10.32.0.5"
		remote, local := startTwoHosts(t)
		waitForSuccess(t, remote.formatCommand("allocate", "interface/"+address, "--address", address)...)
		runCommand(t, "ip", "address", "add", address, "dev", "lo")
		waitUntil(t, "check advises a reservation", func() bool {
			return strings.Contains(local.failRinglet("check"), "ringlet reserve --shared "+address)
		})
		require.Contains(t, local.failRinglet("reserve", "--shared", "10.32.0.4/31"), "has several addresses")
		local.runRinglet("reserve", "--shared", address)
		waitForSuccess(t, local.formatCommand("check")...)
		remote.runRinglet("release", "interface/"+address)
		require.Regexp(t, `"static": ?true`, remote.runRinglet("reservations", "--json"))
		require.Contains(t, remote.runRinglet("reservations"), "never (shared by hosts)")
		remote.failRinglet("allocate", "web", "--address", address)
		// The block is a /29, so these requests exhaust it.
		for index := range 8 {
			output, _ := newCommand(remote.formatCommand("allocate", fmt.Sprint("filler", index))...).Output()
			require.NotContains(t, string(output), address)
		}
		remote.failRinglet("allocate", "web")
		runCommand(t, "ip", "address", "delete", address+"/32", "dev", "lo")
		remote.runRinglet("unreserve", address+"/32")
		waitForSuccess(t, remote.formatCommand("allocate", "web", "--address", address)...)
	})
}

// Both daemons see the interfaces and the host-local records of the test's namespaces.
func TestImportReservesTheGatewayThatTwoHostsHave(t *testing.T) {
	runIsolated(t, nil, func() {
		const gateway, record = "10.32.7.1", "/var/lib/cni/networks/pods/10.32.7.5"
		runCommand(t, "ip", "address", "add", gateway, "dev", "lo")
		var hosts []*host
		for index := range 2 {
			name, endpoint := fmt.Sprint("a-", index), fmt.Sprint("127.0.0.1:679", index)
			hosts = append(hosts, startHost(t, nil, "--cidr", fleetBlock, "--join", "127.0.0.1:6790",
				"--name", name, "--machine-id", name, "--listen", endpoint))
		}
		hosts[0].runRinglet("init", "--import")
		runCommand(t, "install", "-D", "/dev/null", record)
		require.Contains(t, hosts[0].failRinglet("import", "--empty"), "host-local records 10.32.7.5")
		runCommand(t, "rm", record)
		for _, importer := range hosts {
			waitForSuccess(t, importer.formatCommand("import", "--empty")...)
		}
		hosts[1].runRinglet("import", "--finish")
		require.Regexp(t, gateway+`/32 +never \(shared by hosts\)`, hosts[1].runRinglet("reservations"))
		waitForSuccess(t, hosts[1].formatCommand("check")...)
	})
}
