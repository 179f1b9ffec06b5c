// Package fencehook runs the operator's executable that says which unreachable
// machines are gone for good. Its answer is evidence for a reclaim, so any
// irregularity in a run discards the whole answer.
package fencehook

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"ringlet/internal/core/hostid"
)

const (
	// DefaultTimeout is the default limit on one run.
	DefaultTimeout = 10 * time.Second
	// MaxOutputBytes limits standard output.
	MaxOutputBytes = 1 << 20
	// maxDiagnosticBytes is how much of standard error appears in an error.
	maxDiagnosticBytes = 1 << 10
	// pipeCloseTimeout is how long a child of the hook may keep its output open.
	pipeCloseTimeout = time.Second
)

// Host is one entry of the hook's input.
type Host struct {
	ID        string `json:"id"`
	Name      string `json:"name"`
	Site      string `json:"site"`
	MachineID string `json:"machine_id"`
	Endpoint  string `json:"endpoint"`
}

// Hook is a configured executable.
type Hook struct {
	Path    string
	Timeout time.Duration
}

// FindDestroyed runs the hook and returns the identities of hosts that it printed.
func (h Hook) FindDestroyed(ctx context.Context, hosts []Host) ([]hostid.ID, error) {
	input, err := json.Marshal(Input{hosts})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, h.Timeout, fmt.Errorf("timeout after %s", h.Timeout))
	defer cancel()
	output, diagnostics := &limitedBuffer{limit: MaxOutputBytes}, &limitedBuffer{limit: maxDiagnosticBytes}
	command := exec.CommandContext(ctx, h.Path)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(append(input, '\n')), output, diagnostics
	// A timeout kills the whole process group, so that a script leaves no children.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = pipeCloseTimeout
	switch err := command.Run(); {
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case err != nil:
		return nil, fmt.Errorf("%w; standard error: %q", err, diagnostics.data)
	case output.isTruncated:
		return nil, fmt.Errorf("the output exceeds %d bytes", MaxOutputBytes)
	}
	return parseOutput(string(output.data), hosts)
}

// parseOutput ignores identities that are not in hosts, so that a hook may print
// a fixed list.
func parseOutput(output string, hosts []Host) ([]hostid.ID, error) {
	isQueried := make(map[string]bool, len(hosts))
	for _, host := range hosts {
		isQueried[host.ID] = true
	}
	var destroyed []hostid.ID
	for index, line := range strings.Split(strings.TrimPrefix(output, "\ufeff"), "\n") {
		if strings.TrimSpace(line) == "" {
			continue
		}
		id, err := hostid.Parse(line)
		if err != nil {
			return nil, fmt.Errorf("output line %d is %.100q; expected the \"id\" of one host", index+1, line)
		}
		if isQueried[id.String()] {
			delete(isQueried, id.String())
			destroyed = append(destroyed, id)
		}
	}
	return destroyed, nil
}

// limitedBuffer keeps the first limit bytes and discards the rest.
type limitedBuffer struct {
	limit       int
	data        []byte
	isTruncated bool
}

func (b *limitedBuffer) Write(data []byte) (int, error) {
	keptCount := min(len(data), b.limit-len(b.data))
	b.data = append(b.data, data[:keptCount]...)
	b.isTruncated = b.isTruncated || keptCount < len(data)
	return len(data), nil
}
