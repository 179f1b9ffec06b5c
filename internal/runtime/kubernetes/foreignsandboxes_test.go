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

// checkForeignSandboxRestart returns an error unless the agent of a new node stops a sandbox of another allocator,
// which has started sandboxAge before the creation of the agent's pod.
func checkForeignSandboxRestart(t *testing.T, sandboxAge time.Duration, needsImport bool) error {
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
	require.NoError(t, os.Chtimes(resultDirectory+"/result", time.Time{}, creationTime.Add(-sandboxAge)))

	fake := newFakeAPIServer()
	fake.pods = fmt.Sprintf(`{"metadata": {"name": "ringlet", "creationTimestamp": %q}}`, creationTime.Format(time.RFC3339))
	local := newIdleAgent(t, fake)
	local.options.podName, local.options.runtimeDirectory, local.options.needsImport = "ringlet", runDirectory+"/ringlet", needsImport
	local.options.networkConfigFile, local.options.networkConfig = configDirectory+"/10-ringlet.conflist", `{"type": "ringlet-veth"}`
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
	require.NoError(t, checkForeignSandboxRestart(t, podCreationDelay, false))
}

func TestPodThatOvertookRingletRestartsOnANodeThatJoinsAfterTheImport(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "N428", checkForeignSandboxRestart(t, 0, true), "keeps the other allocator's address")
}

// The node's first Ringlet pod never ran, and the agent's pod has replaced it.
func TestPodThatOvertookAReplacedRingletPodRestarts(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "N428", checkForeignSandboxRestart(t, 5*time.Minute, false), "keeps the other allocator's address")
}
