package kubernetes

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ringlet/internal/api"
	"ringlet/internal/testing/prerequisite"
)

const (
	tunnelInterface = "ringlet0"
	ringletSelector = "app.kubernetes.io/name=ringlet"
)

// routedSites has the nodes a-1 and a-2 on one network, and b-1 behind a router. Each runs a pod with its own name.
type routedSites struct {
	*cluster
	// addresses holds the IPv4 and the IPv6 address of each pod.
	addresses map[string][]string
}

func TestChartConnectsRoutedSitesInEachMode(t *testing.T) {
	s := startRoutedSites(t)
	s.runSteps([]step{
		{"install", s.installWithPods},
		{"auto", func() {
			s.requireTunnelUse(map[string]bool{"a-2": false, "b-1": true})
			s.checkTraffic("b-1", "a-1", "a-2")
		}},
		{"vxlan", func() {
			s.upgradeChart("routing.mode=vxlan")
			s.requireTunnelUse(map[string]bool{"a-2": true, "b-1": true})
			s.checkTraffic("a-2", "a-1", "b-1")
		}},
		{"values that would cut nodes off", func() {
			s.requireRefusal("routing.acceptVXLAN=true", "routing.mode=direct")
			s.requireRefusal("routing.vxlanPort is 4789", "routing.mode=vxlan", "routing.vxlanPort=4789")
		}},
		{"direct across a router", func() {
			s.requireNoPacketLoss("a-1", "b-1", func() {
				s.control.runCommand(s.formatUpgrade("routing.mode=direct", "routing.acceptVXLAN=true")...)
				s.waitForHaltedRollout("is behind a router")
			})
		}},
		{"direct", func() {
			s.forceHaltedRevision(s.listNodeNames()...)
			s.waitForReadyNodes()
			s.upgradeChart()
			s.requireTunnelUse(map[string]bool{"a-2": false, "b-1": false})
			s.waitForProblem("a-1", "is not on a link of this host")
			s.checkTraffic("a-1", "a-2")
			s.requireRefusal("routing.acceptVXLAN=true", "routing.mode=vxlan")
		}},
	})
}

func startRoutedSites(t *testing.T) *routedSites {
	prerequisite.RequirePrograms(t, "bird", "birdc", "kube-router", "ipset")
	s := &routedSites{buildCluster(t, true), map[string][]string{}}
	s.control.runCommand("testdata/router.sh")
	s.addNodes("a-1", "a-2", "b-1")
	return s
}

func (s *routedSites) formatUpgrade(values ...string) []string {
	return s.formatInstallCommand(newVersion, append([]string{"cidr=10.32.0.0/24", "maxSurge=100%",
		"resources.requests.cpu=10m", "networkPolicy.image=localhost/tools:test"}, values...)...)
}

func (s *routedSites) upgradeChart(values ...string) {
	s.control.runCommand(s.formatUpgrade(values...)...)
	s.waitForReadyNodes()
}

func (s *routedSites) rollBackChart(revision int) {
	s.control.runCommand("helm", "rollback", "ringlet", strconv.Itoa(revision), "--namespace", "kube-system")
}

// waitForHaltedRollout waits until the new pod of each node has logged cause.
func (s *routedSites) waitForHaltedRollout(cause string) {
	s.t.Helper()
	for name := range s.nodes {
		s.control.waitForOutput(cause, "sh", "-c", `kubectl get pods --namespace kube-system --output name --selector "$0" \
			--field-selector "spec.nodeName=$1" | xargs -n 1 kubectl logs --namespace kube-system | grep "the rollout halts"`,
			ringletSelector, name)
	}
}

// forceHaltedRevision leaves the nodes with no previous pod or revision to compare with, as nodes that join have.
func (s *routedSites) forceHaltedRevision(nodeNames ...string) {
	deletePods := func(name string) error {
		_, err := s.control.tryCommand("kubectl", "--namespace", "kube-system", "delete", "pods", "--now",
			"--selector", ringletSelector, "--field-selector", "spec.nodeName="+name)
		return err
	}
	s.runOnNodes(nodeNames, func(node *machine) error {
		firstErr := deletePods(node.name)
		_, err := node.tryCommand("rm", "/var/lib/ringlet/kubernetes-revision.json")
		// The replacement may have read that file already.
		return errors.Join(firstErr, err, deletePods(node.name))
	})
}

