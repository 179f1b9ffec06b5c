package storage

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const benchmarkPayloadSize = 80

// openBenchmarkStore opens a store in TMPDIR with its mirror on tmpfs.
func openBenchmarkStore(b *testing.B) *testHost {
	runtimeDirectory, err := os.MkdirTemp("/dev/shm", "ringlet-benchmark-")
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, os.RemoveAll(runtimeDirectory)) })
	host := &testHost{t: b, options: Options{DataDirectory: b.TempDir(), RuntimeDirectory: runtimeDirectory, Machine: testMachine}}
	host.openStore(Fresh)
	return host
}

// measureCalls runs b.N calls on callerCount goroutines and reports percentiles.
func measureCalls(b *testing.B, callerCount int, call func() error) {
	latencies := make([]time.Duration, b.N)
	var callCount atomic.Int64
	var callers errgroup.Group
	b.ResetTimer()
	for range callerCount {
		callers.Go(func() error {
			for index := callCount.Add(1) - 1; index < int64(b.N); index = callCount.Add(1) - 1 {
				start := time.Now()
				if err := call(); err != nil {
					return err
				}
				latencies[index] = time.Since(start)
			}
			return nil
		})
	}
	require.NoError(b, callers.Wait())
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(latencies[b.N*999/1000].Microseconds()), "p99.9-µs")
}

// serveSnapshotRequests commits snapshots of 1 MB until the benchmark ends.
func serveSnapshotRequests(b *testing.B, store *Store) {
	var server errgroup.Group
	b.Cleanup(func() { require.NoError(b, server.Wait()) })
	done, state := b.Context().Done(), []string{string(make([]byte, 1<<20))}
	server.Go(func() error {
		for {
			select {
			case <-done:
				return nil
			case <-store.SnapshotRequests():
				if err := beginSnapshotOf(store, state).Commit(); err != nil {
					return err
				}
			}
		}
	})
}

func benchmarkCommit(b *testing.B, syncEntry func(*Store, uint64) error) {
	for _, callerCount := range []int{1, 64} {
		b.Run(fmt.Sprintf("callers=%d", callerCount), func(b *testing.B) {
			store, payload := openBenchmarkStore(b).store, make([]byte, benchmarkPayloadSize)
			serveSnapshotRequests(b, store)
			measureCalls(b, callerCount, func() error { return syncEntry(store, store.Append(testKind, payload)) })
		})
	}
}

func BenchmarkSync(b *testing.B)        { benchmarkCommit(b, (*Store).Sync) }
func BenchmarkSyncPromise(b *testing.B) { benchmarkCommit(b, (*Store).SyncPromise) }

// BenchmarkOpen opens and replays 1 MB of entries.
func BenchmarkOpen(b *testing.B) {
	const entryCount = (1 << 20) / benchmarkPayloadSize
	for _, outcome := range []Outcome{Intact, RestoredFromMirror} {
		b.Run(string(outcome), func(b *testing.B) {
			host := openBenchmarkStore(b)
			for range entryCount {
				host.store.Append(testKind, make([]byte, benchmarkPayloadSize))
			}
			require.NoError(b, host.store.Close())
			measureCalls(b, 1, func() error {
				if outcome == RestoredFromMirror {
					if err := os.Remove(host.getStatePath()); err != nil {
						return err
					}
				}
				store, recovery, err := Open(host.options)
				if err != nil {
					return err
				}
				defer killStore(store)
				replayedCount := 0
				err = store.Replay(func(uint8, []byte) error { replayedCount++; return nil })
				if recovery.Outcome != outcome || replayedCount != entryCount {
					return fmt.Errorf("outcome is %s with %d entries, expected %s with %d", recovery.Outcome, replayedCount, outcome, entryCount)
				}
				return err
			})
		})
	}
}
