package containers

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

// startHostPair starts two daemons, of which only the first scans, and gets flags.
func startHostPair(t *testing.T, flags ...string) (local, peer *host) {
	common := []string{"--cidr", fleetBlock, "--join", "127.0.0.1:6790,127.0.0.2:6790"}
	peer = startHost(t, nil, append(common, "--name", "peer", "--listen", "127.0.0.1:6790", "--scan", "off")...)
	local = startHost(t, nil, append(append(common, "--name", "local", "--listen", "127.0.0.2:6790"), flags...)...)
	local.runRinglet("init")
	peer.waitUntilServing()
	local.waitUntilServing()
	return local, peer
}

func TestStaticAddressOfAGoneContainerMovesToAnotherHost(t *testing.T) {
	runIsolated(t, nil, func() {
		const address = "10.40.0.9"
		local, peer := startHostPair(t)
		namespace, call := newVethContainer(t, "web")
		call.arguments = "IP=" + address
		waitUntil(t, "the first container starts", func() bool { return local.runPluginCommand("ADD", call).Code == 0 })
		newNamespace, _ := newVethContainer(t, "replacement")
		replacement := pluginCall{command: "ADD", containerID: "replacement", namespacePath: newNamespace.Path, arguments: call.arguments}
		waitUntil(t, "the owner refuses the address", func() bool { return peer.callPlugin(replacement).Code == 100 })
		namespace.Unmount()
		waitUntil(t, "the replacement starts", func() bool { return peer.callPlugin(replacement).Code == 0 })
		require.Empty(t, local.listAllocations())
	})
}

func TestReplacementRemovesThePortMappingsOfTheGoneContainerFirst(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		host := startSingleHost(t, fleetBlock)
		namespace, call := newVethContainer(t, "web")
		call.arguments, call.fields = "IP=10.40.0.9", portMappings
		host.attachContainer(call)
		destroyNamespace(t, namespace)
		require.Contains(t, listOwnMappings(t), "8080")
		_, replacement := newVethContainer(t, "replacement")
		replacement.arguments = call.arguments
		waitUntil(t, "the replacement starts", func() bool { return host.runPluginCommand("ADD", replacement).Code == 0 })
		require.NotContains(t, listOwnMappings(t), "8080")
	})
}

func TestRefusedStaticRequestAfterARebootKeepsTheHolder(t *testing.T) {
	for _, cause := range []string{"unconfirmed host", "claimant has an address"} {
		t.Run(cause, func(t *testing.T) {
			runIsolated(t, nil, func() {
				local, peer := startHostPair(t)
				namespace, web := newVethContainer(t, "web")
				address := local.addContainer(web)
				lastAlivePath := local.dataDirectory + "/last-alive"
				waitForSuccess(t, "test", "-e", lastAlivePath)
				local.stopWithSignal(os.Kill)
				namespace.Run("ip", "link", "delete", "eth0")
				namespace.Unmount()
				require.NoError(t, os.RemoveAll(local.runtimeDirectory))
				_, other := newVethContainer(t, "other")
				if cause == "unconfirmed host" {
					peer.stopWithSignal(os.Kill)
					require.NoError(t, os.Chtimes(lastAlivePath, time.Time{}, time.Now().Add(-time.Hour)))
					local.startDaemon()
					waitUntil(t, "the host is unconfirmed", func() bool { return local.getState() == "unconfirmed" })
				} else {
					local.restartDaemon()
					local.addContainer(other)
				}

				time.Sleep(4 * time.Second) // A holder that is under 3 s old is never replaced.
				other.arguments = "IP=" + address
				require.NotZero(t, local.runPluginCommand("ADD", other).Code)
				if cause == "unconfirmed host" {
					peer.restartDaemon()
					local.waitUntilServing()
				}
				require.Equal(t, address, local.listAllocations()["cni/pods/web/eth0"])
				_, web = newVethContainer(t, "web")
				require.Equal(t, address, local.addContainer(web))
			})
		})
	}
}

func TestPrivateAddressOfAnotherContainerCancelsNoDockerRelease(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		host := startDockerHost(t, fleetBlock)
		runCommand(t, "sh", "-ec", "ip netns add nested; ip -n nested link add br0 up type bridge; ip -n nested address add 10.32.0.9/24 dev br0")
		runCommand(t, "docker", "network", "create", "--ipam-driver", "ringlet", "--subnet", fleetBlock, "pods")
		runCommand(t, "docker", "run", "--detach", "--name", "web", "--network", "pods", "--ip", "10.32.0.9", imageName)
		runCommand(t, "docker", "rm", "--force", "web")
		host.waitForAllocationCount(0)
	})
}

func TestDockerStartSucceedsOnACutOffHostAfterALongDowntime(t *testing.T) {
	runIsolated(t, nil, func() {
		local, peer := startHostPair(t, "--docker")
		local.requestDockerAddress(fleetBlock, "")
		lastAlivePath := local.dataDirectory + "/last-alive"
		waitForSuccess(t, "test", "-e", lastAlivePath)
		peer.stopWithSignal(os.Kill)
		local.stopWithSignal(os.Kill)
		require.NoError(t, errors.Join(os.RemoveAll(local.runtimeDirectory), os.Chtimes(lastAlivePath, time.Time{}, time.Now().Add(-time.Hour))))
		local.startDaemon()
		response, err := newSocketClient("/run/docker/plugins/ringlet.sock", nil).Post("http://localhost/IpamDriver.RequestAddress", "application/json",
			strings.NewReader(`{"PoolID": "ringlet/`+fleetBlock+`"}`))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if response.StatusCode != http.StatusOK {
			require.Equal(t, "unconfirmed", local.getState())
			err = errors.New("the driver refused the start")
		}
		knownbug.ExpectFailure(t, "N47", err, "the driver refused the start")
	})
}

// Docker never repeats a start that the driver has refused.
func TestDockerStartWaitsForTheVerificationAfterAReboot(t *testing.T) {
	runIsolated(t, nil, func() {
		local, peer := startHostPair(t, "--docker")
		local.requestDockerAddress(fleetBlock, "")
		waitUntil(t, "the host has recorded that it is alive", func() bool {
			info, err := os.Stat(local.dataDirectory + "/last-alive")
			return err == nil && time.Since(info.ModTime()) < time.Minute
		})
		peer.stopWithSignal(os.Kill)
		local.stopWithSignal(os.Kill)
		require.NoError(t, os.RemoveAll(local.runtimeDirectory))
		local.startDaemon()
		local.callDockerDriver("RequestAddress", fleetBlock, "")
		require.Len(t, local.listAllocations(), 2)
	})
}
