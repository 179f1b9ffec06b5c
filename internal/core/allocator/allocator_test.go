package allocator

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
)

const reuseDelay = 30 * time.Second

type logEntry struct {
	kind    env.EntryKind
	payload []byte
}

// fixture is an Open allocator of a /24 with a manual clock and an in-memory log.
type fixture struct {
	env.Loop
	*Allocator
	now     time.Duration
	entries []logEntry
	// onClockRead, if not nil, is called each time that the allocator reads the time.
	onClockRead func()
}

func (f *fixture) Now() time.Duration {
	if f.onClockRead != nil {
		f.onClockRead()
	}
	return f.now
}

func (f *fixture) Post(callback func()) { callback() }

func (f *fixture) Append(kind env.EntryKind, payload []byte) uint64 {
	f.entries = append(f.entries, logEntry{kind, slices.Clone(payload)})
	return uint64(len(f.entries))
}

func newFixture(t testing.TB, adopted ...block.Span) *fixture {
	addresses, err := block.New(netip.MustParsePrefix("10.0.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	f := &fixture{}
	f.Allocator = New(addresses, reuseDelay, f, f)
	f.SetMode(Open)
	for _, span := range adopted {
		f.Adopt(span)
	}
	return f
}

func (f *fixture) allocateOffset(t *testing.T, id string) int {
	t.Helper()
	allocation, err := f.Allocate(Request{ID: id})
	require.NoError(t, err)
	return int(allocation.Offset)
}

func (f *fixture) describeState() string {
	space := f.CopySpace()
	space.Ready.Or(&space.Delayed.Bitmap)
	description := fmt.Sprint(space.Owned.ToArray(), space.Held.ToArray(), space.Ready.ToArray())
	allocations, _ := f.ListAllocations()
	for _, allocation := range allocations {
		description += fmt.Sprint(" ", allocation.ID, "=", allocation.Offset)
	}
	return description
}

func TestRepeatedRequestReturnsTheSameAddressAndSequence(t *testing.T) {
	f := newFixture(t, block.NewSpan(0, 8))
	first, err := f.Allocate(Request{ID: "a"})
	require.NoError(t, err)
	f.SetMode(Closed)
	second, err := f.Allocate(Request{ID: "a"})
	require.NoError(t, err)
	require.Equal(t, []any{uint32(2), first.Sequence, true, false}, []any{second.Offset, second.Sequence, first.IsNew, second.IsNew})
	_, err = f.Allocate(Request{ID: "b"})
	require.ErrorIs(t, err, ErrNotReady)
}

func TestReuseOrder(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 14))
	for _, id := range []string{"10", "11", "12"} {
		f.allocateOffset(t, id)
	}
	for _, id := range []string{"12", "11", "10"} {
		f.Release(id)
	}
	require.Equal(t, 13, f.allocateOffset(t, "unused address first"))
	require.Equal(t, 12, f.allocateOffset(t, "least recently released when none is ready"))
	f.now += reuseDelay
	require.Equal(t, 10, f.allocateOffset(t, "lowest after the delay"))
}

func TestClaimErrors(t *testing.T) {
	f := newFixture(t, block.NewSpan(0, 8))
	f.SetMode(ClaimsOnly)
	_, err := f.Allocate(Request{ID: "a", IsClaim: true, Offset: 5})
	require.NoError(t, err)
	for _, test := range []struct {
		id       string
		offset   block.Offset
		expected error
	}{{"a", 5, nil}, {"b", 5, ErrAddressInUse}, {"a", 6, ErrIDInUse}, {"b", 1, ErrReserved}, {"b", 8, ErrNotOwned}} {
		_, err := f.Allocate(Request{ID: test.id, IsClaim: true, Offset: test.offset})
		require.ErrorIs(t, err, test.expected)
	}
}

func TestConditionalOperationsFailAfterARepeatedRequest(t *testing.T) {
	f := newFixture(t, block.NewSpan(0, 8))
	stale, _ := f.Allocate(Request{ID: "a"})
	current, _ := f.Allocate(Request{ID: "a"})
	_, released := f.ReleaseIfUnchanged("a", stale.Revision)
	require.False(t, released)
	_, released = f.ReleaseIfUnchanged("a", current.Revision)
	require.True(t, released)
}

