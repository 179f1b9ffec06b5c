package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"unicode/utf8"

	"ringlet/internal/platform/subprocess"
	"ringlet/internal/protocol/recovery"
)

const (
	// inventoryTimeout leaves the daemon time to receive the result within recovery.MaxPollAge.
	inventoryTimeout  = recovery.MaxPollAge * 3 / 4
	maxInventoryBytes = 512 << 10
)

var errInventoryTooLarge = fmt.Errorf("the output exceeds %d bytes", maxInventoryBytes)

// readInventory runs program, which is an executable or else a shell command, and returns
// the lines of its output. Any irregularity is an error, because an omitted machine counts as destroyed.
func readInventory(ctx context.Context, program string, diagnostics io.Writer) ([]string, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, inventoryTimeout, fmt.Errorf("timeout after %s", inventoryTimeout))
	defer cancel()
	command := buildInventoryCommand(ctx, program)
	var output inventoryBuffer
	command.Stdout, command.Stderr = &output, diagnostics
	switch err := command.Run(); {
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case len(output.data) > maxInventoryBytes:
		return nil, errInventoryTooLarge
	case err != nil:
		return nil, err
	}
	return parseInventory(output.data)
}

// buildInventoryCommand prefers bash for a shell command, because sh ignores a failure inside a pipeline.
func buildInventoryCommand(ctx context.Context, program string) *exec.Cmd {
	if _, err := exec.LookPath(program); err == nil {
		return subprocess.NewCommand(ctx, program)
	}
	if _, err := exec.LookPath("bash"); err == nil {
		return subprocess.NewCommand(ctx, "bash", "-o", "pipefail", "-ec", program)
	}
	return subprocess.NewCommand(ctx, "/bin/sh", "-ec", program)
}

// parseInventory omits blank lines, and lines that start with "#".
func parseInventory(output []byte) (lines []string, err error) {
	if !utf8.Valid(output) || bytes.ContainsRune(output, 0) {
		return nil, errors.New("the output is not UTF-8 text")
	}
	isLineEnd := func(character rune) bool { return character == '\n' || character == '\r' }
	for line := range strings.FieldsFuncSeq(strings.TrimPrefix(string(output), "\ufeff"), isLineEnd) {
		if line = strings.TrimSpace(line); line != "" && !strings.HasPrefix(line, "#") {
			lines = append(lines, line)
		}
	}
	if len(lines) == 0 {
		return nil, errors.New("the output lists no machine")
	}
	return lines, nil
}

// inventoryBuffer fails the write that exceeds maxInventoryBytes.
type inventoryBuffer struct{ data []byte }

func (b *inventoryBuffer) Write(data []byte) (int, error) {
	if b.data = append(b.data, data...); len(b.data) > maxInventoryBytes {
		return 0, errInventoryTooLarge
	}
	return len(data), nil
}
