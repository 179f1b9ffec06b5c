package containers

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVethReplacesTheRouteOfThePreviousHolder(t *testing.T) {
	runIsolated(t, nil, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		// The host's end of a pair outlives the deletion of its namespace for some time.
		runCommand(t, "sh", "-ec", "ip link add previous up type veth peer name deleted; ip route add 10.32.0.9 dev previous")
		_, call := newVethContainer(t, "web")
		call.arguments = "IP=10.32.0.9"
		host.attachContainer(call)
		runCommand(t, formatPing("10.32.0.9")...)
	})
}

func TestVethDeleteInAnEarlierNamespaceKeepsTheAttachment(t *testing.T) {
	runIsolated(t, nil, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock)
		current, call := newVethContainer(t, "web")
		host.attachContainer(call)
		earlier, staleCall := newVethContainer(t, "earlier")
		earlier.AddInterface("192.168.0.2")
		staleCall.containerID = call.containerID
		host.deleteContainer(staleCall)
		require.Len(t, host.listAllocations(), 1)
		current.Run(formatPing(uplinkAddress)...)
	})
}

// blockPortMappings makes every ADD with a published port fail, by a chain that has the name of a base chain and another hook.
func blockPortMappings(t *testing.T) {
	runCommand(t, "nft", "flush ruleset; add table ip ringlet_hostports { chain output { type filter hook input priority 0; }; }")
}

func TestVethLeavesNothingIfItCannotPublishAPort(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		host := startSingleHost(t, fleetBlock)
		_, call := newVethContainer(t, "web")
		call.fields = portMappings
		blockPortMappings(t)
		require.Contains(t, host.runPluginCommand("ADD", call).Msg, "nftables table ringlet_hostports")
		require.Empty(t, listOwnMappings(t))
		requireNoAttachment(t, host)
		host.deleteContainer(call)
	})
}
