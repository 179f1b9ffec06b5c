package kubernetes

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ringlet/internal/testing/prerequisite"
)

// haltObservationTime exceeds the time in which a pod turns unready, and the DaemonSet controller reacts.
const haltObservationTime = 20 * time.Second

// upgradePoolValues is part of each revision, so that the namespace shop starts pods in a pool throughout.
const upgradePoolValues = "pools[0].name=payments,pools[0].cidrs={10.32.2.0/24},pools[0].namespaces={shop}"

func TestChartUpgradesTheReleasedChart(t *testing.T) {
	c := startCluster(t)
	c.control.runCommand("testdata/build-chart.sh", prerequisite.ExtractSource(t, c.sharedDirectory, prerequisite.LatestRelease), oldVersion)
	var stopLoad func()
	c.runSteps([]step{
		{"install the released chart", func() {
			c.addNodes("a-1", "b-1", "c-1")
			c.runKubectl("create", "namespace", "shop")
			c.runKubectl("annotate", "namespace", "shop", "ringlet/pool=payments")
			c.installChart(oldVersion, "routing.mode=direct", upgradePoolValues)
			c.waitForReadyNodes()
			for _, node := range c.nodes {
				node.waitForOutput("active", "ringlet", "pool", "list")
			}
			c.runPoolPod("shop", "earlier", "a-1", "")
			c.waitForPodAddress("shop", "earlier")
			c.runKubectl("--namespace", "shop", "apply", "--filename", "testdata/churn.yaml")
			c.runKubectl("apply", "--filename", "testdata/web.yaml", "--filename", "testdata/churn.yaml", "--filename", "testdata/static.yaml")
			c.waitForRollout("deployment/web")
			c.requireServiceAndEgressTraffic()
			require.Contains(t, c.nodes["a-1"].runCommand("nft", "list", "ruleset"), staticAddress)
			stopLoad = c.startLoad()
		}},
		{"upgrade that resets cidr", func() { c.requireHaltedRollout(oldVersion, "10.32.0.0/12", "cidr=10.32.0.0/12") }},
		{"upgrade", c.checkUpgrade},
		{"upgrade with an invalid setting", func() {
			c.requireHaltedRollout(newVersion, "RINGLET_REUSE_DELAY", "settings.reuse-delay=60")
			c.control.runCommand("helm", "rollback", "ringlet", "--namespace", "kube-system")
			c.waitForReadyNodes()
			stopLoad()
			c.requireNoFailedStart()
		}},
		{"pods of the released chart", c.checkOldPods},
		{"uninstall, and install with another cidr", c.checkUninstallation},
	})
}

// startLoad replaces the pods of churn.yaml continuously, and sends traffic from a pod.
// Pod starts are too sparse to meet each restart of a daemon, so every node also calls the plugin without a pause.
func (c *cluster) startLoad() (stop func()) {
	const callPlugin = `export CNI_CONTAINERID=load CNI_IFNAME=eth0 CNI_NETNS=/dev/null
		for command in ADD DEL; do
			echo '{"cniVersion": "1.0.0", "name": "load", "ipam": {}}' | CNI_COMMAND=$command /opt/cni/bin/ringlet-ipam >/run/load || { cat /run/load; exit 1; }
		done
		sleep 0.1`
	const replacePods = `kubectl rollout restart deployment/churn; kubectl rollout status --timeout 2m deployment/churn >/dev/null; sleep 1`
	var group errgroup.Group
	repeatScript := func(target *machine, script string) {
		group.Go(func() error {
			_, err := target.tryCommand("sh", "-ec", `until [ -e "$SHARED/stop-load" ]; do `+script+"; done")
			return err
		})
	}
	repeatScript(c.control, replacePods)
	repeatScript(c.control, strings.ReplaceAll(replacePods, "kubectl", "kubectl --namespace shop")+`
		if kubectl --namespace shop get pods --output wide | grep -F 10.32. | grep -vF 10.32.2.; then exit 1; fi`)
	repeatScript(c.control, fmt.Sprintf("kubectl exec static -- timeout 20 wget -q -O /dev/null http://%s; sleep 0.5", strings.Join([]string{
		outsideIPv4Address, c.listFields("service/web", ".spec.clusterIP")[0], getNodeAddress("b-1") + ":" + nodePort}, " http://")))
	for _, node := range c.nodes {
		repeatScript(node, callPlugin)
	}
	return func() {
		require.NoError(c.t, os.WriteFile(c.sharedDirectory+"/stop-load", nil, 0o600))
		require.NoError(c.t, group.Wait())
		c.runKubectl("delete", "deployment/churn")
		c.runKubectl("--namespace", "shop", "delete", "deployment/churn", "pod/earlier")
	}
}

