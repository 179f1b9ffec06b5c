package containers

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	rootFilesystem = "/run/rootfs"
	imageArchive   = "/run/image.tar"
	imageName      = "localhost/busybox:test"
	// probeScript prints the container's address if it can reach the gateway.
	probeScript = "ping -c 1 " + gateway + " && ip -4 address show eth0"
)

// createImage creates rootFilesystem and imageArchive from a static busybox.
func createImage(t testing.TB) {
	busybox, err := exec.LookPath("busybox")
	require.NoError(t, err)
	runCommand(t, "install", "-D", busybox, rootFilesystem+"/bin/busybox")
	for _, name := range []string{"sh", "ip", "ping", "sleep"} {
		require.NoError(t, os.Symlink("busybox", rootFilesystem+"/bin/"+name))
	}
	writeFile(t, "/run/image/manifest.json", `[{"Config": "config.json", "RepoTags": ["`+imageName+`"], "Layers": ["layer.tar"]}]`)
	runCommand(t, "tar", "-cf", "/run/image/layer.tar", "-C", rootFilesystem, "bin")
	layer, err := os.ReadFile("/run/image/layer.tar")
	require.NoError(t, err)
	writeFile(t, "/run/image/config.json", fmt.Sprintf(`{"architecture": %q, "os": "linux", "history": [{"created": "2020-01-01T00:00:00Z"}],
		"config": {"Cmd": ["sleep", "600"], "Env": ["PATH=/bin"]},
		"rootfs": {"type": "layers", "diff_ids": ["sha256:%x"]}}`, runtime.GOARCH, sha256.Sum256(layer)))
	runCommand(t, "tar", "-cf", imageArchive, "-C", "/run/image", "manifest.json", "config.json", "layer.tar")
}

// parseProbe returns the address in the output of probeScript.
func parseProbe(t testing.TB, output string) string {
	t.Helper()
	match := regexp.MustCompile(`inet ([0-9.]+)/12 `).FindStringSubmatch(output)
	require.NotNil(t, match, output)
	return match[1]
}
