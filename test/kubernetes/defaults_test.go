package kubernetes

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

func TestChartWithItsDefaultValuesSurvivesFaults(t *testing.T) {
	c := startCluster(t)
	c.runSteps([]step{
		{"install", func() {
			c.addNodes("a-1", "a-2")
			c.nodes["a-1"].runCommand("sh", "-ec", "mkdir /opt/disk; mount -t tmpfs disk /opt/disk; mkdir /opt/disk/data; ln -s /opt/disk/data /var/lib/ringlet")
			c.nodes["a-2"].runCommand("ln", "-sf", pluginDirectory+"/portmap", "/opt/cni/bin")
			for _, node := range c.nodes {
				node.runCommand("sh", "-ec", `cp "$0/host-local" /opt/cni/bin; echo "$1" >/etc/cni/net.d/10-containerd-net.conflist`,
					pluginDirectory, `{"cniVersion": "1.0.0", "name": "containerd-net", "plugins": [
						{"type": "ptp", "ipam": {"type": "host-local", "subnet": "10.88.0.0/16"}}]}`)
			}
			// This pod overtakes Ringlet's, as on a new node.
			c.runPoolPod("default", "early", "a-2", "")
			c.control.waitForOutput("10.88.", "kubectl", "get", "pod/early", "--output", "wide")
			c.nodes["a-2"].runCommand("sh", "-c", "touch -d '10 minutes' /var/lib/cni/results/*") // No slow installation makes it old.
			c.installDefaultChart()
			c.waitForReadyNodes()
			installationID := c.runKubectl("--namespace", "kube-system", "get", "serviceaccount/ringlet", "--output", "jsonpath={.metadata.uid}")
			c.nodes["a-2"].waitForOutput(`"installation_id":"`+installationID+`"`, "cat", "/var/lib/ringlet/kubernetes.json")
		}},
		{"containerd's default network configuration", func() {
			// Either node may own the upper half of the default block.
			waitUntil(t, func() error {
				output := c.runKubectl("get", "pod/early", "--output", "jsonpath={.status.podIP}")
				if address, _ := netip.ParseAddr(strings.TrimSpace(output)); !netip.MustParsePrefix("10.32.0.0/12").Contains(address) {
					return fmt.Errorf("the pod has the address %q, expected one in 10.32.0.0/12", output)
				}
				return nil
			})
			c.runKubectl("delete", "pod/early")
			c.runKubectl("apply", "--filename", "testdata/churn.yaml")
			c.waitForRollout("deployment/churn")
			require.NotContains(t, c.runKubectl("get", "pods", "--output", "wide"), "10.88.")
			c.runKubectl("delete", "deployment/churn", "--cascade=foreground")
			for _, node := range c.nodes {
				node.runCommand("rm", "/etc/cni/net.d/10-containerd-net.conflist.ringlet-disabled")
			}
		}},
		{"new image under a ResourceQuota", c.checkResourceQuota},
		{"deleted and replaced directories", c.checkDirectories},
		{"data directory behind a symbolic link", c.checkLinkedDataDirectory},
		{"allocation before a replaced link target is mounted", c.checkReplacedLinkTarget},
		{"boot without the linked disk", c.checkBootWithoutLinkedDisk},
		{"disk that is mounted while the container starts", c.checkMountDuringStart},
		{"emptied record", func() {
			expected := c.getRecordedClusterID()
			c.installDefaultChart("--force-replace", "--server-side=false")
			c.control.waitForOutput(expected, "kubectl", "--namespace", "kube-system", "get", "configmap", "ringlet-cluster", "--output", "yaml")
			c.control.waitForOutput(expected, "kubectl", "--namespace", "kube-system", "get", "configmap", "ringlet-cluster-backup", "--output", "yaml")
		}},
		{"deletion during a halted rollout", c.checkDeletedPredecessor},
		{"upgrade", func() {
			for _, node := range c.nodes {
				node.runCommand("touch", "/run/resolv.conf")
			}
			c.installDefaultChart("--set", "cni.configFile=20-ringlet.conflist",
				"--set-json", `cni.config.plugins=[{"type": "ringlet-veth", "capabilities": {"portMappings": true}, "resolvConf": "/run/resolv.conf"}]`)
			c.waitForReadyNodes()
			// The controller can miss the end of its own delay.
			require.Empty(t, c.runKubectl("--namespace", "kube-system", "get", "daemonset/ringlet", "--output", "jsonpath={.spec.minReadySeconds}"))
			for _, node := range c.nodes {
				require.Equal(t, "20-ringlet.conflist", node.runCommand("ls", "/etc/cni/net.d"))
			}
		}},
		{"upgrade to an absent image", c.checkAbsentImageIsRefused},
		{"cniVersion that a chained plugin lacks", c.checkChainedPluginVersion},
		{"deletion beside an unschedulable successor", c.checkUnschedulableSuccessor},
		{"lost predecessor of a pod without an image", c.checkMissingImage},
	})
}

