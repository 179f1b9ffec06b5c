package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/runtime/kubernetes/nodefs"
	"ringlet/internal/runtime/kubernetes/rollout"
	"ringlet/internal/runtime/kubernetes/supervisor"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/prerequisite"
)

func TestUpgradeThatOnlyKubernetesShowsToBeBadHalts(t *testing.T) {
	t.Parallel()
	executableDirectory := buildExecutables(t)
	for expected, spoil := range map[string]func(*fakeAPIServer){
		"check apiServer": func(f *fakeAPIServer) { f.retryAfter = "0" },
		"cannot use the cniVersion": func(f *fakeAPIServer) {
			f.node = `{"status": {"nodeInfo": {"containerRuntimeVersion": "containerd://1.6.20"}}}`
		},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			node := newTestNode(t, newFakeAPIServer("Running"), 1, executableDirectory)
			node.mountKey()
			previous := node.startPod(podSpec{}).waitUntilReady(t)
			node.fake.editObjects(func() { spoil(node.fake) })
			next := node.startPod(podSpec{configure: editNetworkConfig("1.0.0", "1.1.0")})
			next.waitForLog(t, expected)
			require.NoFileExists(t, next.options.readyFile)
			require.NotContains(t, readFile(previous.logPath), "has taken over")
		})
	}
}

func TestDryRunHasIPv6ExactlyIfTheClusterHas(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	node.startPod(podSpec{}).waitUntilReady(t)
	dualStack := podSpec{configure: editNetworkConfig(`"runtimeDir"`, `"ipFamilies": ["IPv6", "IPv4"], "runtimeDir"`)}
	early := node.startPod(dualStack)
	early.waitForLog(t, "the rollout halts")
	early.stop()
	require.NoError(t, supervisor.RunToCompletion(exec.Command(node.executableDirectory+"/ringlet", "block", "enable-ipv6", "fd00:32::/64", "--runtime-dir", node.directory+"/run")))
	node.startPod(dualStack).waitUntilReady(t)
}

func TestDeletedPodServesUntilItsSuccessorIsReady(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	previous := node.startPod(podSpec{configure: func(o *options) { o.podName = "previous" }}).waitUntilReady(t)
	setSuccessor := func(readiness string) {
		node.fake.editObjects(func() {
			node.fake.pods = fmt.Sprintf(`{"status": {"conditions": [{"type": "Ready", "status": %q}]}}`, readiness)
		})
	}
	// A restart of the kubelet can briefly show a failing pod as ready.
	setSuccessor("True")
	defer node.fake.editObjects(func() { node.fake.pods = "" })
	var hasStopped atomic.Bool
	go func() { previous.stop(); hasStopped.Store(true) }()
	previous.waitForLog(t, "keeps serving")
	setSuccessor("False")
	node.waitForAllocation()
	successor, err := supervisor.OpenLock(previous.options.runtimeDirectory)
	require.NoError(t, err)
	defer successor.Close()
	require.NoError(t, successor.TakeOver(t.Context(), time.Minute))
	require.False(t, hasStopped.Load())
	setSuccessor("True")
	require.Eventually(t, hasStopped.Load, 2*time.Minute, supervisor.TickInterval)
}

func setRevision(revision string) func(*options) {
	return func(o *options) { o.revision, o.commandDirectory = revision, o.pluginDirectory }
}

func TestBadPodWithoutAPredecessorRunsThePreviousDaemon(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	node.startPod(podSpec{configure: setRevision("1")}).waitUntilReady(t).stop()
	next := node.startPod(podSpec{ringletScript: "exit 9", configure: setRevision("2")})
	node.waitForAllocation()
	require.Contains(t, readFile(next.logPath), "the rollout halts")
	require.NoFileExists(t, next.options.readyFile)
}