// requireHaltedRollout upgrades one node at a time, with a value that the daemon refuses.
func (c *cluster) requireHaltedRollout(runningVersion, expectedMessage, value string) {
	listReadyPods := func() string {
		return c.control.runCommand("sh", "-c", `kubectl --namespace kube-system get pods --no-headers | awk '$2 == "1/1" && $3 == "Running" {print $1}'`)
	}
	readyPods := listReadyPods()
	c.installChart(newVersion, "maxSurge=1", upgradePoolValues, value)
	waitUntil(c.t, func() error {
		for _, node := range c.nodes {
			if log := node.readRingletLog(); strings.Contains(log, "the rollout halts") && strings.Contains(log, expectedMessage) {
				return nil
			}
		}
		return fmt.Errorf("no pod has logged %q and that the rollout halts", expectedMessage)
	})
	time.Sleep(haltObservationTime)
	require.Equal(c.t, readyPods, listReadyPods())
	require.Len(c.t, strings.Fields(c.runKubectl("--namespace", "kube-system", "get", "pods", "--output", "name")), len(c.nodes)+1)
	for _, node := range c.nodes {
		node.waitForOutput(`"version":"`+runningVersion, "ringlet", "status", "--json")
		require.Contains(c.t, node.runCommand("ringlet", "--version"), runningVersion)
	}
}

func (c *cluster) checkUpgrade() {
	key := c.readClusterKey()
	c.installChart(newVersion, upgradePoolValues)
	c.waitForReadyNodes()
	// The sandbox of a pod that the released chart has served can restart without the API server.
	uid := c.runKubectl("--namespace", "shop", "get", "pod/earlier", "--output", "jsonpath={.metadata.uid}")
	c.nodes["a-1"].waitForOutput(uid+`","policy":{"pool":"payments"`, "cat", "/var/lib/ringlet/kubernetes-pods.json")
	for _, node := range c.nodes {
		require.Equal(c.t, newVersion, getStatus(node).Version)
		require.Contains(c.t, node.runCommand("ringlet", "--version"), newVersion)
		require.NotContains(c.t, node.runCommand("ip", "link"), tunnelInterface, "a release that routes directly keeps its mode")
		require.Contains(c.t, node.runCommand("cat", "/etc/cni/net.d/10-ringlet.conflist"), "poolsFromAgent")
	}
	require.Equal(c.t, key, c.readClusterKey())
}

// The first web pods, and the static one, were attached by the released plugin.
func (c *cluster) checkOldPods() {
	c.runKubectl("scale", "deployment/web", "--replicas=18")
	c.waitForRollout("deployment/web")
	c.requireConsistentAddresses(19)
	c.requirePodsReachEachOther()
	c.requireServiceAndEgressTraffic()
	c.runKubectl("delete", "--filename", "testdata/web.yaml", "--filename", "testdata/static.yaml")
	c.requireConsistentAddresses(0)
	for _, node := range c.nodes {
		// Only the node's own link remains, and no rule names a pod or the network.
		node.waitForOutput("", "sh", "-c", `! { ip -oneline link show type veth | grep -v eth0@; iptables-save | grep -E '10\.32\.|pods|CNI-(DN-)?[0-9a-f]{8}'
			nft list ruleset | grep -F `+staticAddress+`; } | grep .`)
	}
}

// checkUninstallation runs the commands of the manual.
func (c *cluster) checkUninstallation() {
	c.installChart(newVersion, "routing.mode=auto")
	c.waitForReadyNodes()
	manual, err := os.ReadFile("../../docs/kubernetes.md")
	require.NoError(c.t, err)
	scripts := regexp.MustCompile("(?s)## Uninstall.*?```sh(.*?)```.*?```sh(.*?)```").FindStringSubmatch(string(manual))
	key := c.readClusterKey()
	c.control.runCommand("sh", "-ec", scripts[1])
	c.nodes["a-1"].runCommand("sh", "-ec", "mv /var/lib/ringlet /opt/linked; ln -s /opt/linked /var/lib/ringlet")
	for _, node := range c.nodes {
		// A killed daemon leaves the table of its peer port, and a disk at /var/lib/ringlet has a mount record.
		node.runCommand("sh", "-ec", "nft add table ip ringlet_port_6790; nft add table ip6 ringlet_port_7000; touch /var/lib/.ringlet-mount-ringlet")
		node.runCommand("sh", "-ec", scripts[2])
		require.NotRegexp(c.t, `ringlet|10\.32\.`, node.runCommand("sh", "-c",
			"ls -A /var/lib /run /etc/cni/net.d /opt/cni/bin /usr/local/bin; nft list tables; ip link; ip route show table all; ip rule | grep -w 83 | sed s/^/ringlet/; busybox ps -o comm"))
	}
	require.Empty(c.t, c.nodes["a-1"].runCommand("ls", "-A", "/opt/linked"))
	c.installChart(newVersion, "cidr=10.80.0.0/22", "cni.mtu=1400")
	c.waitForReadyNodes()
	c.runKubectl("apply", "--filename", "testdata/churn.yaml")
	c.waitForRollout("deployment/churn")
	require.Regexp(c.t, `(?s)mtu 1400.*inet 10\.80\.`, c.runKubectl("exec", "deployment/churn", "--", "ip", "address", "show", "eth0"))
	require.NotEqual(c.t, key, c.readClusterKey())
}
