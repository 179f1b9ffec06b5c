package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogWriterAcceptsLinesWhileItsOutputIsBlocked(t *testing.T) {
	const lineCount = 100
	reader, blocked := io.Pipe()
	writer := newLogWriter(blocked)
	for range lineCount {
		_, err := io.WriteString(writer, "line\n")
		require.NoError(t, err)
	}
	go func() { _ = blocked.CloseWithError(writer.Close()) }()
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, strings.Repeat("line\n", lineCount), string(actual))
}
