package kubernetes

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ringlet/internal/api"
	"ringlet/internal/testing/prerequisite"
)

const (
	// The block is small, so that addresses are reused and move between nodes.
	blockCIDR  = "10.32.0.0/22"
	blockSize  = 1024
	oldVersion = "1.0.0"
	newVersion = "1.0.1"
	// secondReleaseNode and migratedNode each stand for another Kubernetes cluster.
	secondReleaseNode = "d-1"
	migratedNode      = "e-1"
	pluginDirectory   = "/usr/lib/cni"
	siteCount         = 3
)

var podAddressPattern = regexp.MustCompile(`inet (10\.32\.[0-9.]+)/`)

type cluster struct {
	t               *testing.T
	sharedDirectory string
	control         *machine
	// nodes holds the running nodes by name. A name is SITE-NUMBER.
	nodes map[string]*machine
	// machineIDs holds the machine ID of each future node that does not get a random one.
	machineIDs map[string]string
	// isRouted gives each site its own network of testdata/router.sh, and the nodes the images with BIRD and kube-router.
	isRouted bool
}

// startCluster starts a control plane without nodes, and builds the chart as newVersion.
func startCluster(t *testing.T) *cluster { return buildCluster(t, false) }

func buildCluster(t *testing.T, isRouted bool) *cluster {
	prerequisite.RequireRoot(t)
	prerequisite.RequirePrograms(t, "kube-apiserver", "kube-controller-manager", "kube-scheduler", "kube-proxy", "kubelet", "kubectl", "etcd", "helm",
		"containerd", "runc", "podman", "busybox", "iptables", "nft", "openssl", "findmnt", pluginDirectory+"/ptp")
	if findCgroupRoot() == "" {
		prerequisite.ReportMissing(t, "this test requires cgroup v2")
	}
	t.Parallel()
	c := &cluster{t: t, sharedDirectory: t.TempDir(), nodes: map[string]*machine{}, machineIDs: map[string]string{}, isRouted: isRouted}
	c.control = bootMachine(t, "control", c.sharedDirectory)
	build := "testdata/build-chart.sh ../.. " + newVersion
	if isRouted {
		build = "testdata/build-tools-image.sh; " + build + " localhost/tools:test"
	}
	var group errgroup.Group
	for _, command := range [][]string{{"testdata/control-plane.sh"}, {"sh", "-ec", "testdata/build-base-image.sh; " + build}} {
		group.Go(func() error {
			_, err := c.control.tryCommand(command...)
			return err
		})
	}
	require.NoError(t, group.Wait())
	return c
}

// step builds on the previous ones.
type step struct {
	name string
	run  func()
}

func (c *cluster) runSteps(steps []step) {
	for _, current := range steps {
		startTime := time.Now()
		current.run()
		c.t.Logf("%s: passed in %s", current.name, time.Since(startTime).Round(time.Second))
	}
}

func getNodeAddress(name string) string {
	return fmt.Sprint("192.0.2.", 10*int(name[0]-'a'+1)+int(name[2]-'0'))
}

// getNetwork returns the bridge of a node, and the start of the addresses on it.
func (c *cluster) getNetwork(name string) (bridge, ipv4Prefix, ipv6Prefix string) {
	if number := int(name[0] - 'a' + 1); c.isRouted {
		return fmt.Sprint("network-", number), fmt.Sprintf("172.16.%d.", number), fmt.Sprintf("2001:db8:%d::", number)
	}
	return "switch", "192.0.2.", "2001:db8::"
}

func (c *cluster) getAddress(name string) string {
	_, ipv4Prefix, _ := c.getNetwork(name)
	return ipv4Prefix + strings.TrimPrefix(getNodeAddress(name), "192.0.2.")
}

