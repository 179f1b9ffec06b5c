package daemon

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/daemon/metrics"
	"ringlet/internal/platform/eventloop"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/bootstrap"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/runtime/cleanup"
	"ringlet/internal/runtime/history"
	"ringlet/internal/runtime/savedstate"
	"ringlet/internal/testing/crashfs"
)

// promisedRefusalTime is the limit of the product's promise, independent of its own constants.
const promisedRefusalTime = 2 * time.Second

// startUnconnectedInstance returns an instance without sockets, which would stop the clock of package synctest.
func startUnconnectedInstance(t *testing.T, cidr string) (*instance, *crashfs.FileSystem) {
	disk, logger := crashfs.New(1), slog.New(slog.DiscardHandler)
	config := &Config{Storage: storage.Options{
		DataDirectory: "/data", RuntimeDirectory: "/run", FileSystem: disk, Machine: storage.MachineIdentity{MachineID: "machine", BootID: "boot"},
	}}
	store, err := savedstate.Open(config.Storage, logger)
	require.NoError(t, err)
	config.Block, err = block.New(netip.MustParsePrefix(cidr), netip.Addr{}, nil)
	require.NoError(t, err)
	i := &instance{config: config, logger: logger, metrics: metrics.NewRequests(), loop: eventloop.Start(), store: store}
	t.Cleanup(func() {
		i.loop.Stop()
		require.NoError(t, store.Close())
	})
	i.environment = newEnvironment(i.loop, store, logger)
	i.node = node.New(node.Config{Name: "a-1", Site: "a", Block: config.Block, SyncLog: i.syncLog}, i.environment, nil)
	i.requests = i.newRequestService()
	i.history = &history.Service{Diagnoser: history.NewDiagnoser(logger, nil)}
	require.NoError(t, store.Replay(i.node.Restore))
	i.runtimes.cleanup = cleanup.Open(t.Context(), i.node.Allocator, cleanup.Config{RuntimeDirectory: t.TempDir(), Logger: logger})
	_, err = runOperation(i, func(done func(api.Empty, error)) {
		done(api.Empty{}, i.node.Start(verification.Progress{Phase: verification.Confirmed}))
	})
	require.NoError(t, err)
	return i, disk
}

// pipeListener accepts connections in memory.
type pipeListener struct {
	connections chan net.Conn
	closeOnce   sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.connections) })
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{} }

// putAllocation returns the HTTP reply to an allocation over a new connection.
func (l *pipeListener) putAllocation(t *testing.T, id string) string {
	local, remote := net.Pipe()
	l.connections <- remote
	_, err := fmt.Fprintf(local, "PUT %s%s HTTP/1.1\r\nHost: ringlet\r\nContent-Length: 0\r\nConnection: close\r\n\r\n", api.AllocationPrefix, id)
	assert.NoError(t, err)
	reply, err := io.ReadAll(local)
	assert.NoError(t, err)
	return string(reply)
}

func TestEveryRefusalMeetsThePromisedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i, disk := startUnconnectedInstance(t, "10.32.0.0/30")
		d, listener := &Daemon{logger: i.logger}, &pipeListener{connections: make(chan net.Conn)}
		d.current.Store(i)
		stopServer := d.newLocalServer().Start(listener)
		requireRefusals := func(expected api.Code) {
			t.Helper()
			var callers sync.WaitGroup
			for index := range 50 {
				callers.Go(func() {
					time.Sleep(time.Duration(index) * 70 * time.Millisecond)
					startTime := time.Now()
					reply := listener.putAllocation(t, fmt.Sprint("web-", index))
					assert.Less(t, time.Since(startTime), promisedRefusalTime, reply)
					if assert.Regexp(t, `^HTTP/1.1 [45]`, reply) && index == 0 {
						assert.Contains(t, reply, fmt.Sprintf("%q", expected))
					}
				})
			}
			callers.Wait()
		}
		t.Log("without a cluster")
		requireRefusals(api.NotReady)
		_, err := runCommand(i, i.node.Founder.Init, bootstrap.InitOptions{})
		require.NoError(t, err)
		time.Sleep(time.Minute)

		t.Log("with a hung disk")
		resumed := make(chan struct{})
		disk.SetInterceptor(func(crashfs.Operation, string) error {
			<-resumed
			return nil
		})
		requireRefusals(api.StorageFailed)
		close(resumed)
		time.Sleep(time.Minute)

		t.Log("with a full block")
		_, err = i.allocateAddress("last", api.AllocationRequest{}, nil)
		require.NoError(t, err)
		requireRefusals(api.NoSpace)

		t.Log("with a blocked event loop")
		i.loop.Post(func() { time.Sleep(time.Minute) })
		requireRefusals(api.NoSpace)
		stopServer()
		time.Sleep(time.Minute)
	})
}
