package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInventoryKeepsEveryMachineLine(t *testing.T) {
	for output, expected := range map[string][]string{
		"a-1\ra-2\r\na-2":                {"a-1", "a-2", "a-2"},
		"\ufeff# one\n\t# two\n \n a#1 ": {"a#1"},
		"# only a comment\n":             nil,
		"a-1\n\xff\n":                    nil,
		"a\x00":                          nil,
	} {
		lines, err := parseInventory([]byte(output))
		require.Equal(t, expected, lines, "%q", output)
		require.Equal(t, expected == nil, err != nil, "%q", output)
	}
}

func TestInventoryIsOnlyTheCompleteStandardOutput(t *testing.T) {
	var diagnostics bytes.Buffer
	lines, err := readInventory(t.Context(), "echo a-1; echo warning >&2", &diagnostics)
	require.NoError(t, err)
	require.Equal(t, []string{"a-1"}, lines)
	require.Contains(t, diagnostics.String(), "warning")

	for byteCount, expected := range map[int]error{maxInventoryBytes: nil, maxInventoryBytes + 1: errInventoryTooLarge} {
		_, err = readInventory(t.Context(), fmt.Sprintf("printf %%%ds a-1", byteCount), io.Discard)
		require.ErrorIs(t, err, expected)
	}

	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(os.ErrDeadlineExceeded)
	_, err = readInventory(ctx, "echo a-1", io.Discard)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestInventoryExecutableIsNotParsedByAShell(t *testing.T) {
	path := filepath.Join(t.TempDir(), "list machines")
	require.NoError(t, os.WriteFile(path, nil, 0o700))
	require.Equal(t, []string{path}, buildInventoryCommand(t.Context(), path).Args)
}

func TestInventoryCommandStopsAtAFailureWithoutBash(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	_, err := readInventory(t.Context(), "(exit 3); echo a-1", io.Discard)
	require.ErrorContains(t, err, "exit status 3")
}
