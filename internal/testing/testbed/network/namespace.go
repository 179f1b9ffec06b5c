package network

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// parentNamespaceVariable carries the network namespace of the process that
// called RunInNamespace, so that its child can verify that it is in another.
const parentNamespaceVariable = "RINGLET_TESTBED_PARENT_NETNS"

const namespaceLink = "/proc/self/ns/net"

// IsInNamespace reports whether this process was started by RunInNamespace.
func IsInNamespace() bool {
	parent := os.Getenv(parentNamespaceVariable)
	current, err := os.Readlink(namespaceLink)
	return err == nil && parent != "" && parent != current
}

// RunInNamespace runs this program again, with the same arguments, in a new
// network namespace, and returns its exit code. Cancelling ctx sends it SIGTERM.
func RunInNamespace(ctx context.Context) (exitCode int, err error) {
	current, err := os.Readlink(namespaceLink)
	if err != nil {
		return 0, err
	}
	executable, err := os.Executable()
	if err != nil {
		return 0, err
	}
	command := exec.CommandContext(ctx, executable, os.Args[1:]...)
	command.Env = append(os.Environ(), parentNamespaceVariable+"="+current)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.SysProcAttr = buildNamespaceAttributes()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	err = command.Run()
	if command.ProcessState == nil || !command.ProcessState.Exited() {
		return 0, fmt.Errorf("run in a new network namespace: %w", err)
	}
	return command.ProcessState.ExitCode(), nil
}

// buildNamespaceAttributes adds a user namespace when the caller is not root,
// which grants CAP_NET_ADMIN over the new network namespace only.
func buildNamespaceAttributes() *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if os.Geteuid() != 0 {
		attributes.Cloneflags |= syscall.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return attributes
}

// EnableLoopback sets the loopback interface up. It is down in a new namespace.
func EnableLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(socket) }()
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}
