package kubernetes

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"

	"ringlet/internal/api"
	"ringlet/internal/runtime/kubernetes/cniconfig"
	"ringlet/internal/runtime/kubernetes/nodefs"
	"ringlet/internal/testing/knownbug"
)

// serveSandbox runs a container runtime with the one sandbox id, and reports whether a request has stopped it.
func serveSandbox(t *testing.T, runDirectory, id string) (isStopped *atomic.Bool) {
	require.NoError(t, os.Mkdir(runDirectory+"/containerd", 0o700))
	listener, err := net.Listen("unix", runDirectory+"/containerd/containerd.sock")
	require.NoError(t, err)
	encodeFirstField := func(value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), value)
	}
	list, isStopped := encodeFirstField(encodeFirstField([]byte(id))), new(atomic.Bool)
	server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); strings.HasSuffix(request.URL.Path, "/StopPodSandbox") && strings.HasSuffix(string(body), id) {
			isStopped.Store(true)
		}
		writer.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
		_, _ = writer.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(list))), list...))
	})}
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return isStopped
}

// nodeHistory describes a node with a sandbox of another allocator. Each age is that at the creation of the agent's pod.
type nodeHistory struct {
	sandboxAge, runtimeDirectoryAge time.Duration
	// earlierAgent, if not nil, has the options of an agent that has written to the runtime directory.
	earlierAgent             *options
	needsImport, hasImported bool
}

const foreignConfig = `{"type": "bridge", "ipam": {"type": "host-local"}}`

// foreignSandboxNode has an agent that has disabled the configuration of another allocator.
type foreignSandboxNode struct {
	*agent
	runDirectory, resultDirectory string
	sandboxTime                   time.Time
}

func newForeignSandboxNode(t *testing.T, history nodeHistory) foreignSandboxNode {
	// The path of t.TempDir is too long for a socket.
	runDirectory, err := os.MkdirTemp("", "run")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(runDirectory) })
	creationTime, configDirectory := time.Now().Truncate(time.Second), t.TempDir()
	require.NoError(t, os.WriteFile(configDirectory+"/10-containerd-net.conflist", []byte(foreignConfig), 0o600))

	fake := newFakeAPIServer()
	fake.pods = fmt.Sprintf(`{"metadata": {"name": "ringlet", "creationTimestamp": %q}}`, creationTime.Format(time.RFC3339))
	local := newIdleAgent(t, fake)
	local.options.podName, local.options.runtimeDirectory, local.options.needsImport = "ringlet", runDirectory+"/ringlet", history.needsImport
	local.options.networkConfigFile, local.options.networkConfig = configDirectory+"/10-ringlet.conflist", `{"type": "ringlet-veth"}`
	require.NoError(t, os.Mkdir(local.options.runtimeDirectory, 0o700))
	require.NoError(t, os.Chtimes(local.options.runtimeDirectory, time.Time{}, creationTime.Add(-history.runtimeDirectoryAge)))
	if history.earlierAgent != nil {
		history.earlierAgent.runtimeDirectory = local.options.runtimeDirectory
		(&agent{environment: &environment{options: history.earlierAgent}}).loadFirstMountTime()
		require.NoError(t, nodefs.SetMarker(local.options.runtimeDirectory+"/lock", true))
	}
	local.loadFirstMountTime()
	require.NoError(t, nodefs.SetMarker(local.options.dataDirectory+"/"+api.ImportMarkerPrefix+"1", history.hasImported))
	// The daemon serves, so the cluster has finished any import.
	config := local.options.getNetworkConfig()
	require.NoError(t, errors.Join(config.Install(), config.RecordInstallation(), local.disableOverridingConfigs()))
	require.NoFileExists(t, configDirectory+"/10-containerd-net.conflist")
	return foreignSandboxNode{local, runDirectory, t.TempDir(), creationTime.Add(-history.sandboxAge)}
}

// saveResult completes the other allocator's ADD for the sandbox id of the pod podName.
func (n foreignSandboxNode) saveResult(t *testing.T, id, podName string) {
	path := n.resultDirectory + "/" + podName
	require.NoError(t, nodefs.SaveJSON(path, cniconfig.Result{
		ContainerID: id, IfName: "eth0", Config: []byte(foreignConfig), CNIArgs: [][2]string{{"K8S_POD_UID", "1"}, {"K8S_POD_NAME", podName}},
	}))
	require.NoError(t, os.Chtimes(path, time.Time{}, n.sandboxTime))
}

// checkForeignSandboxRestart returns an error unless the agent stops the sandbox of history.
func checkForeignSandboxRestart(t *testing.T, history nodeHistory) error {
	node := newForeignSandboxNode(t, history)
	isStopped := serveSandbox(t, node.runDirectory, "sandbox")
	node.saveResult(t, "sandbox", "web")
	if len(node.foreignSandboxSignal) > 0 {
		require.NoError(t, node.stopForeignSandboxes(t.Context(), node.resultDirectory, &foreignSandboxState{stoppedIDByPod: map[string]string{}}))
	}
	if !isStopped.Load() {
		return errors.New("the pod keeps the other allocator's address")
	}
	return nil
}

