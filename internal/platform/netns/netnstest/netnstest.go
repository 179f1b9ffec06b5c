// Package netnstest creates network namespaces for tests.
package netnstest

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/prerequisite"
)

// Namespace is a network namespace that is mounted at Path.
type Namespace struct {
	Path string
	t    testing.TB
}

// IsolateThread gives the calling goroutine, and the processes that it starts, new network and mount
// namespaces. The scans of concurrent tests then do not inherit the mounts of Create.
func IsolateThread(t testing.TB) {
	t.Helper()
	prerequisite.RequireRoot(t)
	runtime.LockOSThread() // The thread, and so its namespaces, end with the test.
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET|unix.CLONE_NEWNS))
	require.NoError(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""))
}

// Create mounts a new namespace at directory/name until the test ends.
func Create(t testing.TB, directory, name string) Namespace {
	t.Helper()
	prerequisite.RequireRoot(t)
	namespace := Namespace{Path: filepath.Join(directory, name), t: t}
	require.NoError(t, os.WriteFile(namespace.Path, nil, 0o600))
	output, err := exec.Command("unshare", "--net="+namespace.Path, "true").CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Cleanup(namespace.Unmount)
	return namespace
}

// Unmount removes the namespace's path, if it still exists.
func (n Namespace) Unmount() {
	_ = unix.Unmount(n.Path, unix.MNT_DETACH)
	require.NoError(n.t, os.RemoveAll(n.Path))
}

// Command returns a command that runs inside the namespace.
func (n Namespace) Command(arguments ...string) *exec.Cmd {
	return exec.Command("nsenter", append([]string{"--net=" + n.Path}, arguments...)...)
}

// Run runs a command inside the namespace and returns its output.
func (n Namespace) Run(arguments ...string) string {
	n.t.Helper()
	output, err := n.Command(arguments...).CombinedOutput()
	require.NoError(n.t, err, "%q: %s", arguments, output)
	return string(output)
}

// AddInterface creates eth0 with address. Its other end is in the caller's namespace.
func (n Namespace) AddInterface(address string) {
	n.t.Helper()
	output, err := exec.Command("ip", "link", "add", "port%d", "type", "veth", "peer", "name", "eth0", "netns", n.Path).CombinedOutput()
	require.NoError(n.t, err, "%s", output)
	n.Run("ip", "address", "add", address, "dev", "eth0")
}

// DeleteInterface deletes eth0.
func (n Namespace) DeleteInterface() {
	n.t.Helper()
	n.Run("ip", "link", "delete", "eth0")
}
