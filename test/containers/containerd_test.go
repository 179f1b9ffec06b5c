package containers

import (
	"crypto/rand"
	"encoding/binary"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

var containerdPrograms = []string{"containerd", "ctr", "runc"}

func startContainerd(t testing.TB) process {
	createImage(t)
	writeFile(t, "/etc/containerd/config.toml", `version = 2
		[plugins."io.containerd.grpc.v1.cri"]
		sandbox_image = "`+imageName+`"
		restrict_oom_score_adj = true
		disable_apparmor = true
		[plugins."io.containerd.grpc.v1.cri".containerd]
		snapshotter = "native"
		[plugins."io.containerd.grpc.v1.cri".cni]
		bin_dir = "`+pluginDirectory+`"`)
	return restartContainerd(t)
}

func restartContainerd(t testing.TB) process {
	containerd := startProcess(t, "containerd")
	waitForSuccess(t, "ctr", "version")
	return containerd
}

func TestContainerd(t *testing.T) {
	runIsolated(t, containerdPrograms, func() {
		host := startSingleHost(t, fleetBlock)
		host.writeBridgeNetwork()
		startContainerd(t)
		output := runCommand(t, "ctr", "run", "--rm", "--cni", "--env", "PATH=/bin", "--cgroup", "/"+rand.Text(), "--rootfs", rootFilesystem, "web", "sh", "-c", probeScript)
		require.Equal(t, "10.32.0.2", parseProbe(t, output))
		host.waitForAllocationCount(0)
	})
}

func TestContainerdCRI(t *testing.T) {
	runIsolated(t, containerdPrograms, func() {
		host := startSingleHost(t, fleetBlock)
		host.writeBridgeNetwork()
		startCRI(t)
		id := runSandbox(t, "web")
		address := parseProbe(t, runCommand(t, "ctr", "--namespace", "k8s.io", "tasks", "exec", "--exec-id", "probe", id, "sh", "-c", probeScript))
		expected := map[string]string{"cni/pods/" + id + "/eth0": address}
		require.Equal(t, expected, host.listAllocations())

		host.addContainer(leakedContainer)
		host.arguments = append(host.arguments, "--gc-runtime", "cri", "--gc-network", "pods", "--gc-interval", "1s", "--gc-min-age", "0s")
		host.restartDaemon()
		host.waitForAllocationCount(1)
		require.Equal(t, expected, host.listAllocations())

		// The sandbox is deleted while the daemon is down.
		host.stopWithSignal(os.Kill)
		removeSandbox(t, id)
		host.arguments = append(host.arguments, "--gc-min-age", "1h")
		host.restartDaemon()
		require.Empty(t, host.listAllocations())
	})
}

// Without a configured runtime: a sandbox is removed and its DEL is lost.
func TestDetectedRuntimeRecoversALostRelease(t *testing.T) {
	runIsolated(t, containerdPrograms, func() {
		host := startSingleHost(t, fleetBlock)
		host.runtimeDirectory = "/run/ringlet"
		host.arguments = append(host.arguments, "--runtime-dir", host.runtimeDirectory, "--gc-interval", "1s", "--gc-min-age", "0s")
		host.restartDaemon()
		host.writeBridgeNetwork()
		startCRI(t)
		host.addContainer(pluginCall{containerID: strings.Repeat("e", 64)}) // A container of another runtime.
		runSandbox(t, "live")
		expected := host.listAllocations()
		id := runSandbox(t, "removed")
		waitForSuccess(t, "grep", id, host.dataDirectory+"/gc-observations.json")

		host.stopWithSignal(os.Kill)
		removeSandbox(t, id)
		require.NoError(t, os.RemoveAll(host.dataDirectory+"/releases"))
		host.rebootMachine()
		waitUntil(t, "garbage collection has released one address", func() bool {
			var status struct{ Counters map[string]int }
			return host.getJSON("/v1/status", &status) == nil && status.Counters["gc.released"] == 1
		})
		require.Equal(t, expected, host.listAllocations())
	})
}

// startCRI starts containerd with the sandbox image.
func startCRI(t testing.TB) process {
	containerd := startContainerd(t)
	importSandboxImage(t)
	return containerd
}

// wipeContainerd restarts containerd without its store. Its sandboxes keep running.
func wipeContainerd(t testing.TB, containerd process) process {
	containerd.stopWithSignal(os.Kill)
	runCommand(t, "mv", "/var/lib/containerd", "/var/lib/containerd-"+rand.Text())
	containerd = restartContainerd(t)
	importSandboxImage(t)
	return containerd
}

func importSandboxImage(t testing.TB) {
	runCommand(t, "ctr", "--namespace", "k8s.io", "images", "import", "--snapshotter", "native", imageArchive)
	waitUntil(t, "CRI lists the image", func() bool {
		images, _ := callCRI(t, "ImageService/ListImages", "")
		return strings.Contains(string(images), imageName)
	})
}

func removeSandbox(t testing.TB, id string) {
	for _, method := range []string{"StopPodSandbox", "RemovePodSandbox"} {
		_, errorMessage := callCRI(t, "RuntimeService/"+method, encodeField(1, id))
		require.Empty(t, errorMessage)
	}
}

// runSandbox starts a pod sandbox and returns its ID.
func runSandbox(t testing.TB, name string) string {
	id, errorMessage := tryRunSandbox(t, name)
	require.Empty(t, errorMessage)
	return id
}

func tryRunSandbox(t testing.TB, name string) (id, errorMessage string) {
	metadata := encodeField(1, name) + encodeField(2, "uid") + encodeField(3, "default")
	linuxConfig := encodeField(1, "/")
	response, errorMessage := callCRI(t, "RuntimeService/RunPodSandbox", encodeField(1, encodeField(1, metadata)+encodeField(8, linuxConfig)))
	if errorMessage == "" {
		id, _ = protowire.ConsumeString(response[1:])
	}
	return id, errorMessage
}

func encodeField(number protowire.Number, value string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), value))
}

// callCRI makes one unary gRPC call, as the kubelet would.
func callCRI(t testing.TB, method, request string) (message []byte, errorMessage string) {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	header := string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))))
	client := newSocketClient("/run/containerd/containerd.sock", &protocols)
	response, err := client.Post("http://localhost/runtime.v1."+method, "application/grpc", strings.NewReader(header+request))
	require.NoError(t, err)
	defer response.Body.Close()
	frame, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return frame[min(len(header), len(frame)):], response.Header.Get("Grpc-Message") + response.Trailer.Get("Grpc-Message")
}
