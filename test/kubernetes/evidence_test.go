package kubernetes

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

const (
	reportScript = "../../packaging/kubernetes/report-terminated.sh"
	// reinstalledNode gets the machine ID of the node that checkCrash has reported.
	reinstalledNode = "c-5"
)

// waitForMember waits until another node has a row for the named node for which isExpected is true.
func (c *cluster) waitForMember(name string, isExpected func(api.Member) bool) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		list, err := queryRinglet[api.MemberList](c.getAnyNode(), "members")
		if err == nil && !slices.ContainsFunc(list.Members, func(member api.Member) bool { return member.Name == name && isExpected(member) }) {
			err = fmt.Errorf("%s has an unexpected row in %+v", name, list.Members)
		}
		return err
	})
}

// waitForFenceHook waits until the site of the named node has asked its fence hook about it, as a suspended host.
func (c *cluster) waitForFenceHook(name string) {
	c.t.Helper()
	c.waitForMember(name, func(member api.Member) bool { return member.State == "suspended" })
	countRuns := func() (count uint64) {
		for _, node := range c.nodes {
			if node.name[0] == name[0] && node.name != name {
				counters := getStatus(node).Counters
				count += counters["daemon.fence_hook_runs"] - counters["daemon.fence_hook_failures"]
			}
		}
		return count
	}
	// Two voters run the hook, so one of them has then completed a run.
	expectedCount := countRuns() + 3
	waitUntil(c.t, func() error {
		if count := countRuns(); count < expectedCount {
			return fmt.Errorf("the fence hook has run %d times, expected %d", count, expectedCount)
		}
		return nil
	})
}

func (c *cluster) getMachineID(name string) string {
	return c.runKubectl("get", "node", name, "--output", "jsonpath={.status.nodeInfo.machineID}")
}

func isVerified(member api.Member) bool { return member.FenceHook == "verified" }

func (c *cluster) checkCrash() {
	crashed, machineID := getStatus(c.nodes["c-2"]), c.getMachineID("c-2")
	require.NotZero(c.t, crashed.AllocationCount)
	require.Contains(c.t, c.getAnyNode().runCommand("ringlet", "members"), machineID)
	c.waitForMember("c-2", isVerified)
	c.removeNode("c-2")
	c.waitForRollout("deployment/web")

	// The deleted Node is no evidence.
	c.waitForFenceHook("c-2")
	require.Contains(c.t, c.getAnyNode().runCommand("ringlet", "ranges"), crashed.HostID)

	c.control.runCommand(reportScript, machineID)
	c.machineIDs[reinstalledNode] = machineID
	c.waitUntilNodesOwnTheBlock()
	c.requireConsistentAddresses(webPodCount)
	c.requirePodsReachEachOther()
	c.requireNoFailedStart()
}

// One node is a reported machine after its reinstallation, and another is reported by mistake. Both survive an outage.
func (c *cluster) checkStaleReports() {
	c.waitForMember("a-4", isVerified)
	c.control.runCommand(reportScript, c.getMachineID("a-4"))
	c.addNodes(reinstalledNode)
	c.waitForReadyNodes()
	c.waitForMember("a-4", func(member api.Member) bool { return member.FenceHook == "void" })

	hostIDs := map[string]string{}
	for _, name := range []string{"a-4", reinstalledNode} {
		hostIDs[name] = getStatus(c.nodes[name]).HostID
		c.nodes[name].runCommand("iptables", "--append", "INPUT", "--protocol", "tcp", "--match", "multiport", "--ports", "6790", "--jump", "DROP")
		c.nodes[name].runCommand("iptables", "--append", "INPUT", "--protocol", "udp", "--match", "multiport", "--ports", "6791", "--jump", "DROP")
	}
	for name, hostID := range hostIDs {
		c.waitForFenceHook(name)
		c.nodes[name].runCommand("iptables", "--flush", "INPUT")
		c.waitForMember(name, func(member api.Member) bool { return member.State == "active" && member.ID == hostID })
	}
	c.waitUntilNodesOwnTheBlock()
}