// formatDefaultInstallation lowers only the CPU request, so that a small test machine has room for a surge.
func (c *cluster) formatDefaultInstallation(flags ...string) []string {
	return append([]string{"helm", "upgrade", "--install", "ringlet", c.sharedDirectory + "/ringlet-" + newVersion + ".tgz",
		"--namespace", "kube-system", "--set", "resources.requests.cpu=10m"}, flags...)
}

func (c *cluster) installDefaultChart(flags ...string) {
	c.control.runCommand(c.formatDefaultInstallation(flags...)...)
}

// The API server validates the hook's pod against the quota.
func (c *cluster) checkResourceQuota() {
	c.runKubectl("--namespace", "kube-system", "create", "quota", "compute", "--hard", "requests.cpu=100,requests.memory=100Gi")
	c.control.waitForOutput("requests.cpu", "kubectl", "--namespace", "kube-system", "get", "quota/compute", "--output", "jsonpath={.status.used}")
	rendered := c.control.runCommand(c.formatDefaultInstallation("--set", "image.tag=next", "--dry-run=server")...)
	_, hooks, _ := strings.Cut(rendered, "HOOKS:")
	hooks, _, _ = strings.Cut(hooks, "MANIFEST:")
	require.Contains(c.t, c.control.runCommand("sh", "-ec", `echo "$0" | kubectl create --dry-run=server --filename -`, hooks), "ringlet-image-check created")
	c.runKubectl("--namespace", "kube-system", "delete", "quota/compute")
}

func (c *cluster) checkDirectories() {
	node := c.nodes["a-2"]
	expected := getStatus(node).HostID
	require.NotContains(c.t, node.runCommand("cat", "/proc/"+node.waitForProcess("ringlet", "daemon", "")+"/mountinfo"), " /var/lib/ringlet ",
		"a covered mount would keep a failed disk open")
	for index, fault := range []string{"mv ringlet deleted; rm -rf deleted", "mv ringlet old; cp -a old new; mv -T new ringlet || true"} {
		id := fmt.Sprint("database-", index)
		node.runCommand("sh", "-ec", "cd /var/lib; "+fault)
		node.waitForOutput("10.", "ringlet", "allocate", id)
		node.runCommand("grep", "-qF", id, "/var/lib/ringlet/state.log")
		node.waitForOutput(c.getRecordedClusterID(), "cat", "/var/lib/ringlet/kubernetes.json")
	}
	node.runCommand("sh", "-ec", "mv /run/ringlet /run/deleted; rm -rf /run/deleted; cd /opt/cni; cp -a bin new; rm new/ringlet-*; mv bin old; cp -aT new bin")
	node.waitForOutput("database-0", "ringlet", "allocations")
	node.waitForOutput("ringlet-veth", "ls", "/opt/cni/bin")
	require.Equal(c.t, expected, getStatus(node).HostID)
}

