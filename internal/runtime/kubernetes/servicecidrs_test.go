package kubernetes

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

func TestBlockAddRefusesAServiceCIDRThatNoAgentHasRead(t *testing.T) {
	t.Parallel()
	fake := newFakeAPIServer("Running")
	node := newTestNode(t, fake, 1, buildExecutables(t))
	node.startPod(podSpec{}).waitUntilReady(t)
	addBlock := func(cidr string) error { return node.runRinglet("block", "add", cidr) }
	// One throttled request stops the agent's periodic reads.
	fake.editObjects(func() { fake.serviceCIDR, fake.retryAfter = "203.0.113.0/24", "200" })
	require.Eventually(t, func() bool { return fake.throttledCount.Load() > 0 }, supervisor.LivenessTimeout, supervisor.TickInterval)
	require.Regexp(t, "cannot read the address ranges(?s:.*)repeat the command", addBlock("203.0.113.0/24"))
	fake.editObjects(func() { fake.retryAfter = "" })
	require.ErrorContains(t, addBlock("203.0.113.0/24"), "would overlap")
	require.NoError(t, addBlock("192.0.2.0/24"))
}

func (n *testNode) runRinglet(arguments ...string) error {
	return supervisor.RunToCompletion(exec.Command(n.executableDirectory+"/ringlet", append(arguments, "--runtime-dir", n.directory+"/run")...))
}

// createUnreadServiceCIDR first stops the periodic reads of the agentCount agents, with one throttled request each.
func (f *fakeAPIServer) createUnreadServiceCIDR(t *testing.T, cidr string, agentCount int32) {
	f.editObjects(func() { f.serviceCIDR, f.retryAfter = cidr, "200" })
	require.Eventually(t, func() bool { return f.throttledCount.Load() >= agentCount }, supervisor.LivenessTimeout, supervisor.TickInterval)
	f.editObjects(func() { f.retryAfter = "" })
}

func TestUnreserveRefusesAServiceCIDRThatNoAgentHasRead(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	node.startPod(podSpec{}).waitUntilReady(t)
	const cidr = "198.51.100.128/25"
	require.NoError(t, node.runRinglet("reserve", cidr))
	node.fake.createUnreadServiceCIDR(t, cidr, 1)
	require.ErrorContains(t, node.runRinglet("unreserve", cidr), "would overlap the Service CIDR")
}

func TestBlockAddWithoutAnAgentRefusesANewServiceCIDR(t *testing.T) {
	t.Parallel()
	nodes, _ := startLinkedNodes(t, 2)
	nodes[0].fake.createUnreadServiceCIDR(t, "203.0.113.0/24", 2)
	require.NoError(t, os.Remove(api.GetServiceCIDRSocketPath(nodes[0].directory+"/run")))
	require.ErrorContains(t, nodes[0].runRinglet("block", "add", "203.0.113.0/24"), "would overlap the Service CIDR")
}

func TestBlockAddOnTheFallbackRefusesANewServiceCIDR(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	node.startPod(podSpec{configure: setRevision("1")}).waitUntilReady(t).stop()
	node.startPod(podSpec{ringletScript: "exit 9", configure: setRevision("2")})
	node.waitForAllocation()
	node.fake.editObjects(func() { node.fake.serviceCIDR = "203.0.113.0/24" })
	require.ErrorContains(t, node.runRinglet("block", "add", "203.0.113.0/24"), "would overlap the Service CIDR")
}

func TestServiceCIDRInsideABlockIsReportedUntilItIsReserved(t *testing.T) {
	t.Parallel()
	const cidr = "198.51.100.128/25"
	const expectedNotice = "the Service CIDR " + cidr + " overlaps"
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	running := node.startPod(podSpec{}).waitUntilReady(t)
	waitForNotice := func(isExpected bool) {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			overview, err := client.Get[api.Overview](t.Context(), running.client, api.OverviewPath)
			require.NoError(collector, err)
			assert.True(collector, supervisor.IsServing(overview.Status))
			assert.Equal(collector, isExpected, strings.Contains(strings.Join(overview.Notices, "\n"), expectedNotice))
		}, supervisor.LivenessTimeout, supervisor.TickInterval)
	}
	node.fake.editObjects(func() { node.fake.serviceCIDR = cidr })
	waitForNotice(true)
	running.waitForLog(t, expectedNotice)
	require.NoError(t, node.runRinglet("reserve", cidr))
	waitForNotice(false)
}
