package transport

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The first listener stands for the copy that a child process has until its exec.
func TestListenerWaitsBrieflyForItsPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inherited, _, err := openSockets("127.0.0.93:0")
		require.NoError(t, err)
		_, _, err = openSockets(inherited.Addr().String())
		require.ErrorIs(t, err, syscall.EADDRINUSE)

		time.AfterFunc(100*time.Millisecond, func() { _ = inherited.Close() })
		listener, _, err := openSockets(inherited.Addr().String())
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	})
}
