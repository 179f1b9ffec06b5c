package kubernetes

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

const (
	staticAddress = "10.32.3.77"
	// webPodCount applies after the split.
	webPodCount = 30
)

func TestChartRunsAClusterThroughItsLifecycle(t *testing.T) {
	c := startCluster(t)
	c.runSteps([]step{
		{"install", c.checkInstallation},
		{"traffic and static address", c.checkStaticAddress},
		{"split", c.checkSplit},
		{"API server outage", c.checkAPIServerOutage},
		{"key rotation", c.checkKeyRotation},
		{"replacement", c.checkReplacement},
		{"crash", c.checkCrash},
		{"reset", c.checkReset},
		{"reports about running machines", c.checkStaleReports},
		{"reinstallation", c.checkReinstallation},
		{"one cluster per site", c.checkSecondRelease},
		{"growth and IPv6", c.checkGrowth},
		{"static address of another namespace", c.checkStaticAddressPolicy},
		{"lost release", c.checkCollection},
		{"migration", c.checkMigration},
	})
}

func (c *cluster) checkInstallation() {
	c.addNodes("a-1", "a-2", "b-1", "b-2", "c-1", "c-2")
	// The others found the cluster without the first node, which is not ready while its daemon cannot join.
	isolated := c.nodes["a-1"]
	isolated.runCommand("iptables", "--append", "INPUT", "--protocol", "tcp", "--match", "multiport", "--ports", "6790", "--jump", "DROP")
	c.installChart(newVersion)
	c.runKubectl("wait", "nodes/a-2", "--for", "condition=Ready", "--timeout", waitTimeout.String())
	isolated.waitForOutput("waiting", "ringlet", "status", "--json")
	require.Empty(c.t, isolated.runCommand("ls", "/etc/cni/net.d"))
	require.Contains(c.t, c.runKubectl("get", "node", "a-1"), "NotReady")
	isolated.runCommand("iptables", "--flush", "INPUT")
	c.waitForReadyNodes()

	key := c.readClusterKey()
	require.Len(c.t, key, 64)
	release := c.control.runCommand("helm", "get", "all", "ringlet", "--namespace", "kube-system")
	require.NotContains(c.t, release, key)
	require.NotContains(c.t, release, "cluster.key")

	foundingCount := 0
	for name, node := range c.nodes {
		status := getStatus(node)
		require.Equal(c.t, []string{name, name[:1], c.getRecordedClusterID()}, []string{status.Name, status.Site, status.ClusterID})
		foundingCount += strings.Count(node.readRingletLog(), `"founded the cluster","component":"agent"`)
	}
	require.Equal(c.t, 1, foundingCount)
	c.runKubectl("apply", "--filename", "testdata/web.yaml")
	c.waitForRollout("deployment/web")
	c.requirePodsReachEachOther()
	c.requireConsistentAddresses(12)
	c.control.waitForOutput("\nringlet_serving 1\n", "busybox", "wget", "-q", "-O", "-", "http://"+getNodeAddress("a-1")+":6791/metrics")
}

func (c *cluster) getRecordedClusterID() string {
	return c.runKubectl("--namespace", "kube-system", "get", "configmap", "ringlet-cluster", "--output", "jsonpath={.data.clusterID}")
}

func (c *cluster) checkStaticAddress() {
	c.runKubectl("apply", "--filename", "testdata/static.yaml")
	c.requireServiceAndEgressTraffic()
	require.Contains(c.t, c.nodes["c-1"].runCommand("ringlet", "lookup", staticAddress), "default/static")
	require.Contains(c.t, c.nodes["a-1"].runCommand("ringlet", "allocations"), "default/static")
	c.runKubectl("delete", "--filename", "testdata/static.yaml")
	for _, message := range []string{"allocated", "released"} {
		waitUntil(c.t, func() error {
			if line := fmt.Sprintf(`"msg":%q,"address":%q,"name":"default/static"`, message, staticAddress); !strings.Contains(c.nodes["a-1"].readRingletLog(), line) {
				return fmt.Errorf("the log lacks %s", line)
			}
			return nil
		})
	}
}

