package daemon

import (
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/platform/eventloop"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/bootstrap"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/crashfs"
)

// promisedRefusalTime is the limit of the product's promise, independent of its own constants.
const promisedRefusalTime = 2 * time.Second

// startUnconnectedInstance returns an instance without sockets, which would stop the clock of package synctest.
func startUnconnectedInstance(t *testing.T) (*instance, *crashfs.FileSystem) {
	disk, logger := crashfs.New(1), slog.New(slog.DiscardHandler)
	config := &Config{Storage: storage.Options{
		DataDirectory: "/data", RuntimeDirectory: "/run", FileSystem: disk, Machine: storage.MachineIdentity{MachineID: "machine", BootID: "boot"},
	}}
	store, _, err := storage.Open(config.Storage)
	require.NoError(t, err)
	config.Block, err = block.New(netip.MustParsePrefix("10.32.0.0/30"), netip.Addr{}, nil)
	require.NoError(t, err)
	i := &instance{config: config, logger: logger, metrics: newRequestMetrics(), loop: eventloop.Start(), store: store}
	t.Cleanup(func() {
		i.loop.Stop()
		require.NoError(t, store.Close())
	})
	i.environment = newEnvironment(i.loop, store, logger)
	i.node = node.New(node.Config{Name: "a-1", Site: "a", Block: config.Block}, i.environment, nil)
	i.requests = i.newRequestService()
	require.NoError(t, store.Replay(i.node.Restore))
	_, err = runOperation(i, func(done func(api.Empty, error)) {
		done(api.Empty{}, i.node.Start(verification.Progress{Phase: verification.Confirmed}))
	})
	require.NoError(t, err)
	return i, disk
}

func TestEveryRefusalMeetsThePromisedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i, disk := startUnconnectedInstance(t)
		requireRefusals := func(expected api.Code) {
			t.Helper()
			var callers sync.WaitGroup
			for index := range 50 {
				callers.Go(func() {
					time.Sleep(time.Duration(index) * 70 * time.Millisecond)
					startTime := time.Now()
					_, err := i.allocateAddress(fmt.Sprint("web-", index), api.AllocationRequest{}, nil)
					assert.Less(t, time.Since(startTime), promisedRefusalTime, err)
					if assert.Error(t, err) && index == 0 {
						assert.Equal(t, expected, api.ConvertError(err).Code, err)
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
		time.Sleep(time.Minute)
	})
}
