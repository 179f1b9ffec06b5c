package kubernetes

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/recorder"
	"ringlet/internal/testing/testbed/trace"
)

var paymentsCIDR, batchCIDR = netip.MustParsePrefix("10.32.2.0/29"), netip.MustParsePrefix("10.32.2.16/28")

func TestNamespacesAndPodsUseTheChartsPools(t *testing.T) {
	c := startCluster(t)
	listRingletPods := func() string {
		return c.runKubectl("--namespace", "kube-system", "get", "pods", "--selector", "app.kubernetes.io/name=ringlet", "--output",
			"jsonpath={.items[*].metadata.uid} {.items[*].status.containerStatuses[*].restartCount}")
	}
	var r *podRecorder
	c.runSteps([]step{
		{"declaration", func() {
			c.addNodes("a-1", "b-1")
			c.installChart(newVersion)
			c.waitForReadyNodes()
			before := listRingletPods()
			for _, namespace := range []string{"shop", "other"} {
				c.runKubectl("create", "namespace", namespace)
			}
			c.runKubectl("annotate", "namespace", "shop", "ringlet/pool=payments")
			c.runPoolPod("shop", "premature", "a-1", "")
			c.control.waitForOutput(`the namespace "shop" may not use the pool "payments"`,
				"kubectl", "--namespace", "shop", "describe", "pod", "premature")
			c.runKubectl("--namespace", "shop", "delete", "pod", "premature")
			r = newPodRecorder(c)
			var endCommands []func()
			for name, cidr := range map[string]netip.Prefix{"payments": paymentsCIDR, "batch": batchCIDR} {
				record, end := r.BeginAction(trace.Command, "a-1")
				record.Arguments, endCommands = []string{"pool", "add", name, cidr.String()}, append(endCommands, end)
			}
			c.installChart(newVersion, "pools[0].name=payments", "pools[0].cidrs={"+paymentsCIDR.String()+"}", "pools[0].namespaces={shop}",
				"pools[1].name=batch", "pools[1].cidrs={"+batchCIDR.String()+"}", "pools[1].namespaces={shop}")
			for _, node := range c.nodes {
				node.waitForOutput("2", "sh", "-c", "ringlet pool list | grep -cw active")
			}
			for _, end := range endCommands {
				end()
			}
			require.Equal(t, before, listRingletPods())
			_, err := c.nodes["a-1"].tryCommand("ringlet", "pool", "remove", "batch")
			require.ErrorContains(t, err, "would add it again")
		}},
		{"selection", func() {
			r.waitForPods(r.startPod("shop", "by-namespace", "a-1", ""), r.startPod("shop", "by-pod", "b-1", "batch"),
				r.startPod("other", "plain", "a-1", ""))
		}},
		{"pool of another tenant", func() {
			c.runPoolPod("other", "intruder", "b-1", "payments")
			c.control.waitForOutput(`the namespace "other" may not use the pool "payments"`,
				"kubectl", "--namespace", "other", "describe", "pod", "intruder")
			c.runKubectl("--namespace", "other", "delete", "pod", "intruder")
		}},
		{"API server outage", c.checkSandboxRestartWithoutAPIServer},
		{"split", func() { r.checkSplit() }},
		{"full pool", func() { r.checkFullPool() }},
		{"history", func() { r.RequireCleanHistory() }},
	})
}

