package kubernetes

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/clusterkey"
	"ringlet/internal/testing/prerequisite"
)

func TestSingleNodeSurvivesAHaltedFirstUpgradeAndAHaltedRollback(t *testing.T) {
	const invalidSetting = "settings.reuse-delay=60"
	c := startCluster(t)
	c.control.runCommand("testdata/build-chart.sh", prerequisite.ExtractSource(t, c.sharedDirectory, prerequisite.LatestRelease), oldVersion)
	getOnlyPod := func() string {
		c.waitForReadyNodes()
		return c.runKubectl("--namespace", "kube-system", "get", "pods", "--output", "name")
	}
	c.runSteps([]step{
		{"install the released chart", func() {
			c.addNodes("a-1")
			c.installChart(oldVersion)
		}},
		{"loss of every pod during the halted upgrade", func() {
			previous := getOnlyPod()
			c.installChart(newVersion, invalidSetting)
			c.nodes["a-1"].waitForRingletLog("the rollout halts")
			c.runKubectl("--namespace", "kube-system", "delete", previous, "--now")
			c.runKubectl("--namespace", "kube-system", "delete", "pods", "--all", "--now")
			c.nodes["a-1"].waitForOutput("10.32.", "ringlet", "allocate", "fallback")
			require.Equal(t, oldVersion, getStatus(c.nodes["a-1"]).Version)
		}},
		{"deletion during the halted rollback", func() {
			c.installChart(newVersion, upgradePoolValues)
			previous := getOnlyPod()
			c.installChart(oldVersion, upgradePoolValues, invalidSetting)
			c.control.waitForOutput("0/1", "kubectl", "--namespace", "kube-system", "get", "pods")
			// The earlier chart's roles do not permit the requests of this start.
			c.runKubectl("create", "namespace", "shop")
			c.runPoolPod("shop", "during-rollback", "a-1", "payments")
			require.Contains(t, c.waitForPodAddress("shop", "during-rollback").String(), "10.32.2.")
			c.runKubectl("--namespace", "shop", "delete", "pod", "during-rollback")
			c.runKubectl("--namespace", "kube-system", "delete", previous, "--wait=false")
			c.nodes["a-1"].waitForRingletLog("keeps serving")
			c.runKubectl("--namespace", "kube-system", "delete", previous, "--now", "--timeout", waitTimeout.String())
		}},
		{"return to this release", func() { c.control.runCommand("helm", "rollback", "ringlet", "--namespace", "kube-system") }},
		{"the manifest and the hooks are valid input for Kustomize", func() {
			c.installChart(newVersion)
			output := c.control.runCommand("sh", "-ec", `cd "$(mktemp -d -p "$0")"
				helm get hooks ringlet --namespace kube-system >release.yaml
				helm get manifest ringlet --namespace kube-system >>release.yaml
				echo 'resources: [release.yaml]' >kustomization.yaml
				kubectl kustomize .`, c.sharedDirectory)
			require.Contains(t, output, "kind: DaemonSet")
		}},
		{"nodeSelector that matches no node", c.checkNodeSelector},
		{"key rotation while another keySecret has halted the rollout", func() {
			previous := getOnlyPod()
			c.installChart(newVersion, "keySecret.name=absent")
			c.control.waitForOutput("0/1", "kubectl", "--namespace", "kube-system", "get", "pods")
			c.runKubectl("--namespace", "kube-system", "delete", previous, "--wait=false")
			c.control.waitForOutput("keeps serving", "kubectl", "--namespace", "kube-system", "logs", previous)
			c.installChart(newVersion, "keySecret.name=absent")
			addedKey := clusterkey.GenerateKey()
			c.runKubectl("--namespace", "kube-system", "patch", "secret", "ringlet-key", "--patch",
				fmt.Sprintf(`{"stringData": {"cluster.key": %q}}`, fmt.Sprintf("%s\n%x\n", c.readClusterKey(), addedKey[:])))
			c.nodes["a-1"].waitForRingletLog(addedKey.Fingerprint())
			c.installChart(newVersion)
		}},
		{"objects that an upgrade derives from the installed ones", c.checkUpgradeRendering},
		{"uninstall", func() {
			c.waitForReadyNodes()
			c.control.waitForOutput("", "kubectl", "--namespace", "kube-system", "get", "configmap/ringlet-cluster-backup")
			c.control.runCommand("helm", "uninstall", "ringlet", "--namespace", "kube-system")
			c.runKubectl("--namespace", "kube-system", "get", "configmap/ringlet-cluster-backup")
			c.runKubectl("--namespace", "kube-system", "delete", "secret/ringlet-key")
			c.runKubectl("--namespace", "kube-system", "wait", "--for", "delete", "--timeout", waitTimeout.String(), "configmap/ringlet-cluster-backup")
			// Only the access to the pool policy remains, and it has the label by which the manual deletes it.
			var expected []string
			for _, kind := range []string{"role", "rolebinding", "clusterrole", "clusterrolebinding"} {
				expected = append(expected, kind+".rbac.authorization.k8s.io/ringlet-pools-kube-system")
			}
			for _, selector := range []string{"", "ringlet/retained-by=kube-system"} {
				names := strings.Fields(c.runKubectl("--namespace", "kube-system", "get", "roles,rolebindings,clusterroles,clusterrolebindings",
					"--selector", selector, "--output", "name"))
				names = slices.DeleteFunc(names, func(name string) bool {
					// The release of checkUpgradeRendering is still installed.
					isOfOtherRelease := strings.HasPrefix(name, "clusterrole") && strings.HasSuffix(name, "-default")
					return isOfOtherRelease || !strings.Contains(name, "ringlet")
				})
				require.ElementsMatch(t, expected, names, "selector %q", selector)
			}
		}},
	})
}

func (m *machine) waitForRingletLog(expected string) {
	m.t.Helper()
	waitUntil(m.t, func() error {
		if !strings.Contains(m.readRingletLog(), expected) {
			return fmt.Errorf("no Ringlet pod on %s has logged %q", m.name, expected)
		}
		return nil
	})
}
