// Package supervisor starts, watches and stops child processes, and decides which pod of a node may run the daemon.
package supervisor

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

const (
	// TickInterval is how soon an agent notices a request for its lock.
	TickInterval = 250 * time.Millisecond
	// stopTimeout is how long a process may take to exit before it is killed.
	stopTimeout = 10 * time.Second
)

// Process is a running command that writes to the pod's log.
type Process struct {
	*os.Process
	// Err is set before Exited is closed.
	Exited chan struct{}
	Err    error
}

// StartProcess starts command, which is killed when the calling thread ends.
func StartProcess(command *exec.Cmd) (*Process, error) {
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	// In the host's PID namespace, a child would outlive the container's first process.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return nil, err
	}
	started := &Process{Process: command.Process, Exited: make(chan struct{})}
	go func() {
		if err := command.Wait(); err != nil {
			started.Err = fmt.Errorf("%s: %w; its message precedes this line", command, err)
		}
		close(started.Exited)
	}()
	return started, nil
}

// Stop returns once the process has exited.
func (p *Process) Stop() {
	_ = p.Signal(syscall.SIGTERM)
	defer time.AfterFunc(stopTimeout, func() { _ = p.Kill() }).Stop()
	<-p.Exited
}

// HasExited does not block.
func (p *Process) HasExited() bool {
	select {
	case <-p.Exited:
		return true
	default:
		return false
	}
}

// RunToCompletion returns an error that contains the output of a failed command.
func RunToCompletion(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, bytes.TrimSpace(output))
	}
	return nil
}

// SleepFor returns false if ctx ends first.
func SleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
