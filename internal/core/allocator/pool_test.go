package allocator

import (
	"fmt"
	"net/netip"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
)

// addPool adds the pool name, with the active range prefix.
func (f *fixture) addPool(t testing.TB, name string, prefix netip.Prefix) {
	for _, step := range []block.PoolStep{block.StepAdd, block.StepActivate} {
		plan, err := f.Plan().Apply(block.Change{Pool: &block.PoolChange{Step: step, Name: name, Prefix: prefix}})
		require.NoError(t, err)
		f.SetPlan(plan)
	}
}

func TestReleaseInASmallPoolAsksForAnUrgentScan(t *testing.T) {
	f := newFixture(t, block.NewSpan(0, 256))
	f.addPool(t, "red", netip.MustParsePrefix("10.0.0.16/31"))
	var requests []bool
	f.Quarantine.EnableGate(func(isUrgent bool) { requests = append(requests, isUrgent) })
	for _, pool := range []string{block.DefaultPool, "red"} {
		_, err := f.Allocate(Request{ID: "web", Pool: pool})
		require.NoError(t, err)
		f.Release("web")
	}
	require.Equal(t, []bool{false, true}, requests)
}

func TestWatchOfAPoolIgnoresTheOthers(t *testing.T) {
	f := newFixture(t, block.NewSpan(0, 256))
	f.addPool(t, "red", netip.MustParsePrefix("10.0.0.16/30"))
	callCount := 0
	f.ViewPool("red").WatchFreeCount(4, 4, func() { callCount++ })
	for index, pool := range []string{block.DefaultPool, "red"} {
		_, err := f.Allocate(Request{ID: strconv.Itoa(index), Pool: pool})
		require.NoError(t, err)
		require.Equal(t, index, callCount)
	}
	red, ordinary := f.ViewPool("red").Counts(), f.ViewPool(block.DefaultPool).Counts()
	require.Equal(t, []int{4, 3, 1, 252, 248, 1}, []int{red.Owned, red.Free, red.Held, ordinary.Owned, ordinary.Free, ordinary.Held})
	require.NoError(t, f.CheckInvariants())
}

type discardingLog struct{ sequence uint64 }

func (l *discardingLog) Append(env.EntryKind, []byte) uint64 {
	l.sequence++
	return l.sequence
}

// BenchmarkPoolCycle times an allocation and its release.
func BenchmarkPoolCycle(b *testing.B) {
	for _, test := range []struct {
		poolCount int
		pool      string
	}{{0, block.DefaultPool}, {32, block.DefaultPool}, {32, "pool-20"}} {
		b.Run(fmt.Sprintf("%d pools/%s", test.poolCount, block.FormatPoolName(test.pool)), func(b *testing.B) {
			f := newFixture(b)
			f.Allocator = New(f.Plan().Entries[0].Block, 0, f, &discardingLog{})
			f.SetMode(Open)
			f.Adopt(block.NewSpan(0, 256))
			for index := range test.poolCount {
				f.addPool(b, fmt.Sprint("pool-", index), netip.PrefixFrom(f.Plan().ToAddress(block.Offset(64+4*index)), 30))
			}
			for b.Loop() {
				if _, err := f.Allocate(Request{ID: "web", Pool: test.pool}); err != nil {
					b.Fatal(err)
				}
				f.Release("web")
			}
		})
	}
}

func TestPendingRangeOfAnActivePoolIsNotAllocated(t *testing.T) {
	f := newFixture(t, block.NewSpan(16, 18))
	f.addPool(t, "red", netip.MustParsePrefix("10.0.0.16/32"))
	added := block.PoolChange{Step: block.StepAdd, Name: "red", Prefix: netip.MustParsePrefix("10.0.0.17/32")}
	plan, err := f.Plan().Apply(block.Change{Pool: &added})
	require.NoError(t, err)
	f.SetPlan(plan)
	_, err = f.Allocate(Request{ID: "first", Pool: "red"})
	require.NoError(t, err)
	for _, pool := range []string{"red", block.DefaultPool} {
		_, err = f.Allocate(Request{ID: "second", Pool: pool})
		require.ErrorIs(t, err, ErrNoSpace)
	}
	_, err = f.Allocate(Request{ID: "second", Pool: "red", IsClaim: true, Offset: 17})
	require.ErrorIs(t, err, ErrPoolPending)
}
