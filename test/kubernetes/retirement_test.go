package kubernetes

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

const (
	// reuseTimeout is the promised time from a confirmed termination to the reuse of the machine's addresses.
	reuseTimeout  = 10 * time.Second
	churnPodCount = 3
)

// controller plays Karpenter or a provider of Cluster API, with the requests that their source makes.
type controller struct{ resource, finalizer, userName string }

var (
	karpenter = controller{"nodeclaims", "karpenter.sh/termination", "system:serviceaccount:kube-system:karpenter"}
	provider  = controller{"dockermachines", "dockermachine.infrastructure.cluster.x-k8s.io", "system:serviceaccount:capd:manager"}
)

func TestAutoscaledNodesReturnTheirSpace(t *testing.T) {
	c := startCluster(t)
	c.runSteps([]step{
		{"install", func() {
			c.runKubectl("apply", "--filename", "testdata/machines.yaml")
			c.addNodes("a-1", "a-2", "a-3")
			c.installChart(newVersion, "termination.controller=kube-system/karpenter", "staticAddresses.default={10.32.3.16/28}",
				"resources.requests.cpu=10m")
			c.waitForReadyNodes()
			c.getAnyNode().waitForOutput("", "ringlet", "reserve", "--static", "10.32.3.16/28")
			for _, name := range c.listNodeNames() {
				c.createNodeClaim(name)
			}
		}},
		{"taint", c.checkRemovalTaint},
		{"replacement under load", c.checkAutoscaledReplacement},
		{"stable addresses through a drain", c.checkStableAddressesThroughADrain},
		{"stable address on an unreachable node", c.checkStableAddressOfUnreachableNode},
		{"no evidence", c.checkUnconfirmedDeletions},
		{"Cluster API", c.checkClusterAPI},
		{"uninstallation", func() {
			_, err := c.control.tryCommand(c.formatInstallCommand(newVersion)...)
			require.ErrorContains(t, err, "to stop reporting these terminations")
			c.control.runCommand("helm", "uninstall", "ringlet", "--namespace", "kube-system")
			require.NotContains(t, c.runKubectl("get", "nodeclaims", "--output", "jsonpath={..finalizers}"), "ringlet")
		}},
	})
}

func (c *cluster) applyManifest(manifest string) {
	c.control.runCommand("sh", "-ec", `echo "$0" | kubectl apply --filename -`, manifest)
}

// createNodeClaim returns once Ringlet has bound the NodeClaim to the node, and its fence hook knows the machine.
func (c *cluster) createNodeClaim(name string) {
	c.runKubectl("patch", "node", name, "--patch", `{"spec": {"providerID": "test:///`+name+`"}}`)
	c.applyManifest(fmt.Sprintf(`{"apiVersion": "karpenter.sh/v1", "kind": "NodeClaim",
		"metadata": {"name": %q, "finalizers": [%q]}, "status": {"providerID": "test:///%[1]s"}}`, name, karpenter.finalizer))
	c.control.waitForOutput(c.getMachineID(name), "kubectl", "get", "nodeclaims", name, "--output", "yaml")
	c.waitForMember(name, isVerified)
}

// removeFinalizer removes the controller's finalizer, which is the first, as userName.
func (c *cluster) removeFinalizer(owner controller, name, userName string) error {
	_, err := c.control.tryCommand("kubectl", "--as", userName, "--as-group", "system:masters", "patch", owner.resource, name, "--type", "json",
		"--patch", `[{"op": "test", "path": "/metadata/finalizers/0", "value": "`+owner.finalizer+`"}, {"op": "remove", "path": "/metadata/finalizers/0"}]`)
	return err
}

func (c *cluster) waitForDeletion(owner controller, name string) {
	c.runKubectl("wait", owner.resource, name, "--for", "delete", "--timeout", waitTimeout.String())
}

func (c *cluster) readReports() string {
	return c.runKubectl("--namespace", "kube-system", "get", "configmap", "ringlet-terminated", "--output", "jsonpath={.data}")
}

