//go:build latency

package cluster_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/localapi"
)

// These tests print the latencies in docs/pools.md. They need an otherwise idle machine:
//
//	go test -tags latency ./test/cluster -run Latency -v -count 3

const latencyPoolCount = 32

// latencies collects the durations of successful requests.
type latencies []time.Duration

func (l *latencies) timeRequest(t *testing.T, send func() localapi.Reply) {
	startTime := time.Now()
	reply := send()
	*l = append(*l, time.Since(startTime))
	require.Equal(t, localapi.OK, reply.Outcome, reply.Message)
}

func (l latencies) getPercentile(percent int) time.Duration {
	return slices.Sorted(slices.Values(l))[(len(l)-1)*percent/100]
}

func (l latencies) String() string {
	return fmt.Sprintf("p50 %v, p99 %v, of %d", l.getPercentile(50), l.getPercentile(99), len(l))
}

func addLatencyPools(t *testing.T, host *cluster.Host, formatCIDR func(index int) string) {
	results := make(chan error)
	for index := range latencyPoolCount {
		go func() {
			_, err := host.RunCommand(t.Context(), "pool", "add", fmt.Sprint("pool-", index), formatCIDR(index))
			results <- err
		}()
	}
	for range latencyPoolCount {
		require.NoError(t, <-results)
	}
}

func TestLatencyOfAFirstStart(t *testing.T) {
	config := newConfig(t, 25)
	config.CIDR = netip.MustParsePrefix("10.32.0.0/16")
	f := startDaemons(t, config).foundCluster()
	addLatencyPools(t, f.Hosts()[0], func(index int) string { return fmt.Sprintf("10.32.%d.0/22", 128+4*index) })
	time.Sleep(5 * time.Second)

	var firstStarts latencies
	for index := range latencyPoolCount {
		for _, host := range f.Hosts() {
			name := fmt.Sprint("pool-", index)
			var own latencies
			var reply localapi.Reply
			own.timeRequest(t, func() localapi.Reply { reply = host.AllocateFromPool(name, name); return reply })
			// A matchmaker of the pool has its addresses already.
			if reply.Waited {
				firstStarts = append(firstStarts, own...)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	t.Log("first start:", firstStarts)
}

// The pool and the default one have equally many free addresses.
func TestLatencyOfAnAllocationInAPool(t *testing.T) {
	config := newConfig(t, 1)
	config.CIDR = netip.MustParsePrefix("10.32.0.0/16")
	f := startDaemons(t, config).foundCluster()
	host := f.Hosts()[0]
	addLatencyPools(t, host, func(index int) string { return fmt.Sprintf("10.32.127.%d/29", 8*index) })
	_, err := host.RunCommand(t.Context(), "pool", "add", "large", "10.32.128.0/17")
	require.NoError(t, err)
	// Like any CNI call, the request for the pool "default" has a body. The one for no pool has none.
	pools, byPool := []string{"large", "default", ""}, map[string]*latencies{"large": {}, "default": {}, "": {}}
	random := rand.New(rand.NewPCG(1, 1))
	for range 18000 {
		pool := pools[random.IntN(len(pools))]
		byPool[pool].timeRequest(t, func() localapi.Reply {
			if pool == "" {
				return host.Allocate("container")
			}
			return host.AllocateFromPool("container", pool)
		})
		require.Equal(t, localapi.OK, host.Release("container").Outcome)
	}
	for _, pool := range pools {
		t.Logf("pool %q: %v; the median in a pool is %.3f times that",
			pool, byPool[pool], float64(byPool["large"].getPercentile(50))/float64(byPool[pool].getPercentile(50)))
	}
}

// Each replica moves to the next host, once in each round.
func TestLatencyOfAMove(t *testing.T) {
	const replicaCount = 250
	hosts := startCluster(t, 5).Hosts()
	var moves latencies
	for round, pause := range []time.Duration{0, 0, 0, 20 * time.Millisecond, 20 * time.Millisecond} {
		for index := range replicaCount {
			id, address := fmt.Sprint("replica-", index), netip.AddrFrom4([4]byte{10, 32, 1, byte(index)})
			if round > 0 {
				require.Equal(t, localapi.OK, hosts[(index+round-1)%len(hosts)].Release(id).Outcome)
			}
			time.Sleep(pause)
			moves.timeRequest(t, func() localapi.Reply { return hosts[(index+round)%len(hosts)].ClaimAddress(id, address) })
			time.Sleep(10 * time.Millisecond)
		}
		if round%2 == 0 {
			if round > 0 {
				t.Logf("%v after the release: %v", pause, moves)
			}
			moves = nil
		}
	}
}