// The sites cannot reach each other. All reach the control plane.
func (c *cluster) checkSplit() {
	for name, node := range c.nodes {
		for peer := range c.nodes {
			if peer[0] != name[0] {
				node.runCommand("iptables", "--append", "INPUT", "--source", getNodeAddress(peer), "--jump", "DROP")
			}
		}
	}
	_, err := c.nodes["a-1"].tryCommand("busybox", "ping", "-c", "1", "-W", "1", getNodeAddress("b-1"))
	require.Error(c.t, err)
	c.runKubectl("scale", "deployment/web", fmt.Sprint("--replicas=", webPodCount))
	c.waitForRollout("deployment/web")
	c.requireConsistentAddresses(webPodCount)
	c.requireNoFailedStart()
	for _, node := range c.nodes {
		node.runCommand("iptables", "--flush", "INPUT")
	}
	c.requirePodsReachEachOther()
}

// killAgent makes the kubelet restart the Ringlet container, and waits until it has.
func killAgent(node *machine) {
	pid := node.waitForProcess("ringlet-kubernetes", "run", "")
	node.runCommand("sh", "-c", "kill -KILL "+pid)
	node.waitForProcess("ringlet-kubernetes", "run", pid)
}

func (c *cluster) checkAPIServerOutage() {
	node := c.nodes["b-1"]
	node.runCommand("iptables", "--append", "OUTPUT", "--destination", "192.0.2.1", "--jump", "REJECT")
	killAgent(node)
	node.waitForOutput("10.32.", "ringlet", "allocate", "outage")
	node.runCommand("ringlet", "release", "outage")
	node.runCommand("iptables", "--flush", "OUTPUT")
	c.waitForReadyNodes()
}

// The nodes that join later have only the new key.
func (c *cluster) checkKeyRotation() {
	node, keyFile := c.getAnyNode(), c.sharedDirectory+"/cluster.key"
	require.NoError(c.t, os.WriteFile(keyFile, []byte(c.readClusterKey()), 0o600))
	runKeyCommand := func(arguments ...string) string {
		return node.runCommand(append([]string{"ringlet", "--runtime-dir", "/nonexistent", "key", "--key-file", keyFile}, arguments...)...)
	}
	node.runCommand("ringlet", "keygen", "/run/new.key")
	oldKey := strings.Fields(runKeyCommand("list"))[0]
	newKey := strings.Fields(node.runCommand("ringlet", "key", "list", "--key-file", "/run/new.key"))[0]
	for _, step := range []struct {
		command  []string
		expected string
	}{
		{[]string{"add", "/run/new.key"}, oldKey + `","` + newKey}, {[]string{"use", newKey}, newKey + `","` + oldKey}, {[]string{"remove", oldKey}, newKey},
	} {
		runKeyCommand(step.command...)
		c.control.runCommand("sh", "-c", `kubectl --namespace kube-system create secret generic ringlet-key --from-file "$0" --dry-run=client --output yaml | kubectl replace --filename -`, keyFile)
		for _, node := range c.nodes {
			node.waitForOutput("", "grep", "-rqF", `"fingerprints":["`+step.expected+`"]`, "/var/log/pods")
		}
	}
}

func (c *cluster) checkReplacement() {
	for _, pair := range [][2][]string{{{"a-3", "b-3", "c-3"}, {"a-1", "b-1", "c-1"}}, {{"a-4", "b-4", "c-4"}, {"a-2", "b-2"}}} {
		added, retired := pair[0], pair[1]
		c.addNodes(added...)
		c.waitForReadyNodes()
		c.runKubectl(append([]string{"cordon"}, retired...)...)
		// The termination hook starts while the pods still run.
		for _, name := range retired {
			c.runKubectl("delete", "pods", "--wait=false", "--field-selector", "spec.nodeName="+name)
		}
		c.runOnNodes(retired, func(node *machine) error {
			_, err := node.tryCommand("ringlet", "leave", "--wait", waitTimeout.String())
			return err
		})
		if retired[0] == "a-1" {
			c.requireNodeStaysLeft(c.nodes["a-1"])
		}
		for _, name := range retired {
			c.removeNode(name)
		}
		c.waitForRollout("deployment/web")
		c.waitUntilNodesOwnTheBlock()
	}
	c.requireConsistentAddresses(webPodCount)
}

