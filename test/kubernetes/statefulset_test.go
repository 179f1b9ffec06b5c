package kubernetes

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/stretchr/testify/require"
)

// replicaAddresses follow from the annotation in testdata/statefulset.yaml.
var replicaAddresses = []string{"10.32.3.16", "10.32.3.17", "10.32.3.18", "10.32.3.19", "10.32.3.25"}

// requireStableAddresses waits until each replica answers at its own address, from every node.
func (c *cluster) requireStableAddresses() {
	c.t.Helper()
	c.control.waitForOutput(strings.Join(replicaAddresses, " "), "kubectl", "get", "pods", "--selector", "app=db", "--output", "jsonpath={..status.podIP}")
	for ordinal, address := range replicaAddresses {
		for _, node := range c.nodes {
			node.waitForOutput(fmt.Sprint("db-", ordinal), formatFetch(address, "80", "/")...)
		}
	}
	c.requireConsistentAddresses(len(replicaAddresses))
}

func (c *cluster) getNodeOfPod(name string) string {
	return c.runKubectl("get", "pod", name, "--output", "jsonpath={.spec.nodeName}")
}

func (c *cluster) checkStableAddressesThroughADrain() {
	c.runKubectl("apply", "--filename", "testdata/statefulset.yaml")
	c.requireStableAddresses()
	for _, name := range c.listNodeNames() {
		c.runKubectl("taint", "node", name, "karpenter.sh/disrupted:NoSchedule")
		c.runKubectl("drain", name, "--ignore-daemonsets")
		c.waitForRollout("statefulset/db")
		c.requireStableAddresses()
		require.Zero(c.t, getStatus(c.nodes[name]).AllocationCount)
		c.runKubectl("uncordon", name)
		c.runKubectl("taint", "node", name, "karpenter.sh/disrupted-")
	}
	c.requireNoFailedStart()
}

// waitForRefusal waits until the current pod of that name has an event that names its address's unreachable owner.
func (c *cluster) waitForRefusal(podName, ownerName string) {
	c.t.Helper()
	pattern := regexp.MustCompile(`FailedCreatePodSandBox.*its owner \W+` + ownerName + `\W.*has not granted it.*`)
	waitUntil(c.t, func() error {
		description, err := c.control.tryCommand("kubectl", "describe", "pod", podName)
		if event := pattern.FindString(description); event != "" {
			c.t.Log(event)
			return nil
		}
		return fmt.Errorf("%s has no event about %s: %s: %w", podName, ownerName, description, err)
	})
	require.Empty(c.t, c.runKubectl("get", "pod", podName, "--output", "jsonpath={.status.podIP}"))
}

func (c *cluster) checkStableAddressOfUnreachableNode() {
	// a-5 stays for the later steps.
	podName := strings.Fields(c.runKubectl("get", "pods", "--selector", "app=db", "--field-selector", "spec.nodeName!=a-5", "--output", "jsonpath={..metadata.labels.statefulset\\.kubernetes\\.io/pod-name}"))[0]
	previous := c.getNodeOfPod(podName)
	c.runKubectl("cordon", previous, "a-5")
	c.nodes[previous].runCommand("iptables", "--append", "INPUT", "--protocol", "tcp", "--match", "multiport", "--ports", "6790", "--jump", "DROP")
	c.nodes[previous].runCommand("iptables", "--append", "INPUT", "--protocol", "udp", "--match", "multiport", "--ports", "6791", "--jump", "DROP")
	c.runKubectl("delete", "pod", podName)
	c.waitForRefusal(podName, previous)
	c.nodes[previous].runCommand("iptables", "--flush", "INPUT")
	c.runKubectl("uncordon", previous, "a-5")
	c.requireStableAddresses()

	previous = c.getNodeOfPod(podName)
	c.addNodes("a-7")
	c.waitForReadyNodes()
	c.runKubectl("delete", "nodeclaims", previous, "--wait=false")
	c.removeNode(previous)
	c.waitForRefusal(podName, previous)
	c.confirmTermination(karpenter, previous)
	c.requireStableAddresses()
	c.runKubectl("delete", "statefulset/db", "--cascade=foreground")
}
