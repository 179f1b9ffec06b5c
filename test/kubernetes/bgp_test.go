package kubernetes

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

// bgpValues selects the IPv4 peers by gateway, and the IPv6 peers by zone. They match testdata/router.sh.
var bgpValues = []string{
	"routing.bgp.passwordSecret=bgp", "routing.bgp.maxUnavailable=100%", "routing.bgp.holdTimeSeconds=9",
	"routing.bgp.peers[0].address=ipv4-gateway", "routing.bgp.peers[0].asn=65000",
	"routing.bgp.peers[1].address=2001:db8:1::1", "routing.bgp.peers[1].asn=65000",
	`routing.bgp.peers[1].nodeSelector.topology\.kubernetes\.io/zone=a`,
	"routing.bgp.peers[2].address=ipv6-gateway", "routing.bgp.peers[2].asn=65000", "routing.bgp.peers[2].localASN=4200000000",
	`routing.bgp.peers[2].nodeSelector.topology\.kubernetes\.io/zone=b`,
}

func addBGPValues(values ...string) []string { return slices.Concat(bgpValues, values) }

func TestChartConnectsRoutedSitesWithBGP(t *testing.T) {
	s := startRoutedSites(t)
	s.runSteps([]step{
		{"install", func() {
			s.addSecondUplink()
			s.installWithPods()
		}},
		{"switch from auto", s.switchToBGP},
		{"rollback that skips the steps", s.checkRollbackFromBGP},
		{"filter that rejects the nodes' routes", func() {
			s.editRouterConfig("s/ipv4 { import all;/ipv4 { import none;/")
			s.waitForProblem("a-1", "the routers announce no IPv4 route")
			s.checkFilterOfOneNode()
			s.waitForSessions()
		}},
		{"traffic", func() { s.checkTraffic("b-1", "a-2", "a-1") }},
		{"graceful restart", func() {
			s.requireNoPacketLoss("a-1", "b-1", func() {
				s.runKubectl("--namespace", "kube-system", "rollout", "restart", "daemonset/ringlet-bgp")
				s.waitForSessions()
			})
		}},
		{"other image", func() {
			_, err := s.control.tryCommand(append(s.formatUpgrade(addBGPValues("routing.mode=bgp", "routing.bgp.image=localhost/absent:1")...), "--timeout", "3s")...)
			require.ErrorContains(t, err, "ringlet-image-check")
			for _, node := range s.nodes {
				node.runCommand("ctr", "--namespace", "k8s.io", "images", "tag", "localhost/ringlet:"+newVersion+"-bgp", "localhost/bird:next")
			}
			s.upgradeChart(addBGPValues("routing.mode=bgp", "routing.bgp.image=localhost/bird:next")...)
			s.waitForSessions()
		}},
		{"loss of one uplink", s.checkLostUplink},
		{"changed password", func() {
			s.setBGPPassword("wrong")
			s.waitForProblem("a-2", "the BGP session 172.16.1.1 is down")
			s.setBGPPassword("test password")
			s.waitForSessions()
		}},
		{"switch back to auto", func() {
			s.upgradeChart(addBGPValues("routing.mode=bgp", "routing.acceptVXLAN=true")...)
			s.requireRefusal("keep routing.bgp.peers", "routing.mode=auto")
			s.requireNoPacketLoss("a-1", "b-1", func() {
				s.upgradeChart(addBGPValues("routing.mode=auto")...)
				s.upgradeChart()
				for _, node := range s.nodes {
					node.waitForOutput("", "sh", "-c", "! ip route show table all proto bird | grep .")
				}
			})
			s.waitForProblem("b-1", "")
		}},
	})
}

func (s *routedSites) addSecondUplink() {
	node := s.nodes["b-1"]
	output, err := exec.Command("nsenter", "--target", s.control.pid, "--net",
		"ip", "link", "add", "b-1-second", "up", "master", "network-3", "type", "veth", "peer", "name", "eth1", "netns", node.pid).CombinedOutput()
	require.NoError(s.t, err, "%s", output)
	node.runCommand("sh", "-ec", "ip address add 172.16.3.21/24 dev eth1; ip link set eth1 up; ip route add default via 172.16.3.1 metric 100")
}