func (c *cluster) requireNodeStaysLeft(node *machine) {
	node.waitForOutput("1", "sh", "-c", "grep -rl 'the daemon stays stopped' /var/log/pods | wc -l")
	killAgent(node)
	node.waitForOutput("2", "sh", "-c", "grep -rl 'the daemon stays stopped' /var/log/pods | wc -l")
	_, err := node.tryCommand("ringlet", "status")
	require.ErrorContains(c.t, err, "cannot reach the daemon")
	require.Empty(c.t, node.runCommand("ls", "/etc/cni/net.d"))
	node.runCommand("ringlet", "leave", "--wait", "1s")
	c.control.waitForOutput("NotReady", "kubectl", "get", "node", node.name)
	// The node has no pod, so this needs its routes to the others.
	c.control.waitForOutput("web-", formatFetch(getNodeAddress(node.name), nodePort, "/")...)
}

// The new node joins although all founders are gone.
func (c *cluster) checkReset() {
	c.addNodes("a-5")
	c.waitForReadyNodes()
	node := c.nodes["a-5"]
	previous := getStatus(node)
	c.runInRingletPod("a-5", "ringlet-kubernetes", "offline", "ringlet", "reset")
	node.waitForOutput(`"serving"`, "ringlet", "status", "--json")
	require.NotEqual(c.t, previous.HostID, getStatus(node).HostID)
	c.getAnyNode().waitForOutput("", "ringlet", "reclaim", "--destroyed", previous.HostID)
	c.waitUntilNodesOwnTheBlock()

	node.runCommand("ringlet", "leave", "--wait", waitTimeout.String())
	node.waitForOutput("", "grep", "-rq", "the daemon stays stopped", "/var/log/pods")
	c.runInRingletPod("a-5", "ringlet-kubernetes", "offline", "ringlet", "reset")
	node.waitForOutput(`"serving"`, "ringlet", "status", "--json")
	c.waitUntilNodesOwnTheBlock()
}

// Even without its record, a reinstalled chart continues the cluster.
func (c *cluster) checkReinstallation() {
	clusterID := c.getRecordedClusterID()
	c.control.runCommand("helm", "uninstall", "ringlet", "--namespace", "kube-system")
	c.runKubectl("--namespace", "kube-system", "wait", "pods", "--all", "--for", "delete", "--timeout", waitTimeout.String())
	c.runKubectl("--namespace", "kube-system", "delete", "configmap", "ringlet-cluster")
	c.addNodes("b-5")
	c.installChart(newVersion, "settings.gc-interval=2s", "settings.gc-min-age=10s")
	c.waitForReadyNodes()
	require.Equal(c.t, clusterID, c.getRecordedClusterID())
	require.Equal(c.t, clusterID, getStatus(c.nodes["b-5"]).ClusterID)
	c.waitUntilNodesOwnTheBlock()
}