func (c *cluster) checkLinkedDataDirectory() {
	node := c.nodes["a-1"]
	node.runCommand("sh", "-ec", "ringlet allocate linked; mv /opt/disk/data /opt/disk/old")
	node.waitForOutput("", "grep", "-qF", "linked", "/opt/disk/data/state.log")
	// The new runtime directory shows that the agent has checked its mounts since the unmount.
	node.runCommand("sh", "-ec", "mkdir /opt/detached; mount --bind /opt/disk /opt/detached; umount -l /opt/disk; mv /run/ringlet /run/old")
	node.waitForOutput("10.", "ringlet", "allocate", "unmounted")
	node.runCommand("grep", "-qF", "unmounted", "/opt/detached/data/state.log")

	// A new pod gets the directory under the mount point.
	node.runCommand("mkdir", "/opt/disk/data")
	c.runKubectl("--namespace", "kube-system", "delete", "pods", "--field-selector", "spec.nodeName=a-1", "--now")
	waitUntil(c.t, func() error {
		if !strings.Contains(node.readRingletLog(), "disk is not mounted") {
			return errors.New("the agent has not reported the unmounted disk")
		}
		return nil
	})
	node.runCommand("test", "!", "-e", "/opt/disk/data/state.log")
	node.runCommand("mount", "--bind", "/opt/detached", "/opt/disk")
	node.waitForOutput("unmounted", "ringlet", "allocations")
	c.waitForReadyNodes()
}

// The stopped agent stands for the time between two of its checks of the mounts.
func (c *cluster) checkReplacedLinkTarget() {
	node := c.nodes["a-1"]
	agentPID := node.waitForProcess("ringlet-kubernetes", "run", "")
	node.runCommand("sh", "-ec", "kill -STOP "+agentPID+"; cd /opt/disk; mv data replaced; cp -a replaced data")
	_, err := node.tryCommand("ringlet", "allocate", "before-remount")
	node.runCommand("sh", "-ec", "kill -CONT "+agentPID)
	require.ErrorContains(c.t, err, "was deleted or replaced")
	node.waitForOutput("10.", "ringlet", "allocate", "after-remount")
	node.runCommand("grep", "-qF", "after-remount", "/opt/disk/data/state.log")
	node.waitForOutput("unmounted", "ringlet", "allocations")
}

// The container's creation precedes the agent's start, which a wrapper of the node's runc delays until the mount.
func (c *cluster) checkMountDuringStart() {
	const wrapper = `#!/bin/sh
case " $* " in *" start "*)
	for id; do :; done
	if grep -qs /host/data-parent /run/containerd/*/k8s.io/$id/config.json && rm /opt/mount-pending; then mount --bind /opt/late "$(realpath /var/lib/ringlet)"; fi
esac
exec /opt/runc "$@"`
	for name, node := range c.nodes {
		node.runCommand("sh", "-ec", `cp "$(command -v runc)" /opt/runc; printf '%s\n' "$0" >/opt/wrapper; chmod +x /opt/wrapper; mount --bind /opt/wrapper "$(command -v runc)"
			mkdir /opt/late; mount -t tmpfs late /opt/late; touch /opt/mount-pending`, wrapper)
		c.runKubectl("--namespace", "kube-system", "delete", "pods", "--field-selector", "spec.nodeName="+name, "--now")
	}
	for _, node := range c.nodes {
		node.waitForOutput("", "mountpoint", "/var/lib/ringlet")
		node.waitForOutput("10.", "ringlet", "allocate", "after-late-mount")
		node.runCommand("grep", "-qF", "after-late-mount", "/opt/late/state.log")
	}
	c.waitForReadyNodes()
}

// The DaemonSet controller deletes an old pod in this way when the kubelet restarts.
func (c *cluster) checkDeletedPredecessor() {
	c.installDefaultChart("--set", "settings.reuse-delay=60")
	c.control.waitForOutput("0/1", "kubectl", "--namespace", "kube-system", "get", "pods")
	c.runKubectl("--namespace", "kube-system", "delete", "pods", "--selector", "pod-template-generation=1", "--wait=false")
	for _, node := range c.nodes {
		waitUntil(c.t, func() error {
			if log := node.readRingletLog(); !strings.Contains(log, "keeps serving") || !strings.Contains(log, "the rollout halts") {
				return fmt.Errorf("%s has no deleted pod beside a failed one", node.name)
			}
			return nil
		})
		node.runCommand("ringlet", "allocate", "halted")
	}
}