func (c *cluster) addNodes(names ...string) {
	for _, name := range names {
		c.nodes[name] = bootMachine(c.t, name, c.sharedDirectory)
		if machineID := c.machineIDs[name]; machineID != "" {
			c.nodes[name].runCommand("sh", "-c", "echo "+machineID+" >/etc/machine-id")
		}
		bridge, _, _ := c.getNetwork(name)
		// The node's PID is valid only in the test's own PID namespace.
		output, err := exec.Command("nsenter", "--target", c.control.pid, "--net",
			"ip", "link", "add", name, "up", "master", bridge, "type", "veth", "peer", "name", "eth0", "netns", c.nodes[name].pid).CombinedOutput()
		require.NoError(c.t, err, "%s", output)
	}
	c.runOnNodes(names, func(node *machine) error {
		labels := "release=first,topology.kubernetes.io/zone=" + node.name[:1]
		if node.name == secondReleaseNode || node.name == migratedNode {
			labels = "release=" + node.name
		}
		_, _, ipv6Prefix := c.getNetwork(node.name)
		_, err := node.tryCommand("testdata/node.sh", c.getAddress(node.name), labels, pluginDirectory, ipv6Prefix)
		return err
	})
	for _, name := range names {
		c.control.waitForOutput(name, "kubectl", "get", "node", name)
	}
}

// removeNode powers a node off, and deletes its Node as a cloud controller would.
func (c *cluster) removeNode(name string) {
	c.nodes[name].powerOff()
	delete(c.nodes, name)
	c.runKubectl("delete", "node", name)
	c.runKubectl("delete", "pods", "--all-namespaces", "--field-selector", "spec.nodeName="+name, "--force", "--wait=false")
}

func (c *cluster) listNodeNames() []string { return slices.Sorted(maps.Keys(c.nodes)) }

func (c *cluster) getAnyNode() *machine { return c.nodes[c.listNodeNames()[0]] }

// runOnNodes calls action for all the named nodes at once.
func (c *cluster) runOnNodes(names []string, action func(*machine) error) {
	c.t.Helper()
	var group errgroup.Group
	for _, name := range names {
		group.Go(func() error { return action(c.nodes[name]) })
	}
	require.NoError(c.t, group.Wait())
}

func (c *cluster) runKubectl(arguments ...string) string {
	c.t.Helper()
	return c.control.runCommand(append([]string{"kubectl"}, arguments...)...)
}

// runInRingletPod runs a command in the Ringlet pod of a node.
func (c *cluster) runInRingletPod(nodeName string, arguments ...string) string {
	c.t.Helper()
	pod := strings.Fields(c.runKubectl("get", "pods", "--all-namespaces", "--no-headers",
		"--selector", "app.kubernetes.io/name=ringlet", "--field-selector", "spec.nodeName="+nodeName))
	return c.runKubectl(append([]string{"--namespace", pod[0], "exec", pod[1], "--"}, arguments...)...)
}

// installChart installs or upgrades the release. Each of values is NAME=VALUE.
func (c *cluster) installChart(version string, values ...string) {
	c.control.runCommand(c.formatInstallCommand(version, values...)...)
}

func (c *cluster) formatInstallCommand(version string, values ...string) []string {
	defaults := []string{"cidr=" + blockCIDR, "maxSurge=50%", "nodeSelector.release=first", "minReadySeconds=0",
		"staticAddresses.default={" + staticAddress + ",10.64.0.0/28,fd00:32::9}"}
	return []string{"helm", "upgrade", "--install", "ringlet", c.sharedDirectory + "/ringlet-" + version + ".tgz",
		"--namespace", "kube-system", "--set", strings.Join(append(defaults, values...), ",")}
}

func (c *cluster) readClusterKey() string {
	return c.runKubectl("--namespace", "kube-system", "get", "secret", "ringlet-key", "--output", `go-template={{index .data "cluster.key" | base64decode}}`)
}

func (c *cluster) waitForRollout(arguments ...string) {
	c.t.Helper()
	c.runKubectl(append([]string{"rollout", "status", "--timeout", waitTimeout.String()}, arguments...)...)
}

