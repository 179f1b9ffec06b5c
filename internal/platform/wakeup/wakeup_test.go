package wakeup

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testTimeout = 30 * time.Second

func TestEachPendingTimerRunsOnceAndNeverEarly(t *testing.T) {
	queue, err := startTimerQueue()
	require.NoError(t, err)
	var group sync.WaitGroup
	for seed := range uint64(8) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			expiries := make(chan time.Time, 2)
			timer := queue.addTimer(time.Hour, func() { expiries <- time.Now() })
			for range 300 {
				delay, startTime := time.Duration(random.IntN(2000)-200)*time.Microsecond, time.Now()
				timer.Reset(delay)
				if random.IntN(3) == 0 && timer.Stop() {
					continue
				}
				select {
				case expiry := <-expiries:
					assert.GreaterOrEqual(t, expiry.Sub(startTime), delay)
				case <-time.After(testTimeout):
					t.Errorf("a timer of %s did not run within %s", delay, testTimeout)
					return
				}
				assert.False(t, timer.Stop())
			}
			assert.Empty(t, expiries)
		})
	}
	group.Wait()
}

func TestStoppedTimerCausesNoWakeUp(t *testing.T) {
	queue, err := startTimerQueue()
	require.NoError(t, err)
	queue.addTimer(time.Hour, func() {})
	require.True(t, queue.addTimer(time.Minute, func() {}).Stop())
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	require.Greater(t, queue.armedDeadline, time.Hour)
}

func TestTicksOfRelatedIntervalsCoincide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*TickInterval)
		defer cancel()
		var tickCount atomic.Int32
		var wakeTimes sync.Map
		var group sync.WaitGroup
		for _, interval := range []time.Duration{TickInterval, 5 * TickInterval, 25 * TickInterval} {
			time.Sleep(7 * time.Millisecond)
			group.Go(func() {
				for AwaitTick(ctx, interval) {
					if _, isShared := wakeTimes.LoadOrStore(time.Now().UnixNano(), true); !isShared {
						tickCount.Add(1)
					}
				}
			})
		}
		group.Wait()
		require.InDelta(t, 100, tickCount.Load(), 1)
	})
}

func connectSockets(t *testing.T) (wrapped net.Conn, peer *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	peer, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), peer.Close() })
	return WrapSocket(dialed), peer
}

func TestSocketTransfersMoreThanItsBuffersHold(t *testing.T) {
	wrapped, peer := connectSockets(t)
	expected := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		_, _ = io.CopyN(peer, peer, int64(len(expected)))
		_ = peer.Close()
	}()
	go func() { _, _ = wrapped.Write(expected) }()
	received, err := io.ReadAll(wrapped)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, received))
}

func TestSocketReportsTheErrorsOfPackageNet(t *testing.T) {
	wrapped, peer := connectSockets(t)
	buffer := make([]byte, 1)
	require.NoError(t, wrapped.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := wrapped.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Regexp(t, `^read tcp \S+->\S+: i/o timeout$`, err.Error())

	require.NoError(t, wrapped.SetReadDeadline(time.Time{}))
	require.NoError(t, peer.SetLinger(0))
	require.NoError(t, peer.Close())
	_, err = wrapped.Read(buffer)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = wrapped.Write(buffer)
	require.ErrorIs(t, err, syscall.EPIPE)

	require.NoError(t, wrapped.Close())
	_, err = wrapped.Read(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
}
