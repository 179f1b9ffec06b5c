package main

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testbed/localapi"
)

// BenchmarkSocket alternates durable allocations and releases against a daemon
// process that holds 600 addresses. TMPDIR selects the disk, and GOMAXPROCS and
// GOGC apply to the daemon. The case "round-trip" repeats an allocation, which
// writes nothing.
func BenchmarkSocket(b *testing.B) {
	startDaemon := prepareHost(b)
	runtimeDirectory, err := os.MkdirTemp("/dev/shm", "ringlet-")
	require.NoError(b, err)
	defer os.RemoveAll(runtimeDirectory)
	require.NoError(b, os.Symlink(runtimeDirectory, "run"))
	daemon, _ := startDaemon()
	defer func() {
		require.NoError(b, daemon.Process.Signal(syscall.SIGTERM))
		require.NoError(b, daemon.Wait())
	}()
	runCommand(b, "init")
	for index := range 600 {
		require.Equal(b, localapi.OK, localapi.Client{SocketPath: socketPath}.Allocate(fmt.Sprint("held-", index)).Outcome)
	}
	b.Run("round-trip", func(b *testing.B) {
		measureRequests(b, 1, func(connection *localapi.Connection, _ string, _ int) localapi.Reply {
			return connection.Allocate("held-0", netip.Addr{})
		})
	})
	for _, callerCount := range []int{1, 64} {
		b.Run(fmt.Sprint("callers=", callerCount), func(b *testing.B) {
			measureRequests(b, callerCount, func(connection *localapi.Connection, id string, requestIndex int) localapi.Reply {
				if requestIndex%2 == 0 {
					return connection.Allocate(id, netip.Addr{})
				}
				return connection.Release(id)
			})
		})
	}
}

func measureRequests(b *testing.B, callerCount int, sendRequest func(connection *localapi.Connection, id string, requestIndex int) localapi.Reply) {
	latencies := make([]time.Duration, b.N)
	var callers sync.WaitGroup
	for callerIndex := range callerCount {
		callers.Go(func() {
			connection := &localapi.Connection{SocketPath: socketPath, Timeout: localapi.RequestTimeout}
			defer connection.Close()
			id := fmt.Sprintf("cni/pods/%032x%032x/eth0", b.N, callerIndex)
			for index := callerIndex; index < b.N; index += callerCount {
				startTime := time.Now()
				if reply := sendRequest(connection, id, index/callerCount); reply.Outcome != localapi.OK {
					b.Errorf("request %d failed: %+v", index, reply)
					return
				}
				latencies[index] = time.Since(startTime)
			}
		})
	}
	callers.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
}
