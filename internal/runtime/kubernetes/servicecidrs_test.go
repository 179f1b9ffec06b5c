package kubernetes

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockAddRefusesAServiceCIDRThatNoAgentHasRead(t *testing.T) {
	t.Parallel()
	fake := newFakeAPIServer("Running")
	node := newTestNode(t, fake, 1, buildExecutables(t))
	node.startPod(podSpec{}).waitUntilReady(t)
	addBlock := func(cidr string) error {
		return runToCompletion(exec.Command(node.executableDirectory+"/ringlet", "block", "add", cidr, "--runtime-dir", node.directory+"/run"))
	}
	// One throttled request stops the agent's periodic reads.
	fake.editObjects(func() { fake.serviceCIDR, fake.retryAfter = "203.0.113.0/24", "200" })
	require.Eventually(t, fake.hasThrottled.Load, livenessTimeout, tickInterval)
	require.ErrorContains(t, addBlock("203.0.113.0/24"), "cannot read the address ranges")
	fake.editObjects(func() { fake.retryAfter = "" })
	require.ErrorContains(t, addBlock("203.0.113.0/24"), "would overlap")
	require.NoError(t, addBlock("192.0.2.0/24"))
}
