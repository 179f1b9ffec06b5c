// Package kubernetes installs the Helm chart on a real Kubernetes cluster, whose
// machines are Linux namespaces with no link to the real machine's network.
package kubernetes

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 300 * time.Millisecond
	// logTailBytes is how much of each log a failed test prints.
	logTailBytes = 3000
)

// machine is a set of namespaces, with private /etc, /run, /opt and /var/lib.
type machine struct {
	t                  *testing.T
	name, logDirectory string
	environment        []string
	cgroup             *os.File
	// pid is the first process, as the test sees it.
	pid string
	// powerOff kills every process at once. Further calls do nothing.
	powerOff func()
}

func bootMachine(t *testing.T, name, sharedDirectory string) *machine {
	m := &machine{t: t, name: name, logDirectory: filepath.Join(sharedDirectory, "log-"+name), environment: append(os.Environ(),
		"SHARED="+sharedDirectory, "KUBECONFIG="+sharedDirectory+"/kubeconfig", "KUBECACHEDIR="+sharedDirectory+"/cache", "PATH="+os.Getenv("PATH")+":/usr/local/bin")}
	require.NoError(t, os.Mkdir(m.logDirectory, 0o755))
	cgroupPath, err := os.MkdirTemp(findCgroupRoot(), "ringlet-test-")
	require.NoError(t, err)
	m.cgroup, err = os.Open(cgroupPath)
	require.NoError(t, err)

	boot := exec.Command("unshare", "--cgroup", "--ipc", "--mount", "--net", "--pid", "--uts", "--mount-proc", "--kill-child", "testdata/boot.sh", name, m.logDirectory)
	boot.Stderr = os.Stderr
	boot.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, UseCgroupFD: true, CgroupFD: int(m.cgroup.Fd())}
	require.NoError(t, boot.Start())
	m.powerOff = sync.OnceFunc(func() {
		require.NoError(t, boot.Process.Kill())
		_ = boot.Wait()
		waitUntil(t, func() error { return removeCgroup(cgroupPath) })
		require.NoError(t, m.cgroup.Close())
	})
	t.Cleanup(func() {
		if t.Failed() {
			m.printLogs()
		}
		m.powerOff()
	})
	waitUntil(t, func() error {
		_, err := os.Stat(filepath.Join(m.logDirectory, "booted"))
		return err
	})
	children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", boot.Process.Pid))
	require.NoError(t, err)
	m.pid = strings.TrimSpace(string(children))
	return m
}

// findCgroupRoot returns the mount point of cgroup v2, or "".
func findCgroupRoot() string {
	output, _ := exec.Command("findmnt", "--first-only", "--noheadings", "--types", "cgroup2", "--output", "TARGET").Output()
	return strings.TrimSpace(string(output))
}

// removeCgroup fails while the cgroup has a process.
func removeCgroup(root string) error {
	var paths []string
	_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			paths = append(paths, path)
		}
		return nil
	})
	for _, path := range slices.Backward(paths) {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

// tryCommand returns the standard output of a command on the machine, in the test's working directory.
func (m *machine) tryCommand(arguments ...string) (string, error) {
	directory, _ := os.Getwd()
	var errorOutput strings.Builder
	command := exec.Command("nsenter", slices.Concat([]string{"--target", m.pid, "--cgroup", "--ipc", "--mount", "--net", "--pid", "--uts", "env", "--chdir", directory}, arguments)...)
	command.Env, command.Stderr = m.environment, &errorOutput
	command.SysProcAttr = &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(m.cgroup.Fd())}
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%q on %s: %w: %s%s", arguments, m.name, err, output, &errorOutput)
	}
	return strings.TrimSpace(string(output)), err
}

func (m *machine) runCommand(arguments ...string) string {
	m.t.Helper()
	output, err := m.tryCommand(arguments...)
	require.NoError(m.t, err)
	return output
}

// waitForOutput waits until a command succeeds and its output contains expected.
func (m *machine) waitForOutput(expected string, arguments ...string) {
	m.t.Helper()
	waitUntil(m.t, func() error {
		output, err := m.tryCommand(arguments...)
		if err == nil && !strings.Contains(output, expected) {
			err = fmt.Errorf("%q on %s printed %q, expected %q", arguments, m.name, output, expected)
		}
		return err
	})
}

// waitForProcess returns the ID of the only process that runs subcommand of program, once that is not previousPID.
// A child has its parent's arguments until its exec, and the fence hook is the agent's program with another subcommand.
func (m *machine) waitForProcess(program, subcommand, previousPID string) (pid string) {
	m.t.Helper()
	waitUntil(m.t, func() (err error) {
		pid, err = m.tryCommand("sh", "-c", `for pid in $(busybox pidof "$0"); do if grep -qszx "$1" /proc/$pid/cmdline; then echo $pid; fi; done`, program, subcommand)
		if err == nil && (len(strings.Fields(pid)) != 1 || pid == previousPID) {
			err = fmt.Errorf("`%s %s` on %s has the processes %q, expected one other than %q", program, subcommand, m.name, pid, previousPID)
		}
		return err
	})
	return pid
}

// readRingletLog returns what the Ringlet pods that the node still knows have logged.
func (m *machine) readRingletLog() string {
	paths, _ := filepath.Glob(m.logDirectory + "/pods/*_ringlet-*/ringlet/*.log")
	var log strings.Builder
	for _, path := range paths {
		contents, _ := os.ReadFile(path)
		log.Write(contents)
	}
	return log.String()
}

func (m *machine) printLogs() {
	kubeletLog, _ := os.ReadFile(m.logDirectory + "/kubelet.log")
	for name, log := range map[string]string{"Ringlet": m.readRingletLog(), "the kubelet": string(kubeletLog)} {
		m.t.Logf("log of %s on %s:\n%s", name, m.name, log[max(0, len(log)-logTailBytes):])
	}
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s: %v", waitTimeout, err)
		}
		time.Sleep(pollInterval)
	}
}
