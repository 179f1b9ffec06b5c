package containers

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

func TestMigrationFromHostLocalWithBridge(t *testing.T) {
	runIsolated(t, nil, func() {
		commands := slices.Concat(readManualCommands(t, "migration.md", "In step 3"), readManualCommands(t, "migration.md", "In step 5"))
		checkMigration(t, "bridge", strings.ReplaceAll(strings.Join(commands, "\n"), "sysctl", "busybox sysctl"))
	})
}

func TestMigrationFromHostLocalWithPTP(t *testing.T) {
	runIsolated(t, nil, func() { checkMigration(t, "ptp", "") })
}

// checkMigration moves a host with one running container from host-local to Ringlet.
func checkMigration(t *testing.T, mainPlugin, preparationScript string) {
	host := startHost(t, nil, "--cidr", fleetBlock, "--name", "a-001", "--listen", "127.0.0.1:0")
	existing, added := netnstest.Create(t, "/run", "existing"), netnstest.Create(t, "/run", "added")
	existingCall := pluginCall{
		mainPlugin: mainPlugin, fields: `"isGateway": true,`, containerID: "existing", namespacePath: existing.Path,
		ipamField: `"ipam": {"type": "host-local", "subnet": "10.32.7.0/24", "routes": [{"dst": "0.0.0.0/0"}]}`,
	}
	existingAddress := host.addContainer(existingCall)

	host.runRinglet("init", "--import")
	runCommand(t, "sh", "-ec", preparationScript)
	for range 2 {
		host.runRinglet("import", "/var/lib/cni/networks/pods")
	}
	host.runRinglet("import", "--finish")
	host.waitUntilServing()
	require.Equal(t, map[string]string{"cni/pods/existing/eth0": existingAddress, "interface/10.32.7.1": "10.32.7.1"}, host.listAllocations())

	existingCall.ipamField = ""
	addedCall := existingCall
	addedCall.containerID, addedCall.namespacePath = "added", added.Path
	existing.Run("busybox", "ping", "-c", "1", host.addContainer(addedCall))
	added.Run("busybox", "ping", "-c", "1", existingAddress)

	host.deleteContainer(existingCall)
	host.deleteContainer(addedCall)
	host.waitForAllocationCount(1)
}
