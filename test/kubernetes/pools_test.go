package kubernetes

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var paymentsCIDR, batchCIDR = netip.MustParsePrefix("10.32.2.0/29"), netip.MustParsePrefix("10.32.2.16/28")

func TestNamespacesAndPodsUseTheChartsPools(t *testing.T) {
	c := startCluster(t)
	listRingletPods := func() string {
		return c.runKubectl("--namespace", "kube-system", "get", "pods", "--selector", "app.kubernetes.io/name=ringlet", "--output",
			"jsonpath={.items[*].metadata.uid} {.items[*].status.containerStatuses[*].restartCount}")
	}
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
			c.installChart(newVersion, "pools[0].name=payments", "pools[0].cidrs={"+paymentsCIDR.String()+"}", "pools[0].namespaces={shop}",
				"pools[1].name=batch", "pools[1].cidrs={"+batchCIDR.String()+"}", "pools[1].namespaces={shop}")
			for _, node := range c.nodes {
				node.waitForOutput("2", "sh", "-c", "ringlet pool list | grep -cw active")
				node.waitForOutput("namespacePools", "cat", "/etc/cni/net.d/10-ringlet.conflist")
			}
			require.Equal(t, before, listRingletPods())
		}},
		{"selection", func() {
			c.runPoolPod("shop", "by-namespace", "a-1", "")
			c.runPoolPod("shop", "by-pod", "b-1", "batch")
			c.runPoolPod("other", "plain", "a-1", "")
			require.True(t, paymentsCIDR.Contains(c.waitForPodAddress("shop", "by-namespace")))
			require.True(t, batchCIDR.Contains(c.waitForPodAddress("shop", "by-pod")))
			plain := c.waitForPodAddress("other", "plain")
			require.False(t, paymentsCIDR.Contains(plain) || batchCIDR.Contains(plain), plain)
		}},
		{"pool of another tenant", func() {
			c.runPoolPod("other", "intruder", "b-1", "payments")
			c.control.waitForOutput(`the namespace "other" may not use the pool "payments"`,
				"kubectl", "--namespace", "other", "describe", "pod", "intruder")
			c.runKubectl("--namespace", "other", "delete", "pod", "intruder")
		}},
		{"split and API server outage", func() {
			node := c.nodes["b-1"]
			node.runCommand("iptables", "--append", "OUTPUT", "--destination", "192.0.2.1", "--jump", "REJECT")
			killAgent(node)
			node.waitForOutput("10.32.", "ringlet", "allocate", "outage")
			node.runCommand("ringlet", "release", "outage")
			require.Contains(t, node.runCommand("cat", "/etc/cni/net.d/10-ringlet.conflist"), `"pool":"payments"`)
			node.runCommand("iptables", "--flush", "OUTPUT")
			node.runCommand("iptables", "--append", "INPUT", "--source", getNodeAddress("a-1"), "--jump", "DROP")
			c.runPoolPod("shop", "cut-off", "b-1", "")
			require.True(t, paymentsCIDR.Contains(c.waitForPodAddress("shop", "cut-off")))
			node.runCommand("iptables", "--flush", "INPUT")
		}},
		{"full pool", func() {
			for index := range 6 {
				c.runPoolPod("shop", fmt.Sprint("filler-", index), "a-1", "")
			}
			for index := range 6 {
				require.True(t, paymentsCIDR.Contains(c.waitForPodAddress("shop", fmt.Sprint("filler-", index))))
			}
			c.runPoolPod("shop", "waiting", "b-1", "")
			c.control.waitForOutput(`no free address in pool "payments"`, "kubectl", "--namespace", "shop", "describe", "pod", "waiting")
			freed := c.waitForPodAddress("shop", "filler-0")
			c.runKubectl("--namespace", "shop", "delete", "pod", "filler-0")
			require.Equal(t, freed, c.waitForPodAddress("shop", "waiting"))
			c.requireConsistentAddresses(8 + 2)
		}},
	})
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