// checkSandboxRestartWithoutAPIServer also restarts the agent, and then finds no pool change possible on that node.
func (c *cluster) checkSandboxRestartWithoutAPIServer() {
	node := c.nodes["b-1"]
	c.runPoolPod("shop", "restarting", "b-1", "batch")
	c.waitForPodAddress("shop", "restarting")
	listAllocations := func() []api.Allocation {
		list, _ := client.Get[api.AllocationList](c.t.Context(), client.New("/proc/"+node.pid+"/root/run/ringlet"), api.AllocationsPath)
		return slices.DeleteFunc(list.Allocations, func(listed api.Allocation) bool { return listed.Name != "shop/restarting" })
	}
	previousID := listAllocations()[0].ID
	node.runCommand("iptables", "--append", "OUTPUT", "--destination", "192.0.2.1", "--jump", "REJECT")
	killAgent(node)
	node.waitForOutput("10.32.", "ringlet", "allocate", "outage")
	node.runCommand("ringlet", "release", "outage")
	node.waitForOutput("shop/restarting", "cat", "/var/lib/ringlet/kubernetes-pods.json")
	node.runCommand("ctr", "--namespace", "k8s.io", "tasks", "kill", "--signal", "KILL", strings.Split(previousID, "/")[2])
	waitUntil(c.t, func() error {
		current := listAllocations()
		if len(current) != 1 || current[0].ID == previousID || !batchCIDR.Contains(current[0].Address) {
			return fmt.Errorf("the pod has the allocations %v, expected a new one in %s", current, batchCIDR)
		}
		return nil
	})
	_, err := node.tryCommand("ringlet", "pool", "remove", "batch")
	require.ErrorContains(c.t, err, "cannot tell whether")
	node.runCommand("iptables", "--flush", "OUTPUT")
	c.runKubectl("--namespace", "shop", "delete", "pod", "restarting")
}

// podRecorder records the pods' addresses as Kubernetes reports them.
type podRecorder struct {
	*cluster
	*recorder.Recorder
	// paymentsPods are the running pods of the pool payments.
	paymentsPods []*recordedPod
}

type recordedPod struct {
	namespace, name string
	record          *history.Record
	endRecord       func()
}

// newPodRecorder must precede the first pod. Each node is a site.
func newPodRecorder(c *cluster) *podRecorder {
	var hosts []recorder.Host
	for _, name := range c.listNodeNames() {
		hosts = append(hosts, recorder.Host{Name: name, Site: name[:1], Client: c.nodes[name].newClient()})
	}
	return &podRecorder{cluster: c, Recorder: recorder.New(c.t, blockCIDR, hosts)}
}

func (m *machine) newClient() localapi.Client {
	return localapi.Client{SocketPath: "/proc/" + m.pid + "/root/run/ringlet/ringlet.sock"}
}

// startPod does not wait for the pod. An empty annotation means the namespace's pool.
func (r *podRecorder) startPod(namespace, name, nodeName, annotation string) *recordedPod {
	pod := &recordedPod{namespace: namespace, name: name}
	pod.record, pod.endRecord = r.BeginAction(trace.Allocate, nodeName)
	if namespace == "shop" {
		pod.record.Pool = cmp.Or(annotation, "payments")
	}
	r.runPoolPod(namespace, name, nodeName, annotation)
	return pod
}

// startPaymentsPods starts count pods whose names begin with prefix.
func (r *podRecorder) startPaymentsPods(prefix, nodeName string, count int) (pods []*recordedPod) {
	for index := range count {
		pods = append(pods, r.startPod("shop", fmt.Sprint(prefix, "-", index), nodeName, ""))
	}
	return pods
}

// waitForPods records each pod's address, under the ID of the node's allocation of it.
func (r *podRecorder) waitForPods(pods ...*recordedPod) {
	for _, pod := range pods {
		address := r.waitForPodAddress(pod.namespace, pod.name)
		allocations, err := r.nodes[pod.record.Host].newClient().ListAllocations()
		require.NoError(r.t, err)
		index := slices.IndexFunc(allocations, func(listed localapi.Allocation) bool { return listed.Address == address })
		require.GreaterOrEqual(r.t, index, 0, "%s has %s, which its node has not allocated", pod.name, address)
		pod.record.Container, pod.record.Outcome, pod.record.Address = allocations[index].ID, localapi.OK, address
		pod.endRecord()
		if pod.record.Pool == "payments" {
			r.paymentsPods = append(r.paymentsPods, pod)
		}
	}
}

