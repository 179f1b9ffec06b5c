package containers

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var podmanPrograms = []string{"podman", "runc"}

func configurePodman(t *testing.T) {
	createImage(t)
	writeFile(t, "/etc/containers/policy.json", `{"default": [{"type": "insecureAcceptAnything"}]}`)
	writeFile(t, "/etc/containers/storage.conf", `[storage]
		driver = "vfs"
		runroot = "/run/containers/storage"
		graphroot = "/var/lib/containers/storage"`)
	writeFile(t, "/etc/containers/containers.conf", `[containers]
		default_ulimits = []
		default_capabilities = ["NET_RAW"]
		log_driver = "k8s-file"
		[engine]
		runtime = "runc"
		cgroup_manager = "cgroupfs"
		events_logger = "none"
		[network]
		network_backend = "cni"
		cni_plugin_dirs = ["`+pluginDirectory+`"]`)
}

func TestPodman(t *testing.T) {
	runIsolated(t, podmanPrograms, func() {
		configurePodman(t)
		host := startSingleHost(t, fleetBlock)
		host.writeBridgeNetwork()
		id := runCommand(t, "podman", "run", "--detach", "--network", "pods", "--rootfs", rootFilesystem, "sleep", "600")
		address := parseProbe(t, runCommand(t, "podman", "exec", id, "sh", "-c", probeScript))
		static := runCommand(t, "podman", "run", "--rm", "--network", "pods", "--ip", "10.40.0.9", "--rootfs", rootFilesystem, "sh", "-c", probeScript)
		require.Equal(t, "10.40.0.9", parseProbe(t, static))
		require.Equal(t, map[string]string{"cni/pods/" + id + "/eth0": address}, host.listAllocations())

		startProcess(t, "podman", "system", "service", "--time", "0")
		waitForSuccess(t, "podman", "--remote", "version")
		leaked := host.addContainer(leakedContainer)
		require.Equal(t, []string{leaked}, host.collectGarbage("", "--runtime", "podman", "--network", "pods"))

		runCommand(t, "podman", "rm", "--force", "--time", "0", id)
		host.waitForAllocationCount(0)
	})
}

func TestPodmanNetworkReloadKeepsAStaticAddress(t *testing.T) {
	runIsolated(t, podmanPrograms, func() {
		configurePodman(t)
		host := startSingleHost(t, fleetBlock)
		host.writeNetwork("pods", `"type": "ptp", "capabilities": {"ips": true}`)
		id := runCommand(t, "podman", "run", "--detach", "--network", "pods", "--ip", "10.40.0.9", "--rootfs", rootFilesystem, "sleep", "600")
		runCommand(t, "podman", "network", "reload", id)
		require.Equal(t, "10.40.0.9", parseProbe(t, runCommand(t, "podman", "exec", id, "sh", "-c", probeScript)))
		require.Equal(t, map[string]string{"cni/pods/" + id + "/eth0": "10.40.0.9"}, host.listAllocations())
		runCommand(t, "podman", "rm", "--force", "--time", "0", id)
	})
}

func TestPodmanPublishesPortsThroughANetworkReload(t *testing.T) {
	runIsolated(t, append(podmanPrograms, "nft"), func() {
		configurePodman(t)
		router := createUplink(t)
		host := startSingleHost(t, fleetBlock)
		host.writeNetwork("pods", vethNetwork)
		id := runCommand(t, "podman", "run", "--detach", "--network", "pods", "--publish", "8080:8080", "--publish", "9001-9003:9001-9003/udp",
			"--rootfs", rootFilesystem, "busybox", "httpd", "-f", "-p", "8080")
		for range 2 {
			waitUntil(t, "the port answers", func() bool { return canConnect(router, uplinkAddress, "8080") })
			require.Len(t, strings.Split(listOwnMappings(t), "\n"), 4)
			runCommand(t, "podman", "network", "reload", id)
		}
		runCommand(t, "podman", "rm", "--force", "--time", "0", id)
		require.Empty(t, listOwnMappings(t))
	})
}

func TestContainerImageRunsRinglet(t *testing.T) {
	runIsolated(t, podmanPrograms, func() {
		configurePodman(t)
		runCommand(t, "podman", "load", "--input", imageArchive)
		runCommand(t, "cp", "-R", binaryDirectory, "/run/context")
		runCommand(t, "cp", "../../packaging/fence-hook.sh", "/run/context")
		runCommand(t, "mkdir", "/run/context/run")
		runCommand(t, "podman", "build", "--pull-never", "--build-arg", "BASE_IMAGE="+imageName,
			"--file", "../../packaging/kubernetes/Containerfile", "--tag", "localhost/ringlet", "/run/context")
		require.Contains(t, runCommand(t, "podman", "run", "--rm", "--network", "none", "localhost/ringlet", "--version"), "ringlet version")
	})
}