// The second release shares only what a second Kubernetes cluster would be given.
func (c *cluster) checkSecondRelease() {
	c.addNodes(secondReleaseNode)
	c.runKubectl("create", "namespace", "second")
	install := []string{"helm", "install", "ringlet", c.sharedDirectory + "/ringlet-" + newVersion + ".tgz", "--namespace", "second",
		"--set", "nodeSelector.release=" + secondReleaseNode + ",site=d,cidr=" + blockCIDR, "--set-string", "clusterID=" + c.getRecordedClusterID(),
		"--set", "extraSeeds={" + getNodeAddress("a-3") + ":6790}"}
	_, err := c.control.tryCommand(install...)
	require.ErrorContains(c.t, err, "must hold the key of the cluster to join")
	c.runKubectl("--namespace", "second", "create", "secret", "generic", "ringlet-key", "--from-file", c.sharedDirectory+"/cluster.key")
	c.control.runCommand(install...)
	c.waitForReadyNodes()
	c.runKubectl("rollout", "restart", "deployment/web")
	c.waitForRollout("deployment/web")
	c.requireConsistentAddresses(webPodCount)
	c.requirePodsReachEachOther()
	status := getStatus(c.nodes[secondReleaseNode])
	require.Equal(c.t, "d", status.Site)
	require.NotZero(c.t, status.AllocationCount)

	c.runKubectl("delete", "deployment/web")
	c.requireConsistentAddresses(0)
}

// The address is free, as it is between two pods of its own namespace.
func (c *cluster) checkStaticAddressPolicy() {
	c.runStaticPod("second", "other", "a-3", staticAddress)
	c.control.waitForOutput(`the namespace "second" may not request the static address `+staticAddress, "kubectl", "--namespace", "second", "describe", "pod", "other")
	c.runKubectl("--namespace", "second", "delete", "pod", "other")
}

// Without the runtime's list of pods, collection would take an hour. The step takes up to a minute,
// because the runtime lists a stopped sandbox until the kubelet's periodic garbage collection removes it.
func (c *cluster) checkCollection() {
	node := c.nodes["b-3"]
	id := getOnlyAllocationID(node)
	node.waitForOutput("", "grep", "-rqF", id+`":"/run/containerd/containerd.sock"`, "/var/lib/ringlet")
	node.runCommand("sh", "-c", "mv /opt/cni/bin/ringlet-veth /opt/cni && cp /bin/true /opt/cni/bin/ringlet-veth")
	c.runKubectl("delete", "pod", "second")
	waitUntil(c.t, func() error {
		if status := getStatus(node); status.AllocationCount != 0 || status.Counters["gc.released"] == 0 {
			return fmt.Errorf("%s has not been collected", id)
		}
		return nil
	})
	node.runCommand("mv", "/opt/cni/ringlet-veth", "/opt/cni/bin")
}

func getOnlyAllocationID(node *machine) string {
	list, err := queryRinglet[api.AllocationList](node, "allocations")
	require.NoError(node.t, err)
	require.Len(node.t, list.Allocations, 1)
	return list.Allocations[0].ID
}

// A cluster of one node, on another block, imports the records of host-local.
func (c *cluster) checkMigration() {
	c.addNodes(migratedNode)
	node := c.nodes[migratedNode]
	node.runCommand("sh", "-c", `mkdir -p /var/lib/cni/networks/pods && printf 'old\r\neth0' >/var/lib/cni/networks/pods/10.48.0.9`)
	c.control.runCommand("helm", "install", "ringlet", c.sharedDirectory+"/ringlet-"+newVersion+".tgz", "--namespace", "migrated", "--create-namespace",
		"--set", "import=true,cidr=10.48.0.0/24,nodeSelector.release="+migratedNode)
	c.control.waitForOutput("clusterID", "kubectl", "--namespace", "migrated", "get", "configmap", "ringlet-cluster", "--output", "yaml")
	node.waitForOutput("", "sh", "-c", "grep -l RINGLET_CLUSTER_ID=[0-9a-f] /proc/$(busybox pidof ringlet)/environ")
	node.waitForOutput(`"importing"`, "ringlet", "status", "--json")
	c.runInRingletPod(migratedNode, "ringlet", "import", "/var/lib/cni/networks/pods")
	require.Empty(c.t, node.runCommand("ls", "/etc/cni/net.d"))
	c.runInRingletPod(migratedNode, "ringlet", "import", "--finish")
	c.waitForReadyNodes()
	require.Contains(c.t, node.runCommand("ringlet", "lookup", "10.48.0.9"), "cni/pods/old/eth0")
}
