package kubernetes

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/runtime/kubernetes/cniconfig"
	"ringlet/internal/runtime/kubernetes/supervisor"
	"ringlet/internal/testing/prerequisite"
)

const (
	validNetworkConfig = `{"cniVersion": "1.0.0", "name": "pods", "plugins": [{"type": "ringlet-veth", "runtimeDir": "RUNTIME_DIRECTORY"}, {"type": "bandwidth"}]}`
	// inDryRun is a shell condition.
	inDryRun = `[ "$RINGLET_LOG_LEVEL" = error ]`
)

// testNode holds the directories that the pods of one node share.
type testNode struct {
	t                              *testing.T
	fake                           *fakeAPIServer
	address                        netip.Addr
	directory, executableDirectory string
}

// podSpec is how a pod differs from a valid one. The scripts precede the real executables.
type podSpec struct {
	ringletScript, pluginScript string
	configure                   func(*options)
}

type testPod struct {
	*agent
	logPath string
	stop    func()
}

func newTestNode(t *testing.T, fake *fakeAPIServer, number int, executableDirectory string) *testNode {
	// The path of t.TempDir can be too long for a socket.
	directory, err := os.MkdirTemp("", "ringlet-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	for _, name := range []string{"run", "data", "plugins"} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, name), 0o700))
	}
	require.NoError(t, os.WriteFile(directory+"/plugins/bandwidth", []byte("#!/bin/sh\n"), 0o700))
	return &testNode{t, fake, fake.getNodeAddress(number), directory, executableDirectory}
}

func (n *testNode) getLocationDirectory() string { return n.directory + "/location" }

func (n *testNode) startPod(spec podSpec) *testPod {
	directory := n.t.TempDir()
	for _, name := range append([]string{"ringlet"}, cniconfig.PluginNames...) {
		script := spec.pluginScript
		if name == "ringlet" {
			// The default location-dir of the chart's pods applies only to the default runtime-dir.
			script = "export RINGLET_SCAN=off RINGLET_CIDR=${RINGLET_CIDR:-198.51.100.0/24} " +
				"RINGLET_LOCATION_DIR=${RINGLET_LOCATION_DIR:-'" + n.getLocationDirectory() + "'}\n" + spec.ringletScript
		}
		// A file that this process had open for writing could be busy in a concurrent fork.
		write := exec.Command("install", "/dev/stdin", filepath.Join(directory, name))
		write.Stdin = strings.NewReader(fmt.Sprintf("#!/bin/sh\n%s\nexec '%s/%s' \"$@\" 2>>'%s/log'\n", script, n.executableDirectory, name, directory))
		require.NoError(n.t, write.Run())
	}
	pod := &testPod{logPath: directory + "/log"}
	log, err := os.OpenFile(pod.logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(n.t, err)
	values, server := newOptions(n.t, n.fake)
	values.hostIP, values.executableDirectory, values.readyFile = n.address, directory, directory+"/ready"
	values.dataDirectory, values.runtimeDirectory, values.pluginDirectory = n.directory+"/data", n.directory+"/run", n.directory+"/plugins"
	values.networkConfigFile, values.networkConfig = n.directory+"/10-ringlet.conflist", strings.Replace(validNetworkConfig, "RUNTIME_DIRECTORY", values.runtimeDirectory, 1)
	values.keyFile = n.directory + "/cluster.key"
	if spec.configure != nil {
		spec.configure(values)
	}
	pod.agent = createAgent(n.t, values, server, slog.NewTextHandler(log, nil))

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		runtime.LockOSThread() // As the main goroutine is. The daemon is killed when this thread ends.
		assert.NoError(n.t, pod.manageNode(ctx))
	})
	pod.stop = func() { cancel(); running.Wait() }
	n.t.Cleanup(func() {
		if pod.stop(); n.t.Failed() {
			n.t.Log(readFile(pod.logPath))
		}
		_ = log.Close()
	})
	return pod
}

func (p *testPod) getStatus(ctx context.Context) (api.Status, error) {
	return supervisor.GetStatus(ctx, p.client)
}

func readFile(path string) string {
	contents, _ := os.ReadFile(path)
	return string(contents)
}

func (p *testPod) waitUntilReady(t *testing.T) *testPod {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.FileExists(t, p.options.readyFile) }, 2*time.Minute, 20*time.Millisecond)
	return p
}

func (p *testPod) waitForLog(t *testing.T, expected string) {
	t.Helper()
	require.Eventually(t, func() bool { return strings.Contains(readFile(p.logPath), expected) }, 2*time.Minute, 20*time.Millisecond, expected)
}

// readInstalledFiles returns what a pod leaves on its node.
func (n *testNode) readInstalledFiles() []string {
	return []string{readFile(n.directory + "/10-ringlet.conflist"), readFile(n.directory + "/plugins/ringlet-veth"), readFile(n.directory + "/data/kubernetes.json")}
}

func (n *testNode) waitForAllocation() {
	n.t.Helper()
	require.EventuallyWithT(n.t, func(t *assert.CollectT) {
		_, err := client.New(n.directory+"/run").Allocate(n.t.Context(), "web", netip.Addr{})
		assert.NoError(t, err)
	}, time.Minute, 20*time.Millisecond)
}

func editNetworkConfig(old, replacement string) func(*options) {
	return func(values *options) {
		values.networkConfig = strings.Replace(values.networkConfig, old, replacement, 1)
	}
}