func TestPodThatTheFirstPassMissesRestarts(t *testing.T) {
	t.Parallel()
	for name, isRuntimeDown := range map[string]bool{"slow ADD": false, "restart of the runtime": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := newForeignSandboxNode(t, nodeHistory{})
			var isStopped *atomic.Bool
			if isRuntimeDown {
				node.saveResult(t, "sandbox", "web")
			} else {
				isStopped = serveSandbox(t, node.runDirectory, "sandbox")
			}
			// A pass blocks on this entry until the test opens it. It has listed the directory by then.
			barrierPath := node.resultDirectory + "/barrier"
			require.NoError(t, unix.Mkfifo(barrierPath, 0o600))
			go node.restartForeignSandboxes(t.Context(), node.resultDirectory)
			waitForPass := func(action func()) {
				var barrier *os.File
				require.Eventually(t, func() bool {
					barrier, _ = os.OpenFile(barrierPath, os.O_WRONLY|unix.O_NONBLOCK, 0)
					return barrier != nil
				}, time.Minute, 10*time.Millisecond, "no further pass begins")
				// The next pass opens another pipe.
				require.NoError(t, errors.Join(os.Remove(barrierPath), unix.Mkfifo(barrierPath, 0o600)))
				action()
				require.NoError(t, barrier.Close())
			}
			waitForPass(func() { node.saveResult(t, "sandbox", "web") })
			waitForPass(func() {
				if isRuntimeDown {
					isStopped = serveSandbox(t, node.runDirectory, "sandbox")
				}
			})
			require.Eventually(t, isStopped.Load, time.Minute, 10*time.Millisecond)
		})
	}
}

func TestRestartsEndIfTheRuntimeKeepsTheOtherAllocator(t *testing.T) {
	t.Parallel()
	node, state := newForeignSandboxNode(t, nodeHistory{}), &foreignSandboxState{stoppedIDByPod: map[string]string{}}
	isStopped := serveSandbox(t, node.runDirectory, "sandbox")
	node.saveResult(t, "sandbox", "web")
	require.NoError(t, node.stopForeignSandboxes(t.Context(), node.resultDirectory, state))
	require.True(t, isStopped.Swap(false))
	node.saveResult(t, "second", "web")
	node.saveResult(t, "sandbox", "job")
	require.ErrorContains(t, node.stopForeignSandboxes(t.Context(), node.resultDirectory, state), "cni.configDirectory")
	require.False(t, isStopped.Load())
}

// The node's first agent crashed before its first pass, and the agent's pod has replaced that one.
func TestPodThatOvertookACrashedAgentRestarts(t *testing.T) {
	t.Parallel()
	earlier := &options{networkConfigFile: "10-ringlet.conflist"}
	require.NoError(t, checkForeignSandboxRestart(t, nodeHistory{sandboxAge: time.Hour, runtimeDirectoryAge: time.Hour, earlierAgent: earlier}))
}

func TestPodThatOvertookRingletRestarts(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkForeignSandboxRestart(t, nodeHistory{sandboxAge: podCreationDelay}))
}

func TestPodThatOvertookRingletRestartsOnANodeThatJoinsAfterTheImport(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkForeignSandboxRestart(t, nodeHistory{needsImport: true}))
}

func TestImportedPodKeepsRunning(t *testing.T) {
	t.Parallel()
	require.Error(t, checkForeignSandboxRestart(t, nodeHistory{needsImport: true, hasImported: true}))
}

// The node's first Ringlet pod never ran, and the agent's pod has replaced it.
func TestPodThatOvertookAReplacedRingletPodRestarts(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkForeignSandboxRestart(t, nodeHistory{sandboxAge: 5 * time.Minute, runtimeDirectoryAge: 5 * time.Minute}))
}

// An earlier agent has left the pod alone, as it does with an empty cni.configFile.
func TestPodThatAnEarlierAgentHasSparedKeepsRunning(t *testing.T) {
	t.Parallel()
	for _, earlier := range []*options{{}, {networkConfigFile: "10-ringlet.conflist", needsImport: true}} {
		require.Error(t, checkForeignSandboxRestart(t, nodeHistory{sandboxAge: time.Hour, runtimeDirectoryAge: time.Hour, earlierAgent: earlier}))
	}
}

// The node's first Ringlet pod was never scheduled, so the kubelet has set up no volume for it.
func TestPodThatOvertookAnUnscheduledRingletPodRestarts(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "N428", checkForeignSandboxRestart(t, nodeHistory{sandboxAge: 5 * time.Minute}), "keeps the other allocator's address")
}
