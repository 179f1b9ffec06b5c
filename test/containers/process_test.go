package containers

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const waitTimeout = time.Minute

// runCommand returns the standard output of a command that must succeed.
func runCommand(t testing.TB, arguments ...string) string {
	t.Helper()
	var errorOutput strings.Builder
	command := newCommand(arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%q: %s%s", arguments, output, &errorOutput)
	return strings.TrimSpace(string(output))
}

func newCommand(arguments ...string) *exec.Cmd { return exec.Command(arguments[0], arguments[1:]...) }

// process is a background process. Its output is logged if the test fails.
type process struct {
	*os.Process
	wait func() error
}

func startProcess(t testing.TB, arguments ...string) process {
	t.Helper()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer logFile.Close()
	command := newCommand(arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	require.NoError(t, command.Start())
	started := process{Process: command.Process, wait: sync.OnceValue(command.Wait)}
	t.Cleanup(func() {
		var exit unix.Siginfo
		hadExited := unix.Waitid(unix.P_PID, started.Pid, &exit, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) != nil || exit.Signo != 0
		started.stopWithSignal(os.Kill)
		if output, err := os.ReadFile(logFile.Name()); err == nil && t.Failed() {
			t.Logf("output of %q (exited before the cleanup: %t, %s):\n%s", arguments, hadExited, command.ProcessState, output[max(0, len(output)-1500):])
		}
	})
	return started
}

// stopWithSignal sends signal and waits for the process to exit, if it has not already.
func (p process) stopWithSignal(signal os.Signal) {
	_ = p.Signal(signal)
	_ = p.wait()
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func waitForSuccess(t testing.TB, arguments ...string) {
	t.Helper()
	waitUntil(t, strings.Join(arguments, " ")+" succeeds", func() bool { return newCommand(arguments...).Run() == nil })
}

func writeFile(t testing.TB, path, content string) {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	if info, err := os.Stat(path); err == nil && filepath.Dir(path) == pluginDirectory {
		// The daemon may be running this plugin, and a write to a running executable fails with ETXTBSY.
		require.NoError(t, os.WriteFile(path+".new", []byte(content), info.Mode()))
		require.NoError(t, os.Rename(path+".new", path))
		return
	}
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
}
