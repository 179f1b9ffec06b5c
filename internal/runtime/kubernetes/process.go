package kubernetes

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// stopTimeout is how long the daemon may take to exit before it is killed.
const stopTimeout = 10 * time.Second

// process is a running command that writes to the pod's log.
type process struct {
	*os.Process
	// err is set before exited is closed.
	exited chan struct{}
	err    error
}

// newRingletCommand returns a call of ringlet with the daemon's settings. It is killed when ctx ends.
func (a *agent) newRingletCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, filepath.Join(a.options.executableDirectory, "ringlet"), arguments...)
	command.Env = append(a.options.formatEnvironment(a.settings), "RINGLET_KEY_FILE="+a.keys.getPath())
	// In the host's PID namespace, a child would outlive the container's first process.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// runToCompletion returns an error that contains the output of a failed command.
func runToCompletion(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, bytes.TrimSpace(output))
	}
	return nil
}

func startProcess(command *exec.Cmd) (*process, error) {
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	if err := command.Start(); err != nil {
		return nil, err
	}
	started := &process{Process: command.Process, exited: make(chan struct{})}
	go func() {
		if err := command.Wait(); err != nil {
			started.err = fmt.Errorf("%s: %w; its message precedes this line", command, err)
		}
		close(started.exited)
	}()
	return started, nil
}

// Stop returns once the process has exited.
func (p *process) Stop() {
	_ = p.Signal(syscall.SIGTERM)
	defer time.AfterFunc(stopTimeout, func() { _ = p.Kill() }).Stop()
	<-p.exited
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}
