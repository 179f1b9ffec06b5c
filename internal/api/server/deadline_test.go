package server

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheLastDeadlineApplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		current := newConnectionTable(1).addConnection(local)
		for _, earlierTimeout := range []time.Duration{time.Second, time.Hour} {
			start := time.Now()
			require.NoError(t, current.SetReadDeadline(start.Add(earlierTimeout)))
			require.NoError(t, current.SetReadDeadline(start.Add(time.Minute)))
			_, err := current.Read(make([]byte, 1))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.Equal(t, time.Minute, time.Since(start))
		}

		require.NoError(t, current.SetWriteDeadline(time.Now().Add(time.Second)))
		require.NoError(t, current.SetWriteDeadline(time.Time{}))
		go func() {
			defer current.Close()
			_, _ = io.WriteString(current, "reply")
		}()
		_, err := remote.Read(make([]byte, 2))
		require.NoError(t, err)
		time.Sleep(time.Minute)
		rest, _ := io.ReadAll(remote)
		require.Equal(t, "ply", string(rest))
	})
}