func TestRevokedAddressStaysHeldAndIsNeverFreed(t *testing.T) {
	span := block.NewSpan(10, 12)
	f := newFixture(t, span)
	f.allocateOffset(t, "a")
	f.allocateOffset(t, "b")
	f.Revoke(span)
	require.Len(t, f.ListUnowned(), 2)
	f.Release("a")
	f.Adopt(block.NewSpan(11, 12))
	require.Empty(t, f.ListUnowned())
	_, err := f.Allocate(Request{ID: "c"})
	require.ErrorIs(t, err, ErrNoSpace)
}

func TestWatchFiresOnce(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 14))
	callCount := 0
	f.ViewPool(block.DefaultPool).WatchFreeCount(3, 4, func() { callCount++ })
	for index, expected := range []int{0, 1, 1} {
		f.allocateOffset(t, fmt.Sprint(index))
		require.Equal(t, expected, callCount)
	}
}

func TestConcurrentAllocationsAndGrantsAreDisjoint(t *testing.T) {
	f := newFixture(t, block.NewSpan(2, 250))
	var taken sync.Map
	var workers sync.WaitGroup
	recordOffset := func(offset block.Offset) {
		_, isDuplicate := taken.LoadOrStore(offset, true)
		assert.False(t, isDuplicate, "offset %d", offset)
	}
	for index := range uint32(250) {
		workers.Go(func() {
			if allocation, err := f.Allocate(Request{ID: fmt.Sprint(index)}); err == nil {
				recordOffset(allocation.Offset)
			}
			if f.Relinquish(block.NewSpan(index+8, index+9)) {
				recordOffset(index + 8)
			}
		})
	}
	workers.Wait()
	require.Zero(t, f.Counts().Free)
}

func TestLogAndSnapshotReproduceRandomHistories(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		f, fromLog, fromSnapshot := newFixture(t), newFixture(t), newFixture(t)
		cutIndex := 0
		for step := range 300 {
			id, first := fmt.Sprint(random.IntN(30)), random.Uint32N(40)
			span := block.NewSpan(first, first+1+random.Uint32N(4))
			// Failed operations are part of the history: they must change nothing.
			switch random.IntN(9) {
			case 0, 1:
				f.Adopt(span)
			case 2:
				f.Relinquish(span)
			case 3:
				f.Revoke(block.NewSpan(first, first+1))
			case 4:
				_, _ = f.Allocate(Request{ID: id, IsClaim: true, Offset: first})
			case 5:
				existing, _ := f.LookupID(id)
				f.ReleaseIfUnchanged(id, existing.Revision)
			case 6:
				_, _ = f.Allocate(Request{ID: id})
			default:
				f.Release(id)
			}
			f.now += time.Second
			if step == 200 {
				f.CaptureSnapshot(func() { cutIndex = len(f.entries) }).EmitEntries(func(kind env.EntryKind, payload []byte) {
					require.NoError(t, fromSnapshot.Restore(kind, payload))
				})
			}
			require.NoError(t, f.CheckInvariants(), "seed %d, step %d", seed, step)
			expectedFree := f.CopySpace().Owned
			expectedFree.AndNot(&f.CopySpace().Held.Bitmap)
			expectedFree.RemoveSpan(block.NewSpan(0, 2))
			require.Equal(t, expectedFree.Count(), f.Counts().Free, "seed %d, step %d", seed, step)
		}
		for index, entry := range f.entries {
			require.NoError(t, fromLog.Restore(entry.kind, entry.payload))
			if index >= cutIndex {
				require.NoError(t, fromSnapshot.Restore(entry.kind, entry.payload))
			}
		}
		require.Equal(t, f.describeState(), fromLog.describeState(), "seed %d", seed)
		require.Equal(t, f.describeState(), fromSnapshot.describeState(), "seed %d", seed)
	}
}

func FuzzRestore(f *testing.F) {
	f.Add(entryAssign, encodeAssignment(nil, "a", 5))
	f.Add(entryAdopt, encodeSpan(nil, block.NewSpan(4, 90)))
	f.Fuzz(func(t *testing.T, kind env.EntryKind, payload []byte) {
		restored := newFixture(t, block.NewSpan(0, 8))
		before := restored.describeState()
		if restored.Restore(kind, payload) != nil {
			require.Equal(t, before, restored.describeState())
		}
		require.LessOrEqual(t, restored.Counts().Owned, 256)
	})
}