func (c *cluster) checkAbsentImageIsRefused() {
	_, err := c.control.tryCommand(c.formatDefaultInstallation("--set", "image.tag=absent", "--timeout", "5s")...)
	require.ErrorContains(c.t, err, "ringlet-image-check")
	require.NotContains(c.t, c.runKubectl("--namespace", "kube-system", "get", "daemonset/ringlet", "--output", "wide"), "absent")
}

// The plugin's interpreter exists only on the node, as do the libraries of a dynamically linked plugin.
func (c *cluster) checkChainedPluginVersion() {
	const plugin = "#!/bin/bash\n" + `echo '{"cniVersion": "0.4.0", "supportedVersions": ["0.4.0"]}'`
	for _, node := range c.nodes {
		node.runCommand("sh", "-ec", `printf '%s\n' "$0" >/opt/cni/bin/outdated; chmod +x /opt/cni/bin/outdated`, plugin)
	}
	c.installDefaultChart("--set-json", `cni.config.plugins=[{"type": "ringlet-veth"}, {"type": "outdated"}]`)
	c.control.waitForOutput("supports only 0.4.0", "kubectl", "--namespace", "kube-system", "logs", "--selector", "app.kubernetes.io/name=ringlet", "--ignore-errors")
}

func (c *cluster) checkUnschedulableSuccessor() {
	for request, isLarger := range map[string]bool{
		"cpu=0.01": false, "cpu=5m": false, "memory=65536Ki": false, "cpu=0.02": true, "memory=1G": true, "cpu=10m,resources.limits.ephemeral-storage=1P": true,
	} {
		rendered := c.control.runCommand(c.formatDefaultInstallation("--set", "resources.requests."+request, "--dry-run=server")...)
		require.Equal(c.t, isLarger, strings.Contains(rendered, "ringlet-image-check"), request)
	}
	const excessiveRequest = "resources.requests.cpu=10000"
	_, err := c.control.tryCommand(c.formatDefaultInstallation("--set", excessiveRequest)...)
	require.ErrorContains(c.t, err, "ringlet-image-check")
	c.control.waitForOutput("cpu", "kubectl", "--namespace", "kube-system", "get", "events", "--field-selector", "involvedObject.name=ringlet-image-check,type=Warning")
	require.NotContains(c.t, c.runKubectl("--namespace", "kube-system", "get", "daemonset/ringlet", "--output", "yaml"), "cpu: 10k")
	// --no-hooks stands for a request that fits only the node of the check.
	c.installDefaultChart("--set", excessiveRequest, "--no-hooks")
	// The controller replaces the unready pod of the previous step.
	c.control.waitForOutput("", "sh", "-ec", `test "$(kubectl --namespace kube-system get pods --no-headers | awk '{print $2 $3}' | sort -u | xargs)" = "0/1Pending 1/1Running"`)
	c.runKubectl("--namespace", "kube-system", "delete", "pods", "--field-selector", "status.phase=Running", "--wait=false")
	for _, node := range c.nodes {
		c.control.waitForOutput("keeps serving", "sh", "-ec",
			`kubectl --namespace kube-system logs "$(kubectl --namespace kube-system get pods --field-selector spec.nodeName=$0 --output name)"`, node.name)
		node.runCommand("ringlet", "allocate", "unschedulable")
	}
}

// A reboot during the halted rollout also ends the old pod at once. --no-hooks stands for a pull that fails only on some nodes.
func (c *cluster) checkMissingImage() {
	c.installDefaultChart("--set", "image.tag=absent", "--no-hooks")
	c.control.waitForOutput("0/1", "kubectl", "--namespace", "kube-system", "get", "pods")
	c.runKubectl("--namespace", "kube-system", "delete", "pods", "--field-selector", "status.phase=Running", "--now")
	_, violation := c.nodes["a-1"].tryCommand("ringlet", "allocate", "rebooted")
	knownbug.ExpectFailure(c.t, "N74", violation, "cannot reach the daemon")
}
