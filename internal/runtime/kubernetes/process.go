package kubernetes

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// stopTimeout is how long the daemon may take to exit before it is killed.
const stopTimeout = 10 * time.Second

// process is a running ringlet command.
type process struct {
	*os.Process
	// err is set before exited is closed.
	exited chan struct{}
	err    error
}

func (o *options) startProcess(values settings, subcommand string) (*process, error) {
	command := exec.Command(filepath.Join(o.executableDirectory, "ringlet"), subcommand)
	command.Env, command.Stdout, command.Stderr = o.formatEnvironment(values), os.Stdout, os.Stderr
	// In the host's PID namespace, a child would outlive the container's first process.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return nil, err
	}
	started := &process{Process: command.Process, exited: make(chan struct{})}
	go func() {
		started.err = command.Wait()
		close(started.exited)
	}()
	return started, nil
}

func (p *process) stop() {
	_ = p.Signal(syscall.SIGTERM)
	defer time.AfterFunc(stopTimeout, func() { _ = p.Kill() }).Stop()
	<-p.exited
}
