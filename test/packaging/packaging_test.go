// Package packaging tests the files in packaging/ against the built executables.
package packaging

import (
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/testing/prerequisite"
)

func getSourcePath(t *testing.T, name string) string {
	path, err := filepath.Abs(filepath.Join("../..", name))
	require.NoError(t, err)
	return path
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// runCommand runs a command outside the checkout and returns its output.
func runCommand(t *testing.T, input string, arguments ...string) string {
	t.Helper()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Stdin = os.TempDir(), strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%q: %s", arguments, output)
	return string(output)
}

func buildDaemon(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "ringlet")
	runCommand(t, "", "go", "-C", getSourcePath(t, "."), "build", "-o", path, "./cmd/ringlet")
	return path
}

// startCluster starts a cluster of one host with additional environment
// variables, waiting for its readiness as systemd does. It returns the runtime directory.
func startCluster(t *testing.T, ringlet string, variables ...string) string {
	directory, err := os.MkdirTemp("", "ringlet-host")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	notifications, err := net.ListenPacket("unixgram", directory+"/notify")
	require.NoError(t, err)
	defer notifications.Close()

	runCommand(t, "", ringlet, "keygen", directory+"/key")
	daemon := exec.Command(ringlet, "daemon", "--key-file", directory+"/key", "--data-dir", directory+"/data", "--runtime-dir", directory+"/run",
		"--listen", "127.0.0.1:0", "--metrics-listen", "127.0.0.1:0", "--join", "", "--scan", "off", "--gc-runtime", "cri", "--gc-network", "pods", "--gc-socket", directory+"/absent")
	daemon.Dir, daemon.Stderr = directory, t.Output()
	daemon.Env = append([]string{"RINGLET_CONFIG=" + os.DevNull, "NOTIFY_SOCKET=" + directory + "/notify"}, variables...)
	require.NoError(t, daemon.Start())
	t.Cleanup(func() {
		require.NoError(t, daemon.Process.Signal(os.Interrupt))
		require.NoError(t, daemon.Wait())
	})
	require.NoError(t, notifications.SetDeadline(time.Now().Add(time.Minute)))
	message := make([]byte, 100)
	_, _, err = notifications.ReadFrom(message)
	require.NoError(t, err)
	require.Contains(t, string(message), "READY=1")
	runCommand(t, "", ringlet, "init", "--runtime-dir", directory+"/run")
	return directory + "/run"
}

func scrapeMetrics(t *testing.T, runtimeDirectory string) string {
	connection, err := net.Dial("unix", runtimeDirectory+"/ringlet.sock")
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "GET /metrics HTTP/1.0\r\n\r\n")
	require.NoError(t, err)
	reply, err := io.ReadAll(connection)
	require.NoError(t, err)
	return string(reply)
}

// checkMainJob allocates and releases through CNI, with the example files in exampleDirectory.
func checkMainJob(t *testing.T, ringlet, pluginDirectory, exampleDirectory string) {
	require.Contains(t, runCommand(t, "", "env", "CNI_COMMAND=VERSION", pluginDirectory+"/ringlet-ipam"), "supportedVersions")
	netnstest.IsolateThread(t)
	runCommand(t, "", "ip", "link", "set", "lo", "up")
	runtimeDirectory := startCluster(t, ringlet, "RINGLET_CONFIG="+exampleDirectory+"/ringlet.toml")
	config := runCommand(t, "", "jq", "--arg", "directory", runtimeDirectory,
		"{cniVersion, name} + .plugins[0] | .runtimeDir = $directory", exampleDirectory+"/10-pods.conflist")
	container := netnstest.Create(t, t.TempDir(), "container")
	callPlugin := func(command string) string {
		return runCommand(t, config, "env", "CNI_COMMAND="+command, "CNI_CONTAINERID=web", "CNI_IFNAME=eth0", "CNI_NETNS="+container.Path, pluginDirectory+"/ringlet-veth")
	}
	require.Contains(t, callPlugin("ADD"), `"address":"10.32.0.2/32"`)
	require.Contains(t, runCommand(t, "", ringlet, "allocations", "--runtime-dir", runtimeDirectory), "cni/pods/web/eth0")
	callPlugin("DEL")
	require.NotContains(t, runCommand(t, "", ringlet, "allocations", "--runtime-dir", runtimeDirectory), "10.32.0.2")
}

