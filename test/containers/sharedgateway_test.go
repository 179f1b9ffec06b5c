package containers

import (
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
		waitForSuccess(t, local.formatCommand("check")...)
		waitUntil(t, "the address is reserved", func() bool { return strings.Contains(remote.runRinglet("reservations"), address+"/32") })
		waitForSuccess(t, local.formatCommand("check")...)
		remote.runRinglet("release", "interface/"+address)
		remote.failRinglet("allocate", "web", "--address", address)
		require.Contains(t, remote.failRinglet("unreserve", address+"/32"), address+" on host")
		runCommand(t, "ip", "address", "delete", address+"/32", "dev", "lo")
		remote.runRinglet("unreserve", address+"/32")
		waitForSuccess(t, remote.formatCommand("allocate", "web", "--address", address)...)
	})
}