func TestDeletedPodRunsTheFallbackUntilItsSuccessorIsReady(t *testing.T) {
	t.Parallel()
	node := newNodeWithSavedRevision(t)
	halted := node.startPod(podSpec{ringletScript: "exit 9", configure: func(o *options) { setRevision("2")(o); o.podName = "halted" }})
	node.waitForAllocation()
	setSuccessor := func(readiness string) {
		node.fake.editObjects(func() {
			node.fake.pods = fmt.Sprintf(`{"status": {"conditions": [{"type": "Ready", "status": %q}]}}`, readiness)
		})
	}
	// A restart of the kubelet can briefly show a failing pod as ready.
	setSuccessor("True")
	defer node.fake.editObjects(func() { node.fake.pods = "" })
	var hasStopped atomic.Bool
	go func() { halted.stop(); hasStopped.Store(true) }()
	require.Eventually(t, func() bool { return hasStopped.Load() || strings.Contains(readFile(halted.logPath), "keeps serving") }, time.Minute, supervisor.TickInterval)
	setSuccessor("False")
	attemptCount := strings.Count(readFile(halted.logPath), "the rollout halts")
	require.Never(t, hasStopped.Load, rollout.MinRetryDelay+rollout.UpgradeTimeout, supervisor.TickInterval)
	require.Equal(t, attemptCount, strings.Count(readFile(halted.logPath), "the rollout halts"), "the deleted pod retried its upgrade")
	node.waitForAllocation()
	successor, err := supervisor.OpenLock(halted.options.runtimeDirectory)
	require.NoError(t, err)
	defer successor.Close()
	require.NoError(t, successor.TakeOver(t.Context(), time.Minute))
	setSuccessor("True")
	require.Eventually(t, hasStopped.Load, 2*time.Minute, supervisor.TickInterval)
}

func TestDeletedPodDoesNotRetryItsUpgradeAfterALeave(t *testing.T) {
	t.Parallel()
	local := newIdleAgent(t, newFakeAPIServer())
	lock, err := supervisor.OpenLock(local.options.runtimeDirectory)
	require.NoError(t, err)
	defer lock.Close()
	local.lock, local.mounts = lock, &nodefs.Mounts{}
	local.isDeleted.Store(true)
	local.pod.ProvidesFallback.Store(true)
	local.withdrawDepartedNode()
	ctx, cancel := context.WithTimeout(t.Context(), supervisor.CheckInterval)
	defer cancel()
	_, err = local.serveFallback(ctx)
	require.NoError(t, err)
	require.Error(t, ctx.Err(), "the pod's next attempt became due")
}

func TestDaemonStartsOnceAMalformedSecretIsCorrected(t *testing.T) {
	t.Parallel()
	node, keyFile := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t)), t.TempDir()+"/cluster.key"
	require.NoError(t, os.WriteFile(keyFile, []byte("abc"), 0o600))
	started := node.startPod(podSpec{configure: func(o *options) { o.keyFile, o.generatesKey = keyFile, false }})
	started.waitForLog(t, "expected 64 hexadecimal digits")
	require.NoError(t, os.WriteFile(keyFile, []byte(strings.Repeat("ab", 32)), 0o600))
	started.waitUntilReady(t)
}

func TestDaemonFollowsTheAddressOfItsNode(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	node.fake.node = fmt.Sprintf(`{"status": {"addresses": [{"type": "Hostname", "address": "n1"}, {"type": "InternalIP", "address": %q}]}}`, node.address)
	moved := node.startPod(podSpec{configure: func(o *options) { o.hostIP = netip.MustParseAddr("203.0.113.77") }})
	moved.waitForStatus(t, func(t *assert.CollectT, status api.Status) {
		assert.Contains(t, status.Endpoint, node.address.String())
	})
}

func TestMemberRestartsItsDaemonForANewServiceCIDR(t *testing.T) {
	local := newIdleAgent(t, newFakeAPIServer())
	require.ErrorIs(t, local.refreshMember(t.Context(), api.Status{}), errRestart)
	require.Equal(t, []string{"10.96.0.0/12"}, local.settings.ServiceCIDRs)
	local.refreshTime = time.Time{}
	require.NoError(t, local.refreshMember(t.Context(), api.Status{}))
}

// The new daemon works in the dry run, and hangs on the node's state.
func TestReleaseThatHangsOnlyOnTheNodeInterruptsNoStart(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	previous := node.startPod(podSpec{}).waitUntilReady(t)
	next := node.startPod(podSpec{ringletScript: `[ "$1" != daemon ] || ` + inDryRun + " || exec sleep 600"})
	next.waitForLog(t, "the rollout halts")
	var violation error
	if strings.Contains(readFile(previous.logPath), "has taken over") && strings.Contains(readFile(next.logPath), "does not answer") {
		violation = errors.New("the node had no daemon for upgradeTimeout")
	}
	knownbug.ExpectFailure(t, "K27", violation, "no daemon for upgradeTimeout")
}