func TestPackagesRunTheMainJob(t *testing.T) {
	prerequisite.RequirePrograms(t, "dpkg", "dpkg-deb", "jq", "systemd-analyze")
	outputDirectory, debianRoot, tarballRoot := t.TempDir(), t.TempDir(), t.TempDir()
	runCommand(t, "", "env", "VERSION=v1.2.3", getSourcePath(t, "packaging/build.sh"), outputDirectory)
	basePath := outputDirectory + "/ringlet_1.2.3_" + runtime.GOARCH

	require.NoError(t, os.MkdirAll(debianRoot+"/var/lib/dpkg", 0o755))
	dpkg := []string{"dpkg", "--root", debianRoot, "--log", os.DevNull, "--force-not-root", "--force-bad-path", "--force-script-chrootless"}
	runCommand(t, "", append(dpkg, "--install", basePath+".deb")...)
	runCommand(t, "", "tar", "-xzf", basePath+".tar.gz", "-C", tarballRoot)
	for _, root := range []string{debianRoot, tarballRoot} {
		require.Contains(t, runCommand(t, "", root+"/usr/bin/ringlet", "--version"), "1.2.3")
		require.Contains(t, readFile(t, root+"/usr/share/bash-completion/completions/ringlet"), "complete ")
		checkMainJob(t, root+"/usr/bin/ringlet", root+"/usr/lib/cni", root+"/usr/share/ringlet")
		checkLinks(t, root+"/usr/share/doc/ringlet")
	}

	unit := readFile(t, debianRoot+"/usr/lib/systemd/system/ringlet.service")
	require.Contains(t, unit, "\nRuntimeDirectoryPreserve=yes\n")
	require.FileExists(t, debianRoot+listMatches(t, `Documentation=file://(.*)`, unit)[0])
	unitPath := outputDirectory + "/ringlet.service"
	require.NoError(t, os.WriteFile(unitPath, []byte(strings.ReplaceAll(unit, "=/usr/bin/", "="+debianRoot+"/usr/bin/")), 0o644))
	require.NotContains(t, runCommand(t, "", "systemd-analyze", "verify", unitPath), "ringlet.service")

	runCommand(t, "", append(dpkg, "--remove", "ringlet")...)
	require.NoFileExists(t, debianRoot+"/usr/bin/ringlet")
	checkLinkedPluginDirectory(t, basePath)
}

// checkLinkedPluginDirectory installs and then upgrades each package where /usr/lib/cni is a link to /opt/cni/bin.
func checkLinkedPluginDirectory(t *testing.T, basePath string) {
	for _, install := range [][]string{
		{"tar", "-xzf", basePath + ".tar.gz", "-C"},
		{"sh", "-c", `dpkg --root "$1" --log /dev/null --force-not-root --force-bad-path --force-script-chrootless --install "$0"`, basePath + ".deb"},
	} {
		root := t.TempDir()
		runCommand(t, "", "mkdir", "-p", root+"/var/lib/dpkg", root+"/usr/lib", root+"/opt/cni/bin")
		require.NoError(t, os.Symlink("../../opt/cni/bin", root+"/usr/lib/cni"))
		for range 2 {
			runCommand(t, "", append(install, root)...)
			require.Contains(t, runCommand(t, "", "env", "CNI_COMMAND=VERSION", root+"/usr/lib/cni/ringlet-veth"), "supportedVersions")
		}
	}
}

func TestBuildFromGitURLRunsTheMainJob(t *testing.T) {
	prerequisite.RequirePrograms(t, "git", "make", "jq")
	// A new repository holds the working tree, which may not be a git checkout.
	repository, clone := t.TempDir(), t.TempDir()
	runCommand(t, "", "git", "init", "--bare", repository)
	git := []string{"git", "-C", getSourcePath(t, "."), "--git-dir", repository, "--work-tree", ".", "-c", "user.name=test", "-c", "user.email=test@example.invalid"}
	runCommand(t, "", append(git, "add", "--all")...)
	runCommand(t, "", append(git, "commit", "--no-gpg-sign", "--message", "Add the working tree")...)
	runCommand(t, "", "git", "clone", "file://"+repository, clone)
	runCommand(t, "", "make", "-C", clone, "build")
	checkMainJob(t, clone+"/bin/ringlet", clone+"/bin", clone+"/packaging")
}