// confirmTermination requires that the running nodes own the whole block within reuseTimeout.
func (c *cluster) confirmTermination(owner controller, name string) {
	startTime := time.Now()
	require.NoError(c.t, c.removeFinalizer(owner, name, owner.userName))
	waitUntil(c.t, func() error {
		ownedCount := 0
		for _, node := range c.nodes {
			ownedCount += getStatus(node).OwnedCount
		}
		if ownedCount != blockSize {
			return fmt.Errorf("the running nodes have adopted %d of %d addresses", ownedCount, blockSize)
		}
		return nil
	})
	duration := time.Since(startTime)
	c.t.Logf("the space of %s was reusable %s after its confirmed termination", name, duration.Round(10*time.Millisecond))
	require.Less(c.t, duration, reuseTimeout)
	c.waitForDeletion(owner, name)
	c.waitUntilNodesOwnTheBlock()
}

func (c *cluster) waitForStatus(name string, isExpected func(api.Status) bool) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		if status := getStatus(c.nodes[name]); !isExpected(status) {
			return fmt.Errorf("%s has the unexpected status %+v", name, status)
		}
		return nil
	})
}

func isDrained(status api.Status) bool { return status.IsDrained && status.FreeCount == 0 }

func (c *cluster) checkRemovalTaint() {
	c.runKubectl("taint", "node", "a-1", "ToBeDeletedByClusterAutoscaler=1:NoSchedule")
	c.waitForStatus("a-1", isDrained)
	c.runKubectl("run", "agent", "--image", "localhost/busybox:test", "--overrides", `{"spec": {"nodeName": "a-1", "terminationGracePeriodSeconds": 1}}`)
	c.requireConsistentAddresses(1)
	_, err := c.nodes["a-1"].tryCommand("ringlet", "leave")
	require.ErrorContains(c.t, err, "default/agent")
	c.runKubectl("delete", "pod", "agent")
	c.waitForStatus("a-1", func(status api.Status) bool { return isDrained(status) && status.AllocationCount == 0 })
	c.runKubectl("taint", "node", "a-1", "ToBeDeletedByClusterAutoscaler-")
	c.waitForStatus("a-1", func(status api.Status) bool { return !status.IsDrained && status.FreeCount > 0 })
}

// startChurn replaces the pods of a Deployment until stop is called.
func (c *cluster) startChurn() (stop func()) {
	c.runKubectl("apply", "--filename", "testdata/churn.yaml")
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Second) {
			// A pod may be gone before its deletion.
			_, _ = c.control.tryCommand("kubectl", "delete", "pods", "--selector", "app=churn", "--wait=false")
		}
	})
	return func() {
		cancel()
		group.Wait()
		c.waitForRollout("deployment/churn")
		c.requireConsistentAddresses(churnPodCount)
		c.runKubectl("delete", "deployment/churn", "--cascade=foreground")
	}
}

// The first node is drained as for a consolidation. The second vanishes with its pods and its free space.
func (c *cluster) checkAutoscaledReplacement() {
	stopChurn := c.startChurn()
	for _, pair := range [][2]string{{"a-4", "a-1"}, {"a-5", "a-2"}} {
		added, retired := pair[0], pair[1]
		c.addNodes(added)
		c.waitForReadyNodes()
		c.createNodeClaim(added)
		heldAddress := strings.Split(c.nodes[retired].runCommand("ringlet", "allocate", "held"), "/")[0]
		c.runKubectl("delete", "nodeclaims", retired, "--wait=false")
		if retired == "a-1" {
			c.runKubectl("taint", "node", retired, "karpenter.sh/disrupted:NoSchedule")
			c.runKubectl("drain", retired, "--ignore-daemonsets")
			c.waitForStatus(retired, isDrained)
		}
		c.removeNode(retired)
		c.confirmTermination(karpenter, retired)
		c.nodes[added].runCommand("ringlet", "allocate", "reused", "--address", heldAddress)
		c.nodes[added].runCommand("ringlet", "release", "reused")
		c.waitForRollout("--namespace", "kube-system", "deployment/ringlet-termination")
	}
	stopChurn()
	c.requireNoFailedStart()
}

