package containers

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

func TestLateDeleteWithoutANamespaceKeepsTheNewAttachment(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		_, earlier := newVethContainer(t, "earlier")
		_, current := newVethContainer(t, "current")
		current.containerID = earlier.containerID
		host.addContainer(earlier)
		earlier.namespacePath = ""
		host.deleteContainer(earlier)
		host.addContainer(current)
		host.deleteContainer(earlier)
		var violation error
		if len(host.listAllocations()) == 0 {
			violation = errors.New("the repeated DEL has released the new attachment")
		}
		knownbug.ExpectFailure(t, "K15", violation)
	})
}

// publishThroughChain runs ringlet-veth, and then portmap as the next entry of a chain.
func publishThroughChain(t *testing.T, host *host, hostPort string) {
	_, call := newVethContainer(t, "web")
	call, _ = host.attachContainer(call)
	call.mainPlugin, call.fields = "portmap", call.fields+strings.Replace(portMappings, "8080", hostPort, 1)
	host.attachContainer(call)
}

func checkNoPortMapping(t *testing.T) error {
	if strings.Contains(listNATRules(t), "--to-destination") {
		return errors.New("the port mapping exists")
	}
	return nil
}

func TestChainedPortMappingEndsWithItsAllocation(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		publishThroughChain(t, host, "8080")
		require.Zero(t, host.callPlugin(pluginCall{command: "GC", mainPlugin: vethPlugin, version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}))
		requireNoAttachment(t, host)
		knownbug.ExpectFailure(t, "N39", checkNoPortMapping(t))
	})
}

func TestChainedPortMappingCannotTakeThePeerPort(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startHost(t, nil, "--cidr", fleetBlock, "--name", "a-001", "--listen", "127.0.0.1:6790")
		host.runRinglet("init")
		host.waitUntilServing()
		publishThroughChain(t, host, "6790")
		knownbug.ExpectFailure(t, "N118", checkNoPortMapping(t))
	})
}