// startRefusedPod returns a pod of the pool payments that has the event of a refusal, and that the kubelet retries.
func (r *podRecorder) startRefusedPod(name, nodeName string) (pod *recordedPod) {
	r.RecordAction(trace.Allocate, nodeName, func(record *history.Record) {
		pod = r.startPod("shop", name, nodeName, "")
		r.control.waitForOutput(`no free address in pool "payments"`, "kubectl", "--namespace", "shop", "describe", "pod", name)
		record.Container, record.Pool, record.Outcome = name, "payments", localapi.NoSpace
	})
	return pod
}

func (r *podRecorder) countFreePayments(nodeName string) int {
	pools := getStatus(r.nodes[nodeName]).Pools
	return pools[slices.IndexFunc(pools, func(pool api.PoolStatus) bool { return pool.Name == "payments" })].FreeCount
}

// checkSplit uses up the share of site b. Its next pod starts by itself after the heal.
func (r *podRecorder) checkSplit() {
	r.RecordAction(trace.Partition, "", func(record *history.Record) {
		record.Groups = [][]string{{"a"}, {"b"}}
		for name, peerName := range map[string]string{"a-1": "b-1", "b-1": "a-1"} {
			r.nodes[name].runCommand("iptables", "--append", "INPUT", "--source", getNodeAddress(peerName), "--jump", "DROP")
		}
	})
	share := r.countFreePayments("b-1")
	require.Positive(r.t, share)
	require.Greater(r.t, r.countFreePayments("a-1"), 1)
	r.waitForPods(append(r.startPaymentsPods("split-b", "b-1", share), r.startPod("shop", "split-a", "a-1", ""),
		r.startPod("other", "split-plain", "b-1", ""))...)
	refused := r.startRefusedPod("beyond-share", "b-1")
	r.RecordAction(trace.Heal, "", func(*history.Record) {
		for _, node := range r.nodes {
			node.runCommand("iptables", "--flush", "INPUT")
		}
	})
	r.WaitForAgreement()
	r.waitForPods(refused)
}

// checkFullPool moves the only free address from site a to a pod that waits in site b.
func (r *podRecorder) checkFullPool() {
	const paymentsSize, otherPodCount = 8, 3
	r.waitForPods(r.startPaymentsPods("filler", "a-1", paymentsSize-len(r.paymentsPods))...)
	refused, deleted := r.startRefusedPod("waiting", "b-1"), r.paymentsPods[0]
	r.RecordAction(trace.Release, deleted.record.Host, func(record *history.Record) {
		r.runKubectl("--namespace", "shop", "delete", "pod", deleted.name)
		record.Container, record.Outcome = deleted.record.Container, localapi.OK
	})
	r.waitForPods(refused)
	require.Equal(r.t, deleted.record.Address, refused.record.Address)
	r.requireConsistentAddresses(paymentsSize + otherPodCount)
}

// runPoolPod gives the pod the annotation ringlet/pool, unless pool is empty.
func (c *cluster) runPoolPod(namespace, name, nodeName, pool string) {
	arguments := []string{"kubectl", "--namespace", namespace, "run", name, "--image", "localhost/busybox:test",
		"--overrides", fmt.Sprintf(`{"spec": {"nodeName": %q, "terminationGracePeriodSeconds": 1}}`, nodeName)}
	if pool != "" {
		arguments = append(arguments, "--annotations", "ringlet/pool="+pool)
	}
	c.control.waitForOutput("", append(arguments, "--command", "--", "serve-http")...)
}

func (c *cluster) waitForPodAddress(namespace, name string) netip.Addr {
	arguments := []string{"kubectl", "--namespace", namespace, "get", "pod", name, "--output", "jsonpath={.status.podIP}"}
	c.control.waitForOutput("10.32.", arguments...)
	return netip.MustParseAddr(strings.TrimSpace(c.control.runCommand(arguments...)))
}