// Each of these ends an object of the running node a-5.
func (c *cluster) checkUnconfirmedDeletions() {
	const name = "a-5"
	machineID := c.getMachineID(name)
	requireNoReport := func() {
		c.waitForDeletion(karpenter, name)
		require.NotContains(c.t, c.readReports(), machineID)
		c.createNodeClaim(name)
	}
	c.runKubectl("delete", "nodeclaims", name, "--wait=false")
	require.ErrorContains(c.t, c.removeFinalizer(karpenter, name, "admin"), "remove Ringlet's finalizer with it")
	c.runKubectl("patch", "nodeclaims", name, "--type", "merge", "--patch", `{"metadata": {"finalizers": null}}`)
	requireNoReport()

	// The finalizer is removed by hand during a gap in the policy, which no reporter observes.
	c.runKubectl("--namespace", "kube-system", "scale", "deployment/ringlet-termination", "--replicas=0")
	c.runKubectl("--namespace", "kube-system", "wait", "pods", "--selector", "app.kubernetes.io/name=ringlet-termination", "--for", "delete")
	const binding = "validatingadmissionpolicybinding/ringlet-termination-kube-system"
	c.control.runCommand("sh", "-ec", `kubectl get "$0" --output yaml >/run/binding.yaml; kubectl delete "$0"`, binding)
	c.runKubectl("delete", "nodeclaims", name, "--wait=false")
	waitUntil(c.t, func() error { return c.removeFinalizer(karpenter, name, "admin") })
	c.runKubectl("create", "--filename", "/run/binding.yaml")
	c.runKubectl("--namespace", "kube-system", "scale", "deployment/ringlet-termination", "--replicas=2")
	requireNoReport()
}

// One API server stands for both the management cluster and the workload cluster.
func (c *cluster) checkClusterAPI() {
	c.runKubectl("create", "secret", "generic", "shop-kubeconfig", "--from-file", "value="+c.sharedDirectory+"/kubeconfig")
	c.control.runCommand("sh", "-ec", `helm template "$0" --namespace default --show-only templates/termination.yaml --set "$1" | kubectl apply --filename -`,
		c.sharedDirectory+"/ringlet-"+newVersion+".tgz", "termination.controller=capd/manager,termination.clusterAPI.cluster=default/shop,"+
			"termination.clusterAPI.resource=dockermachines.v1beta2.infrastructure.cluster.x-k8s.io,"+
			"termination.clusterAPI.workloadNamespace=kube-system,termination.clusterAPI.finalizer="+provider.finalizer)
	const name = "a-5"
	for _, entry := range [][2]string{{"foreign", "mail"}, {name, "shop"}} {
		c.applyManifest(fmt.Sprintf(`{"apiVersion": "infrastructure.cluster.x-k8s.io/v1beta2", "kind": "DockerMachine", "metadata": {
			"name": %q, "labels": {"cluster.x-k8s.io/cluster-name": %q}, "finalizers": [%q],
			"ownerReferences": [{"apiVersion": "cluster.x-k8s.io/v1beta2", "kind": "Machine", "name": %[1]q, "uid": "1"}]},
			"spec": {"providerID": "test:///%[4]s"}}`, entry[0], entry[1], provider.finalizer, name))
	}
	machineID := c.getMachineID(name)
	c.control.waitForOutput(machineID, "kubectl", "get", provider.resource, name, "--output", "yaml")
	require.NotContains(c.t, c.runKubectl("get", provider.resource, "foreign", "--output", "yaml"), machineID)

	c.addNodes("a-6")
	c.waitForReadyNodes()
	c.runKubectl("delete", provider.resource, name, "--wait=false")
	c.removeNode(name)
	// The machine is powered off, its Node is gone, and the deletion of its object has begun.
	c.waitForFenceHook(name)
	require.NotContains(c.t, c.readReports(), machineID)
	c.confirmTermination(provider, name)
}
