// Package subprocess prepares the programs that an operator supplies, which are often scripts with children.
package subprocess

import (
	"context"
	"os/exec"
	"syscall"
	"time"
)

// pipeCloseTimeout is how long a child of the program may keep its output open.
const pipeCloseTimeout = time.Second

// NewCommand is exec.CommandContext, except that the end of ctx kills the program's whole process group.
func NewCommand(ctx context.Context, path string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, path, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = pipeCloseTimeout
	return command
}