func (s *routedSites) setBGPPassword(password string) {
	s.control.runCommand("sh", "-ec", `echo "$0" | kubectl --namespace kube-system create secret generic bgp --from-file password=/dev/stdin \
		--dry-run=client --output yaml | kubectl apply --filename -`, password)
}

func (s *routedSites) waitForSessions() {
	s.t.Helper()
	s.waitForRollout("--namespace", "kube-system", "daemonset/ringlet-bgp")
	s.control.waitForOutput("7", "sh", "-c", "birdc -s /run/bird.ctl show protocols | grep -c Established")
	for name := range s.nodes {
		s.waitForProblem(name, "")
	}
}

func (s *routedSites) switchToBGP() {
	s.requireRefusal("routing.bgp.passwordSecret", bgpValues...)
	s.setBGPPassword("test password")
	s.requireRefusal("first upgrade with routing.bgp.peers", addBGPValues("routing.mode=bgp", "routing.acceptVXLAN=true")...)
	s.requireNoPacketLoss("a-1", "b-1", func() {
		s.upgradeChart(bgpValues[:slices.Index(bgpValues, "routing.bgp.peers[1].address=2001:db8:1::1")]...)
		s.waitForProblem("a-1", "no BGP session carries IPv6")
		s.upgradeChart(bgpValues...)
		s.waitForSessions()
		s.upgradeChart(addBGPValues("routing.mode=bgp", "routing.acceptVXLAN=true")...)
		s.upgradeChart(addBGPValues("routing.mode=bgp")...)
	})
	s.requireTunnelUse(map[string]bool{"a-2": false, "b-1": false})
}

func (s *routedSites) checkRollbackFromBGP() {
	const autoRevision, bgpRevision = 1, 5
	s.requireNoPacketLoss("a-1", "b-1", func() {
		s.rollBackChart(autoRevision)
		s.waitForHaltedRollout("skips a step between two routing modes")
		s.requireConnectivity("a-1", "a-2", "b-1")
		s.forceHaltedRevision("a-2")
		s.nodes["a-2"].waitForOutput(tunnelInterface, "ip", "route", "get", s.addresses["b-1"][0])
		knownbug.ExpectFailure(s.t, "N453", s.pingPod("a-2", "b-1"), "100% packet loss")
		s.rollBackChart(bgpRevision)
		s.waitForReadyNodes()
		s.waitForSessions()
	})
	s.control.waitForOutput("", "sh", "-c", "! kubectl get pods --namespace kube-system | grep Terminating")
}

func (s *routedSites) pingPod(client, server string) error {
	_, err := s.control.tryCommand("kubectl", "exec", client, "--", "sh", "-c", `ping -c 2 -W 1 "$0" >&2`, s.addresses[server][0])
	return err
}

// checkFilterOfOneNode replaces the filter "import none" of the router, and leaves it with "import all".
func (s *routedSites) checkFilterOfOneNode() {
	s.editRouterConfig("s/ipv4 { import none;/ipv4 { import where from != 172.16.1.12;/")
	s.waitForProblem("a-1", `of the host "a-2"`)
	require.Error(s.t, s.pingPod("b-1", "a-2"))
	s.editRouterConfig("s/ipv4 { import where [^;]*;/ipv4 { import all;/")
}

func (s *routedSites) editRouterConfig(sedScript string) {
	s.control.runCommand("sh", "-ec", `sed -i "$0" /etc/bird.conf; birdc -s /run/bird.ctl configure`, sedScript)
}

func (s *routedSites) checkLostUplink() {
	node := s.nodes["b-1"]
	for _, gateway := range []string{"172.16.2.1", "172.16.3.1"} {
		node.waitForOutput("nexthop via "+gateway, "ip", "route", "show", "proto", "bird")
	}
	// The kernel deletes the default route with its link.
	node.runCommand("ip", "link", "set", "eth1", "down")
	s.waitForProblem("b-1", "the BGP session 172.16.3.1 is down")
	s.requireConnectivity("a-1", "b-1")
	node.runCommand("ip", "link", "set", "eth1", "up")
	s.waitForSessions()
}
