// Package fencehook runs the operator's executable that says which unreachable
// machines are gone for good. Its answer is evidence for a reclaim, so any
// irregularity in a run discards the whole answer.
package fencehook

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/platform/subprocess"
)

const (
	// DefaultTimeout is the default limit on one run.
	DefaultTimeout = 10 * time.Second
	// MaxOutputBytes limits standard output.
	MaxOutputBytes = 1 << 20
	// maxDiagnosticBytes is how much of standard error appears in an error.
	maxDiagnosticBytes = 1 << 10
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

// Input is what a hook reads.
type Input struct {
	// Hosts are unreachable.
	Hosts []Host `json:"hosts"`
	// ActiveHosts are running. They have their own key, because a hook may power off the machines in Hosts.
	ActiveHosts []Host `json:"active_hosts"`
}

// ExistsWord follows the ID of an active host whose machine is not destroyed.
const ExistsWord = "exists"

// Output is what a hook has printed about the hosts of its Input.
type Output struct {
	Destroyed, Existing []hostid.ID
	// Unanswered holds the active hosts that are in neither list.
	Unanswered []Host
}

// Run runs the hook once.
func (h Hook) Run(ctx context.Context, hosts Input) (Output, error) {
	// An empty list is [], because `jq '.hosts[]'` fails on null.
	input, err := json.Marshal(Input{append([]Host{}, hosts.Hosts...), append([]Host{}, hosts.ActiveHosts...)})
	if err != nil {
		return Output{}, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, h.Timeout, fmt.Errorf("timeout after %s", h.Timeout))
	defer cancel()
	output, diagnostics := &limitedBuffer{limit: MaxOutputBytes}, &limitedBuffer{limit: maxDiagnosticBytes}
	command := subprocess.NewCommand(ctx, h.Path)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(append(input, '\n')), output, diagnostics
	switch err := command.Run(); {
	case ctx.Err() != nil:
		return Output{}, context.Cause(ctx)
	case err != nil:
		return Output{}, fmt.Errorf("%w; standard error: %q", err, diagnostics.data)
	case output.isTruncated:
		return Output{}, fmt.Errorf("the output exceeds %d bytes", MaxOutputBytes)
	}
	return parseOutput(string(output.data), hosts)
}

// parseOutput ignores identities that are not in hosts, so that a hook may print
// a fixed list.
func parseOutput(text string, hosts Input) (output Output, err error) {
	destroyed, existing := make(map[string]hostid.ID), make(map[string]hostid.ID)
	for index, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		switch id, err := hostid.Parse(fields[0]); {
		case err == nil && len(fields) == 1:
			destroyed[id.String()] = id
		case err == nil && len(fields) == 2 && strings.EqualFold(fields[1], ExistsWord):
			existing[id.String()] = id
		default:
			return Output{}, fmt.Errorf("output line %d is %.100q; expected the \"id\" of one host, alone or followed by %q", index+1, line, ExistsWord)
		}
	}
	for index, host := range slices.Concat(hosts.Hosts, hosts.ActiveHosts) {
		destroyedID, isDestroyed := destroyed[host.ID]
		existingID, exists := existing[host.ID]
		switch isActive := index >= len(hosts.Hosts); {
		case isDestroyed && exists:
			return Output{}, fmt.Errorf("the output has %s both as destroyed and as existing", host.ID)
		case isDestroyed:
			output.Destroyed = append(output.Destroyed, destroyedID)
		case isActive && exists:
			output.Existing = append(output.Existing, existingID)
		case isActive:
			output.Unanswered = append(output.Unanswered, host)
		}
	}
	return output, nil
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
