package wakeup

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAwaitPollRunsTheReaderOfAReadyDescriptor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	var yielder Yielder
	defer yielder.Close()
	received := make(chan struct{})
	go func() {
		_, _ = reader.Read(make([]byte, 1))
		close(received)
	}()
	yielder.AwaitPoll()
	_, err = writer.Write([]byte{1})
	require.NoError(t, err)
	// The goroutines of one poll run in any order, and a slow system call can cost the reader its turn.
	for range 100 {
		yielder.AwaitPoll()
	}
	require.True(t, IsClosed(received))
}