func TestConfiguredServiceCIDRsExtendThePublishedOnes(t *testing.T) {
	t.Setenv("RINGLET_SERVICE_CIDR", "10.112.0.0/24")
	require.Contains(t, new(options).formatEnvironment(settings{ServiceCIDRs: []string{"10.96.0.0/12"}}), "RINGLET_SERVICE_CIDR=10.96.0.0/12,10.112.0.0/24")
}

func TestPodWhoseDaemonFailsWithinMinReadyWasNeverReady(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	node.startPod(podSpec{}).waitUntilReady(t)
	next := node.startPod(podSpec{ringletScript: "echo $$ >" + node.directory + "/pid", configure: func(o *options) {
		o.minReadyDuration, o.networkConfigFile = time.Hour, node.directory+"/next.conflist"
	}})
	// The second file proves that the agent has completed a check of the working daemon.
	for range 2 {
		require.Eventually(t, func() bool { return os.Remove(next.options.networkConfigFile) == nil }, time.Minute, 20*time.Millisecond)
	}
	require.NoFileExists(t, next.options.readyFile)
	require.NoError(t, exec.Command("sh", "-c", `kill -KILL $(cat "$0")`, node.directory+"/pid").Run())
	next.waitForLog(t, "the rollout halts")
	node.waitForAllocation()
}

// An advertised port on which nothing listens stands for one that a firewall blocks.
func TestUpgradeToAnotherPortPassesOnlyIfAPeerReachesIt(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	fake, executableDirectory := newFakeAPIServer("Running", "Running"), buildExecutables(t)
	nodes := []*testNode{newTestNode(t, fake, 1, executableDirectory), newTestNode(t, fake, 2, executableDirectory)}
	pods := []*testPod{nodes[0].startPod(podSpec{}), nodes[1].startPod(podSpec{})}
	requireNeighbor := func(t *assert.CollectT, status api.Status) { assert.Positive(t, status.NeighborCount) }
	for _, started := range pods {
		started.waitUntilReady(t).waitForStatus(t, requireNeighbor)
	}
	moved := nodes[0].startPod(podSpec{configure: func(o *options) { o.peerPort = "16795" }}).waitUntilReady(t)
	pods[0].stop()
	moved.waitForStatus(t, requireNeighbor)
	blocked := nodes[0].startPod(podSpec{
		ringletScript: inDryRun + " || export RINGLET_ADVERTISE=" + nodes[0].address.String() + ":16796",
		configure:     func(o *options) { o.peerPort = "16797" },
	})
	blocked.waitForLog(t, "no peer has reached the new endpoint")
	require.NoFileExists(t, blocked.options.readyFile)
}

func TestCNIVersionThatAChainedPluginLacksHaltsTheRollout(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	plugin := "#!/bin/sh\n" + `echo '{"cniVersion": "0.4.0", "supportedVersions": ["0.3.1", "0.4.0"]}'`
	require.NoError(t, os.WriteFile(node.directory+"/plugins/bandwidth", []byte(plugin), 0o700))
	node.startPod(podSpec{configure: editNetworkConfig("1.0.0", "0.4.0")}).waitUntilReady(t)
	next := node.startPod(podSpec{})
	require.False(t, next.waitForReadinessOrLog(t, "supports only 0.3.1, 0.4.0"))
	next.stop()
	node.startPod(podSpec{configure: editNetworkConfig("1.0.0", "0.3.1")}).waitUntilReady(t)
}

func TestEntryWhoseAddFailsInAStandardPluginHaltsTheRollout(t *testing.T) {
	prerequisite.RequireRoot(t)
	prerequisite.RequirePrograms(t, "/usr/lib/cni/tuning")
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	// The plugin saves no settings for a sysctl, so it writes no file.
	require.NoError(t, os.Symlink("/usr/lib/cni/tuning", node.directory+"/plugins/tuning"))
	setSysctl := func(name string) podSpec {
		return podSpec{configure: editNetworkConfig(`"bandwidth"`, `"tuning", "sysctl": {"`+name+`": "500"}`)}
	}
	node.startPod(podSpec{}).waitUntilReady(t)
	next := node.startPod(setSysctl("net.core.absent"))
	require.False(t, next.waitForReadinessOrLog(t, "/proc/sys/net/core/absent"))
	next.stop()
	node.startPod(setSysctl("net.core.somaxconn")).waitUntilReady(t)
}