func (s *routedSites) requireRefusal(expected string, values ...string) {
	s.t.Helper()
	_, err := s.control.tryCommand(s.formatUpgrade(values...)...)
	require.ErrorContains(s.t, err, "UPGRADE FAILED")
	require.Contains(s.t, strings.SplitN(err.Error(), "UPGRADE FAILED", 2)[1], expected)
}

func (s *routedSites) installWithPods() {
	s.upgradeChart()
	s.nodes["a-1"].waitForOutput("", "ringlet", "block", "enable-ipv6", "fd00:32::/64")
	for name, node := range s.nodes {
		node.waitForOutput("fd00:32::/64", "ringlet", "block", "list")
		s.startServer(name, name)
	}
}

func (s *routedSites) startServer(name, nodeName string) {
	s.control.waitForOutput("", "kubectl", "run", name, "--image", "localhost/busybox:test", "--overrides",
		fmt.Sprintf(`{"spec": {"nodeName": %q, "terminationGracePeriodSeconds": 1}}`, nodeName), "--command", "--", "serve-http")
	s.runKubectl("wait", "pod/"+name, "--for", "condition=Ready", "--timeout", waitTimeout.String())
	s.addresses[name] = s.listFields("pod/"+name, ".status.podIPs[*].ip")
	require.Len(s.t, s.addresses[name], 2)
}

// requireTunnelUse checks which pods the node a-1 reaches through VXLAN.
func (s *routedSites) requireTunnelUse(isExpected map[string]bool) {
	s.t.Helper()
	for pod, usesTunnel := range isExpected {
		waitUntil(s.t, func() error {
			route, err := s.nodes["a-1"].tryCommand("ip", "route", "get", s.addresses[pod][0])
			if err == nil && strings.Contains(route, tunnelInterface) != usesTunnel {
				err = fmt.Errorf("the route to %s is %q, expected the use of the tunnel to be %t", pod, route, usesTunnel)
			}
			return err
		})
	}
}

// requireConnectivity checks each pair of pods, in both families, with their own source addresses and the full MTU.
func (s *routedSites) requireConnectivity(pods ...string) {
	s.t.Helper()
	const probe = `timeout 2 wget -q -O - "http://$2/cgi-bin/source" | grep -qF "$0]" && ping -q -c 1 -W 2 -s 4000 "$1"`
	for _, client := range pods {
		var script []string
		for _, server := range pods {
			for family, address := range s.addresses[server] {
				host := []string{address, "[" + address + "]"}[family]
				script = append(script, fmt.Sprintf("sh -c '%s' %s %s '%s'", probe, s.addresses[client][family], address, host))
			}
		}
		s.control.waitForOutput("", "kubectl", "exec", client, "--", "sh", "-exc", strings.Join(script, "\n"))
	}
}

// requireNoPacketLoss pings the pod server from the pod client during disturb.
func (s *routedSites) requireNoPacketLoss(client, server string, disturb func()) {
	s.t.Helper()
	s.runKubectl("exec", client, "--", "rm", "-f", "/tmp/ping")
	var group errgroup.Group
	group.Go(func() error {
		_, err := s.control.tryCommand("kubectl", "exec", client, "--", "sh", "-c", "exec ping -i 0.02 "+s.addresses[server][0]+" >/tmp/ping")
		return err
	})
	s.control.waitForOutput("seq=", "kubectl", "exec", client, "--", "cat", "/tmp/ping")
	disturb()
	s.runKubectl("exec", client, "--", "sh", "-c", "sleep 1; kill -INT $(pidof ping)")
	require.NoError(s.t, group.Wait())
	output := s.runKubectl("exec", client, "--", "cat", "/tmp/ping")
	sentCount, err := strconv.Atoi(regexp.MustCompile(`(\d+) packets transmitted`).FindStringSubmatch(output)[1])
	require.NoError(s.t, err)
	// The last request may have been under way at the signal.
	for sequence := range sentCount - 1 {
		require.True(s.t, strings.Contains(output, fmt.Sprintf(" seq=%d ", sequence)), "packet %d of %d was lost", sequence, sentCount)
	}
	s.t.Logf("no loss in %d packets", sentCount)
}

