// Package containers tests the built executables end to end: the CNI plugin
// against the daemon, and both under the standard CNI plugins and real runtimes.
//
// A test that starts a runtime runs in its own mount, network and PID
// namespaces, so the default paths that it uses are private to it.
package containers

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/prerequisite"
)

const (
	// binaryDirectoryVariable is set only in an isolated test process.
	binaryDirectoryVariable = "ISOLATED_TEST_BINARY_DIRECTORY"
	// pluginDirectoryVariable selects the standard CNI plugins.
	pluginDirectoryVariable = "CNI_PATH"
	systemPath              = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
)

// binaryDirectory holds the executables.
var binaryDirectory = os.Getenv(binaryDirectoryVariable)

func TestMain(m *testing.M) {
	if binaryDirectory == "" {
		err := createBinaryDirectory()
		defer os.RemoveAll(binaryDirectory)
		if err != nil {
			panic(err)
		}
	}
	m.Run()
}

func createBinaryDirectory() (err error) {
	if binaryDirectory, err = os.MkdirTemp("", "ringlet-bin"); err != nil {
		return err
	}
	// The plugin must be static even if cgo is enabled.
	for name, variables := range map[string][]string{"ringlet": {"CGO_ENABLED=0"}, "ringlet-kubernetes": {"CGO_ENABLED=0"}, "ringlet-ipam": {"CGO_ENABLED=1"}, vethPlugin: {"CGO_ENABLED=1"}} {
		command := exec.Command("go", "build", "-trimpath", "-o", binaryDirectory, "ringlet/cmd/"+name)
		command.Env = append(os.Environ(), variables...)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("build %s: %w: %s", name, err, output)
		}
	}
	return nil
}

// runIsolated runs body in a copy of the test process that has its own
// namespaces, a copy-on-write /etc, empty state and temporary directories in memory,
// and the CNI plugins in /opt/cni/bin. All its processes end with it.
func runIsolated(t testing.TB, programs []string, body func()) {
	if os.Getenv(binaryDirectoryVariable) != "" {
		require.Equal(t, 1, os.Getppid(), "%s is set outside a private PID namespace", binaryDirectoryVariable)
		prepareNamespaces(t)
		body()
		return
	}
	selection := []string{"-test.run=^$", "-test.bench=^" + t.Name() + "$", "-test.benchtime=1x"}
	test, isTest := t.(*testing.T)
	if isTest {
		test.Parallel()
		selection = []string{"-test.run=^" + t.Name() + "$"}
	}
	prerequisite.RequireRoot(t)
	prerequisite.RequirePrograms(t, append(programs, "busybox", "iptables")...)
	// The shell is PID 1 and reaps orphaned processes.
	command := exec.Command("unshare", "--mount", "--net", "--ipc", "--uts", "--pid", "--mount-proc", "--kill-child",
		"sh", "-c", `"$@"; exit $?`, "sh", os.Args[0], "-test.timeout=5m")
	command.Args = append(command.Args, selection...)
	command.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
	command.Env = []string{
		"PATH=" + systemPath, "HOME=/run/home", "TMPDIR=/run/tmp",
		binaryDirectoryVariable + "=" + binaryDirectory, pluginDirectoryVariable + "=" + findPluginDirectory(t),
	}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	if !isTest {
		fmt.Printf("%s", output)
	}
}

func findPluginDirectory(t testing.TB) string {
	for _, directory := range []string{os.Getenv(pluginDirectoryVariable), "/opt/cni/bin", "/usr/lib/cni"} {
		if _, err := os.Stat(filepath.Join(directory, "bridge")); err == nil {
			return directory
		}
	}
	prerequisite.ReportMissing(t, "this test requires the standard CNI plugins (containernetworking-plugins)")
	return ""
}

func prepareNamespaces(t testing.TB) {
	mountEmpty := func(directory string) { require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "mode=755")) }
	mountEmpty("/run")
	runCommand(t, "mkdir", "/run/plugins", "/run/home", "/run/tmp", "/run/etc-upper", "/run/etc-work")
	for _, name := range []string{"bridge", "ptp", "macvlan", "loopback", "host-local", "portmap", "bandwidth", "tuning", "sbr"} {
		runCommand(t, "cp", filepath.Join(os.Getenv(pluginDirectoryVariable), name), "/run/plugins")
	}
	runCommand(t, "cp", filepath.Join(binaryDirectory, "ringlet-ipam"), filepath.Join(binaryDirectory, vethPlugin), "/run/plugins")
	for _, directory := range []string{"/var/lib", "/var/cache", "/dev/shm", "/opt"} {
		mountEmpty(directory)
	}
	require.NoError(t, unix.Mount("overlay", "/etc", "overlay", 0, "lowerdir=/etc,upperdir=/run/etc-upper,workdir=/run/etc-work"))
	for _, directory := range []string{"/etc/cni", "/etc/containers", "/etc/containerd", "/etc/docker", "/etc/ringlet", "/opt/cni"} {
		require.NoError(t, os.MkdirAll(directory, 0o755))
		mountEmpty(directory)
	}
	require.NoError(t, os.Symlink("/run/plugins", pluginDirectory))
	runCommand(t, "ip", "link", "set", "lo", "up")
}