func (c *cluster) waitForReadyNodes() {
	c.t.Helper()
	c.runKubectl("wait", "nodes", "--all", "--for", "condition=Ready", "--timeout", waitTimeout.String())
	c.waitForRollout("--namespace", "kube-system", "daemonset/ringlet")
	c.control.waitForOutput("", "sh", "-c", `test "$(kubectl --namespace kube-system get pods --selector app.kubernetes.io/name=ringlet --output 'jsonpath={.items[*].metadata.labels.controller-revision-hash}' | tr ' ' '\n' | sort -u | wc -l)" = 1`)
}

// queryRinglet runs the node's own ringlet command.
func queryRinglet[Reply any](node *machine, subcommand string) (reply Reply, err error) {
	output, err := node.tryCommand("/usr/local/bin/ringlet", subcommand, "--json")
	if err == nil {
		err = json.Unmarshal([]byte(output), &reply)
	}
	return reply, err
}

func getStatus(node *machine) api.Status {
	status, err := queryRinglet[api.Status](node, "status")
	require.NoError(node.t, err)
	return status
}

// requireConsistentAddresses fails at once on a duplicate in the kernels, and
// waits until each node's allocations are exactly its pods' addresses.
func (c *cluster) requireConsistentAddresses(expectedCount int) {
	c.t.Helper()
	waitUntil(c.t, func() (err error) {
		var all []string
		for _, node := range c.nodes {
			var configured, allocated []string
			// While namespaces are deleted, a listing of their directory can repeat names, as
			// `ip -all` then does, and entering one can fail. The next round corrects an omission.
			output, _ := node.tryCommand("sh", "-c", `for name in $(ls /run/netns | sort -u); do ip -netns "$name" -oneline address; done`)
			for _, match := range podAddressPattern.FindAllStringSubmatch(output, -1) {
				configured = append(configured, match[1])
			}
			list, listErr := queryRinglet[api.AllocationList](node, "allocations")
			for _, allocation := range list.Allocations {
				allocated = append(allocated, allocation.Address.String())
			}
			slices.Sort(configured)
			if slices.Sort(allocated); listErr != nil || !slices.Equal(configured, allocated) {
				err = fmt.Errorf("%s has the addresses %v and the allocations %v (%w)", node.name, configured, allocated, listErr)
			}
			all = append(all, configured...)
		}
		slices.Sort(all)
		require.Equal(c.t, all, slices.Compact(slices.Clone(all)), "an address is configured twice")
		if err == nil && len(all) != expectedCount {
			err = fmt.Errorf("%d addresses are configured, expected %d", len(all), expectedCount)
		}
		return err
	})
}

// waitUntilNodesOwnTheBlock waits until the members are the running nodes, and they own every address.
func (c *cluster) waitUntilNodesOwnTheBlock() {
	c.t.Helper()
	waitUntil(c.t, func() error {
		list, err := queryRinglet[api.MemberList](c.getAnyNode(), "members")
		var names []string
		ownedCount := 0
		for _, member := range list.Members {
			names, ownedCount = append(names, member.Name), ownedCount+member.OwnedCount
		}
		if err == nil && (!slices.Equal(names, c.listNodeNames()) || ownedCount != blockSize) {
			err = fmt.Errorf("the members %+v own %d addresses, expected %v to own %d", list.Members, ownedCount, c.listNodeNames(), blockSize)
		}
		return err
	})
	c.getAnyNode().waitForOutput("", "ringlet", "check")
}

// requireNoFailedStart reads the runtime's logs, which unlike events are never dropped.
func (c *cluster) requireNoFailedStart() {
	c.t.Helper()
	for _, node := range c.nodes {
		log, err := os.ReadFile(node.logDirectory + "/containerd.log")
		require.NoError(c.t, err)
		require.Contains(c.t, string(log), "RunPodSandbox")
		require.Empty(c.t, regexp.MustCompile("failed to setup network.*").FindAllString(string(log), -1), node.name)
	}
}