func TestAFailedUpgradeLeavesThePreviousPodServing(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	executableDirectory := buildExecutables(t)
	for name, test := range map[string]struct {
		podSpec
		expectedMessage string
		// stopsDaemon means that only the node's real state reveals the failure.
		stopsDaemon bool
	}{
		"invalid setting":           {podSpec{ringletScript: "export RINGLET_REUSE_DELAY=60"}, "RINGLET_REUSE_DELAY", false},
		"daemon crashes":            {podSpec{ringletScript: "exit 9"}, "exit status 9", false},
		"daemon hangs":              {podSpec{ringletScript: "exec sleep 600", configure: func(o *options) { o.dryRunTimeout = time.Second }}, "timeout after 1s", false},
		"plugin crashes":            {podSpec{pluginScript: "exit 9"}, "exit status 9", false},
		"unknown plugin field":      {podSpec{configure: editNetworkConfig(`"runtimeDir"`, `"subnet": "", "runtimeDir"`)}, "unsupported field", false},
		"invalid MTU":               {podSpec{configure: editNetworkConfig(`"runtimeDir"`, `"mtu": 15, "runtimeDir"`)}, "mtu", false},
		"missing plugin":            {podSpec{configure: editNetworkConfig("bandwidth", "absent")}, "cni.pluginDirectory", false},
		"other cidr":                {podSpec{ringletScript: inDryRun + " || RINGLET_CIDR=10.32.0.0/12"}, "10.32.0.0/12", true},
		"other site":                {podSpec{configure: func(o *options) { o.site = "elsewhere" }}, "elsewhere", true},
		"other cluster":             {podSpec{configure: func(o *options) { o.clusterID = "0123456789abcdef" }}, "0123456789abcdef", true},
		"daemon hangs on its state": {podSpec{ringletScript: `[ "$1" != daemon ] || ` + inDryRun + " || exec sleep 600"}, "does not answer", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := newTestNode(t, newFakeAPIServer("Running"), 1, executableDirectory)
			previous := node.startPod(podSpec{}).waitUntilReady(t)
			installed := node.readInstalledFiles()
			// The link keeps the inode's number from being reused.
			require.NoError(t, os.Link(previous.options.readyFile, previous.options.readyFile+"-link"))
			readyFile, err := os.Stat(previous.options.readyFile)
			require.NoError(t, err)

			next := node.startPod(test.podSpec)
			next.waitForLog(t, "the rollout halts")
			require.Contains(t, readFile(next.logPath), test.expectedMessage)
			require.NoFileExists(t, next.options.readyFile)
			require.Equal(t, test.stopsDaemon, strings.Contains(readFile(previous.logPath), "has taken over"))
			node.waitForAllocation()
			require.Equal(t, installed, node.readInstalledFiles())
			current, err := os.Stat(previous.options.readyFile)
			require.NoError(t, err)
			require.True(t, os.SameFile(readyFile, current), "the previous pod was unready for a while")
		})
	}
}

func TestThePreviousPodReturnsIfTheNewDaemonFailsAfterItWasReady(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	node.startPod(podSpec{}).waitUntilReady(t)
	installed := node.readInstalledFiles()
	next := node.startPod(podSpec{ringletScript: "echo $$ >" + node.directory + "/pid", pluginScript: "# new", configure: editNetworkConfig("1.0.0", "0.4.0")}).waitUntilReady(t)
	require.Contains(t, node.readInstalledFiles()[0], "0.4.0")
	require.Contains(t, node.readInstalledFiles()[1], "# new")

	require.NoError(t, exec.Command("sh", "-c", `kill -KILL $(cat "$0")`, node.directory+"/pid").Run())
	next.waitForLog(t, "the rollout halts")
	require.NoFileExists(t, next.options.readyFile)
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Equal(t, installed, node.readInstalledFiles()) }, time.Minute, 20*time.Millisecond)
	node.waitForAllocation()
}

// The successor acts like an agent that hangs while it holds the lock.
func TestThePreviousPodTakesTheLockBackIfNoDaemonAnswers(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	previous := node.startPod(podSpec{}).waitUntilReady(t)
	successor, err := supervisor.OpenLock(previous.options.runtimeDirectory)
	require.NoError(t, err)
	defer successor.Close()
	require.NoError(t, successor.TakeOver(t.Context(), time.Minute))
	require.Eventually(t, successor.IsRequested, time.Minute, supervisor.TickInterval)
	successor.Release()
	node.waitForAllocation()
}

// The first node is dead, and its pod stays Running.
func TestLiveNodesFoundTheClusterAndRefuseAnUpgradeToAnotherKey(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	fake, executableDirectory := newFakeAPIServer("Running", "Running", "Running"), buildExecutables(t)
	nodes := []*testNode{newTestNode(t, fake, 2, executableDirectory), newTestNode(t, fake, 3, executableDirectory)}
	for index, pod := range []*testPod{nodes[0].startPod(podSpec{}), nodes[1].startPod(podSpec{})} {
		pod.waitUntilReady(t)
		nodes[index].waitForAllocation()
	}

	keyFile := t.TempDir() + "/cluster.key"
	require.NoError(t, os.WriteFile(keyFile, []byte(strings.Repeat("ab", 32)), 0o600))
	next := nodes[0].startPod(podSpec{configure: func(o *options) { o.keyFile = keyFile }})
	next.waitForLog(t, "the rollout halts")
	require.Contains(t, readFile(next.logPath), "do not match those of the running daemon")
	require.NoFileExists(t, next.options.readyFile)
}