// checkTraffic takes the pods that must reach each other. The node of the first receives a grant.
func (s *routedSites) checkTraffic(pods ...string) {
	s.t.Helper()
	s.requireConnectivity(pods...)
	if len(pods) == len(s.nodes) {
		s.runInRingletPod(pods[0], "ringlet", "check", "--connectivity")
	}
	s.requireNoPacketLoss(pods[0], pods[len(pods)-1], s.restartDaemons)
	s.checkWANSplit()
	s.requireConnectivity(pods...)
	s.startServerOnGrantedAddress("granted", s.nodes[pods[0]])
	s.requireConnectivity(append(pods, "granted")...)
	s.runKubectl("delete", "pods/granted", "pods/split")
}

func (s *routedSites) restartDaemons() {
	for _, node := range s.nodes {
		node.runCommand("sh", "-c", "kill -KILL "+node.waitForProcess("ringlet", "daemon", ""))
	}
	for _, node := range s.nodes {
		node.waitForOutput(`"serving"`, "ringlet", "status", "--json")
	}
}

// During the split a pod starts, and its own site reaches it.
func (s *routedSites) checkWANSplit() {
	s.control.runCommand("nft", `add table inet split { chain forward { type filter hook forward priority 0;
		iifname "network-1" oifname != "network-1" drop; iifname != "network-1" oifname "network-1" drop; }; }`)
	_, err := s.nodes["a-1"].tryCommand("busybox", "ping", "-c", "1", "-W", "1", "172.16.2.21")
	require.Error(s.t, err)
	s.startServer("split", "a-2")
	s.requireConnectivity("a-1", "a-2", "split")
	s.control.runCommand("nft", "delete table inet split")
}

// startServerOnGrantedAddress uses up the node's own space first.
func (s *routedSites) startServerOnGrantedAddress(name string, node *machine) {
	var owned []netip.Prefix
	for _, cidr := range regexp.MustCompile(`10\.32\.[0-9.]+/\d+`).FindAllString(node.runCommand("ringlet", "routes"), -1) {
		owned = append(owned, netip.MustParsePrefix(cidr))
	}
	require.NotEmpty(s.t, owned)
	fillerCount := 0
	for {
		lastIndex := fillerCount + getStatus(node).FreeCount
		node.runCommand("sh", "-ec", fmt.Sprintf("for index in $(seq %d %d); do ringlet allocate filler-$index; done", fillerCount, lastIndex))
		fillerCount = lastIndex + 1
		s.startServer(name, node.name)
		address := netip.MustParseAddr(s.addresses[name][0])
		if !slices.ContainsFunc(owned, func(prefix netip.Prefix) bool { return prefix.Contains(address) }) {
			break
		}
		s.runKubectl("delete", "pod", name)
	}
	node.runCommand("sh", "-ec", fmt.Sprintf("for index in $(seq 0 %d); do ringlet release filler-$index; done", fillerCount-1))
}

// waitForProblem waits until status, check and the metric of a node report a routing problem, or none if expected is "".
func (s *routedSites) waitForProblem(nodeName, expected string) {
	s.t.Helper()
	node := s.nodes[nodeName]
	waitUntil(s.t, func() error {
		overview, err := queryRinglet[api.Overview](node, "status")
		problems := strings.Join(overview.Routes.Problems, "\n")
		if err == nil && (!strings.Contains(problems, expected) || (problems == "") != (expected == "")) {
			err = fmt.Errorf("%s has the problems %q, expected %q", nodeName, problems, expected)
		}
		return err
	})
	metric := "\nringlet_routes_failed 0\n"
	if expected == "" {
		node.waitForOutput("", "ringlet", "check")
	} else {
		metric = "\nringlet_routes_failed 1\n"
		node.waitForOutput(expected, "ringlet", "status")
		node.waitForOutput(expected, "sh", "-c", "! ringlet check 2>&1")
	}
	s.control.waitForOutput(metric, formatFetch(s.getAddress(nodeName), "6791", "/metrics")...)
}
