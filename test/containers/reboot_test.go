package containers

import (
	"crypto/rand"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/gc"
)

// bootAgain restarts the daemon under a new boot ID. The test must be isolated.
func (h *host) bootAgain() {
	waitForSuccess(h.t, "test", "-e", h.dataDirectory+"/last-alive")
	h.stopWithSignal(os.Kill)
	path := h.t.TempDir() + "/boot_id"
	writeFile(h.t, path, strings.ToLower(rand.Text())+"\n")
	runCommand(h.t, "mount", "--bind", path, "/proc/sys/kernel/random/boot_id")
	h.rebootMachine()
}

func (h *host) listAddresses() []string { return slices.Collect(maps.Values(h.listAllocations())) }

// killProcess ends a container's process, or its monitor, as a power failure does.
func killProcess(t *testing.T, processID string) {
	number, err := strconv.Atoi(processID)
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(number, syscall.SIGKILL))
}

// eraseRuntimeState deletes directories of /run, and the network namespaces that are mounted there.
func eraseRuntimeState(t *testing.T, directories ...string) {
	const script = `for directory; do grep -o " $directory[^ ]*" /proc/mounts | sort -r | xargs -r umount -l; rm -rf "$directory"; done`
	runCommand(t, append([]string{"sh", "-c", script, "sh"}, directories...)...)
}

func TestPodmanContainerKeepsItsAddressAcrossBoots(t *testing.T) {
	runIsolated(t, podmanPrograms, func() {
		configurePodman(t)
		host := startSingleHost(t, fleetBlock)
		host.writeBridgeNetwork()
		readAddress := func(name string) string {
			return parseProbe(t, runCommand(t, "podman", "exec", name, "sh", "-c", probeScript))
		}
		runContainer := func(name string) string {
			runCommand(t, "podman", "run", "--detach", "--name", name, "--network", "pods", "--rootfs", rootFilesystem, "sleep", "600")
			return readAddress(name)
		}
		stopped, killed := runContainer("stopped"), runContainer("killed")
		runCommand(t, "podman", "stop", "--time", "0", "stopped")
		host.waitForAllocationCount(1)
		for _, processID := range strings.Fields(runCommand(t, "podman", "inspect", "--format", "{{.State.ConmonPid}} {{.State.Pid}}", "killed")) {
			killProcess(t, processID)
		}
		eraseRuntimeState(t, "/run/netns", "/run/libpod", "/run/containers", "/run/runc", "/dev/shm/libpod_lock")
		host.bootAgain()

		added := runContainer("added")
		runCommand(t, "podman", "start", "killed", "stopped")
		require.Equal(t, []string{stopped, killed}, []string{readAddress("stopped"), readAddress("killed")})
		require.ElementsMatch(t, []string{stopped, killed, added}, host.listAddresses())
		runCommand(t, "podman", "rm", "--all", "--force", "--time", "0")
		host.waitForAllocationCount(0)
	})
}

func TestContainerKeepsItsAddressIfDeletePrecedesAddAfterABoot(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		expected := host.addContainer(webContainer)
		host.bootAgain()
		host.deleteContainer(webContainer)
		require.Empty(t, host.listAllocations())
		require.Equal(t, expected, host.addContainer(webContainer))
	})
}

// The kubelet removes a pod's old sandbox, and then creates one with another ID.
func TestPodKeepsItsAddressAcrossBoots(t *testing.T) {
	runIsolated(t, containerdPrograms, func() {
		host := startSingleHost(t, fleetBlock)
		host.writeBridgeNetwork()
		startCRI(t)
		id := runSandbox(t, "web")
		expected := host.listAddresses()
		host.bootAgain()
		removeSandbox(t, id)
		runSandbox(t, "web")
		require.Equal(t, expected, host.listAddresses())
	})
}

// Only Docker 29 and later identify the container. An older engine gets another address, and leaks none.
func TestDockerContainerKeepsItsAddressAcrossBootsIfTheEngineNamesIt(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		host := startStandardHost(t, fleetBlock, "--docker")
		containerd, dockerd := startContainerd(t), startDockerd(t)
		runCommand(t, "docker", "load", "--input", imageArchive)
		runCommand(t, "docker", "network", "create", "--ipam-driver", "ringlet", "--subnet", fleetBlock, "pods")
		readAddresses := func() (addresses []string) {
			for _, name := range []string{"stopped", "killed"} {
				addresses = append(addresses, parseProbe(t, runCommand(t, "docker", "exec", name, "sh", "-c", probeScript)))
			}
			return addresses
		}
		for _, name := range []string{"stopped", "killed"} {
			runCommand(t, "docker", "run", "--detach", "--name", name, "--network", "pods", imageName)
		}
		earlier := readAddresses()
		waitForSuccess(t, "grep", "-q", "docker/.*docker/", host.dataDirectory+"/gc-observations.json")
		runCommand(t, "docker", "stop", "--time", "0", "stopped")
		host.waitForAllocationCount(1)
		processID := runCommand(t, "docker", "inspect", "--format", "{{.State.Pid}}", "killed")
		dockerd.stopWithSignal(os.Kill)
		containerd.stopWithSignal(os.Kill)
		killProcess(t, processID)
		eraseRuntimeState(t, "/run/docker", "/run/docker.pid", "/run/containerd")
		host.bootAgain()
		restartContainerd(t)
		startDockerd(t)

		runCommand(t, "docker", "start", "killed", "stopped")
		later := readAddresses()
		namesEndpoints, err := gc.DockerNamesEndpoints(t.Context(), gc.DefaultDockerSocket)
		require.NoError(t, err)
		require.Equal(t, namesEndpoints, slices.Equal(earlier, later), "%v, then %v", earlier, later)
		host.waitForAllocationCount(2)
		require.ElementsMatch(t, later, host.listAddresses())
	})
}
