package containers

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

func TestOnlyAnImportMakesAnAPIAllocationCollectable(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		namespace := netnstest.Create(t, "/run", "database")
		namespace.AddInterface("10.32.0.8")
		namespace.Run("ip", "address", "add", "10.32.0.9/12", "dev", "eth0")
		for id, body := range map[string]string{
			"configured": `{"address": "10.32.0.8", "configured": true}`,
			"imported":   `{"address": "10.32.0.9", "configured": true, "imported": true}`,
		} {
			request, err := http.NewRequest(http.MethodPut, "http://localhost/v1/allocations/"+id, strings.NewReader(body))
			require.NoError(t, err)
			response, err := newSocketClient(host.newClient().SocketPath, nil).Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode)
		}
		host.runRinglet("gc", "--min-age", "0s")
		destroyNamespace(t, namespace)
		waitUntil(t, "the import is collected", func() bool {
			host.runRinglet("gc", "--min-age", "0s")
			return host.listAllocations()["imported"] == ""
		})
		require.Contains(t, host.listAllocations(), "configured")
	})
}

func TestDriverAsksOnlyTheEngineThatCallsIt(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		host := startStandardHost(t, fleetBlock, "--docker")
		startContainerd(t)
		for _, name := range []string{"docker", "second"} {
			socket := "unix:///run/" + name + ".sock"
			defer startProcess(t, "dockerd", "--storage-driver", "vfs", "--iptables=false", "--bridge", "none", "--containerd", "/run/containerd/containerd.sock",
				"--host", socket, "--data-root", "/var/lib/"+name, "--exec-root", "/run/"+name, "--pidfile", "/run/"+name+"-engine.pid").stopWithSignal(os.Interrupt)
			waitForSuccess(t, "docker", "--host", socket, "version")
		}
		createNetwork := strings.Fields("network create --driver macvlan --ipam-driver ringlet --opt parent=lan --subnet " + fleetBlock + " --aux-address")
		runCommand(t, "ip", "link", "add", "lan", "up", "type", "veth")
		runCommand(t, slices.Concat([]string{"docker"}, createNetwork, []string{"router=10.40.0.1", "pods"})...)
		runCommand(t, slices.Concat([]string{"docker", "--host", "unix:///run/second.sock"}, createNetwork, []string{"router=10.40.0.2", "pods"})...)
		require.Regexp(t, `^CIDR.*\n10.40.0.1/32 +never$`, host.runRinglet("reservations"))
		host.runRinglet("gc", "--min-age", "0s")
		require.Len(t, host.listAllocations(), 1, "the second engine's request may be a container's")
	})
}

func TestDeletedDockerSocketIsRecreated(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock, "--docker")
		require.NoError(t, os.RemoveAll("/run/docker"))
		waitUntil(t, "the driver answers", func() bool {
			response, err := newSocketClient("/run/docker/plugins/ringlet.sock", nil).Post("http://localhost/Plugin.Activate", "application/json", nil)
			return err == nil && response.Body.Close() == nil
		})
		host.waitUntilServing()
		host.requestDockerAddress(fleetBlock, "")
	})
}
