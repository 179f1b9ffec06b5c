package kubernetes

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const policyNotice = "nothing enforces them"

func TestChartEnforcesNetworkPoliciesAcrossSites(t *testing.T) {
	s := startRoutedSites(t)
	s.runSteps([]step{
		{"install", s.installWithPods},
		{"notice", func() {
			require.NotContains(t, s.nodes["a-1"].runCommand("ringlet", "status"), policyNotice)
			s.runKubectl("apply", "--filename", "testdata/policies.yaml")
			s.nodes["a-1"].waitForOutput(policyNotice, "ringlet", "status")
			s.waitForBlockedPairs()
		}},
		{"enforcer that does not start", func() {
			s.upgradeChart("networkPolicy.enabled=true", "networkPolicy.extraArgs={--absent-flag}")
			s.nodes["a-1"].waitForOutput("ringlet-network-policy is not healthy", "ringlet", "status")
		}},
		{"enforcement", func() {
			s.upgradeChart("networkPolicy.enabled=true")
			s.waitForRollout("--namespace", "kube-system", "daemonset/ringlet-network-policy")
			// The egress policy blocks the first pair, and the ingress policy the second.
			s.waitForBlockedPairs("a-2>a-1", "a-2>b-1")
			s.nodes["a-1"].waitForOutput("", "sh", "-c", `ringlet status >/run/status && ! grep "$0" /run/status`, policyNotice)
			s.waitForProblem("b-1", "")
		}},
		{"rollback", func() {
			s.rollBackChart(1)
			s.waitForBlockedPairs()
			s.waitForReadyNodes()
			s.upgradeChart("networkPolicy.enabled=true")
			s.waitForRollout("--namespace", "kube-system", "daemonset/ringlet-network-policy")
			s.waitForBlockedPairs("a-2>a-1", "a-2>b-1")
		}},
		{"restart", func() {
			// The pods that replace these cannot start, so only the earlier rules can block.
			s.upgradeChart("networkPolicy.enabled=true", "networkPolicy.extraArgs={--absent-flag}")
			s.nodes["a-1"].waitForOutput("ringlet-network-policy is not healthy", "ringlet", "status")
			s.waitForBlockedPairs("a-2>a-1", "a-2>b-1")
		}},
		{"disabling", func() {
			s.upgradeChart()
			s.waitForRollout("--namespace", "kube-system", "daemonset/ringlet-network-policy")
			s.waitForBlockedPairs()
			rules := s.nodes["b-1"].runCommand("sh", "-c", "iptables-save; ip6tables-save; ipset list")
			require.NotRegexp(t, "(?i)kube-(router|pod|nwplcy|src|dst)", rules)
			require.Contains(t, rules, "KUBE-KUBELET-CANARY")
			s.upgradeChart()
			require.NotContains(t, s.runKubectl("--namespace", "kube-system", "get", "daemonsets"), "network-policy")
		}},
	})
}

// waitForBlockedPairs waits until exactly the pairs CLIENT>SERVER cannot connect, in both families.
func (s *routedSites) waitForBlockedPairs(expected ...string) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		for _, client := range s.listNodeNames() {
			for _, server := range s.listNodeNames() {
				for _, address := range s.addresses[server] {
					if client == server {
						continue
					}
					_, err := s.control.tryCommand(append([]string{"kubectl", "exec", client, "--"}, formatFetch(address, "80", "/")...)...)
					if isExpected := slices.Contains(expected, client+">"+server); isExpected != (err != nil) {
						return errors.Join(fmt.Errorf("%s to %s at %s: expected exactly %q to fail", client, server, address, expected), err)
					}
				}
			}
		}
		return nil
	})
}
