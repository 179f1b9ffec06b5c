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
	// hasRunAgent means that an earlier agent has written to the runtime directory.
	hasRunAgent, needsImport, hasImported bool
}

// checkForeignSandboxRestart returns an error unless the agent stops the sandbox of history.
func checkForeignSandboxRestart(t *testing.T, history nodeHistory) error {
	// The path of t.TempDir is too long for a socket.
	runDirectory, err := os.MkdirTemp("", "run")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(runDirectory) })
	isStopped := serveSandbox(t, runDirectory, "sandbox")

	creationTime, resultDirectory, configDirectory := time.Now().Truncate(time.Second), t.TempDir(), t.TempDir()
	foreignConfig := []byte(`{"type": "bridge", "ipam": {"type": "host-local"}}`)
	require.NoError(t, os.WriteFile(configDirectory+"/10-containerd-net.conflist", foreignConfig, 0o600))
	require.NoError(t, nodefs.SaveJSON(resultDirectory+"/result",
		cniconfig.Result{ContainerID: "sandbox", IfName: "eth0", Config: foreignConfig, CNIArgs: [][2]string{{"K8S_POD_UID", "1"}}}))
	require.NoError(t, os.Chtimes(resultDirectory+"/result", time.Time{}, creationTime.Add(-history.sandboxAge)))

	fake := newFakeAPIServer()
	fake.pods = fmt.Sprintf(`{"metadata": {"name": "ringlet", "creationTimestamp": %q}}`, creationTime.Format(time.RFC3339))
	local := newIdleAgent(t, fake)
	local.options.podName, local.options.runtimeDirectory, local.options.needsImport = "ringlet", runDirectory+"/ringlet", history.needsImport
	require.NoError(t, os.Mkdir(local.options.runtimeDirectory, 0o700))
	require.NoError(t, nodefs.SetMarker(local.options.runtimeDirectory+"/lock", history.hasRunAgent))
	require.NoError(t, os.Chtimes(local.options.runtimeDirectory, time.Time{}, creationTime.Add(-history.runtimeDirectoryAge)))
	local.firstMountTime = readFirstMountTime(local.options.runtimeDirectory)
	local.options.networkConfigFile, local.options.networkConfig = configDirectory+"/10-ringlet.conflist", `{"type": "ringlet-veth"}`
	require.NoError(t, nodefs.SetMarker(local.options.dataDirectory+"/"+api.ImportMarkerPrefix+"1", history.hasImported))
	// The daemon serves, so the cluster has finished any import.
	config := local.options.getNetworkConfig()
	require.NoError(t, errors.Join(config.Install(), config.RecordInstallation(), local.disableOverridingConfigs()))
	require.NoFileExists(t, configDirectory+"/10-containerd-net.conflist")
	if len(local.foreignSandboxSignal) > 0 {
		require.NoError(t, local.stopForeignSandboxes(t.Context(), resultDirectory))
	}
	if !isStopped.Load() {
		return errors.New("the pod keeps the other allocator's address")
	}
	return nil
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
	require.Error(t, checkForeignSandboxRestart(t, nodeHistory{sandboxAge: time.Hour, runtimeDirectoryAge: time.Hour, hasRunAgent: true}))
}

// The node's first Ringlet pod was never scheduled, so the kubelet has set up no volume for it.
func TestPodThatOvertookAnUnscheduledRingletPodRestarts(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "N428", checkForeignSandboxRestart(t, nodeHistory{sandboxAge: 5 * time.Minute}), "keeps the other allocator's address")
}
