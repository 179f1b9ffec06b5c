package cli

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"sync"

	"ringlet/internal/runtime/history"

	"github.com/rs/zerolog/diode"
)

// maxQueuedLogLines limits the lines that wait for a slow log destination.
const maxQueuedLogLines = 1024

// formatStringer logs a value, such as a host's identity, in the form that the commands print and accept.
// The JSON handler would encode its fields.
func formatStringer(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Value.Kind() == slog.KindAny {
		if value, isStringer := attribute.Value.Any().(fmt.Stringer); isStringer {
			attribute.Value = slog.StringValue(fmt.Sprint(value))
		}
	}
	return attribute
}

// serialWriter lets several loggers share output.
type serialWriter struct {
	mutex  sync.Mutex
	output io.Writer
}

func (w *serialWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.output.Write(line)
}

// batchWriter buffers lines until Flush. Unlike bufio.Writer, it never splits a
// line between two writes, and works again after an error.
type batchWriter struct {
	mutex  sync.Mutex
	output io.Writer
	lines  bytes.Buffer
}

func (w *batchWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.lines.Write(line)
}

// Flush discards the lines that it cannot write.
func (w *batchWriter) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer w.lines.Reset()
	_, err := w.lines.WriteTo(w.output)
	return err
}

// newLogWriter returns a writer that never blocks, so that a stalled disk or pipe
// behind output cannot stall the event loop. Close writes the queued lines.
func newLogWriter(output io.Writer) io.WriteCloser {
	// The wrapper hides output's own Close method from the diode.
	return diode.NewWriter(struct{ io.Writer }{output}, maxQueuedLogLines, 0, func(droppedCount int) {
		_, _ = fmt.Fprintf(output, "ringlet: dropped %d log lines because the log destination is too slow\n", droppedCount)
	})
}

// closeLogWriter abandons the queued lines if the output stays blocked.
func closeLogWriter(writer io.Closer) {
	isClosed := make(chan struct{})
	go func() {
		_ = writer.Close()
		close(isClosed)
	}()
	history.AwaitLogOutput(isClosed)
}
