package history

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/timeline"
)

func newSegmentID(age time.Duration) timeline.SegmentID {
	return timeline.SegmentID{Source: timeline.Source{Node: math.MaxUint64, SiteHash: 7}, Start: timeline.ConvertTime(time.Now().Add(-age))}
}

func mustAppend(t *testing.T, store *Store, id timeline.SegmentID, offset int64, data []byte) int64 {
	size, err := store.Append(id, offset, data)
	require.NoError(t, err)
	return size
}

func TestAppendAtAnotherOffsetOnlyReturnsTheSize(t *testing.T) {
	directory, id := t.TempDir(), newSegmentID(0)
	store := NewStore(directory, DefaultLimits)
	require.EqualValues(t, 3, mustAppend(t, store, id, 0, []byte("abc")))
	require.EqualValues(t, 3, mustAppend(t, store, id, 0, []byte("xyz")))
	require.EqualValues(t, 3, mustAppend(t, store, id, 5, []byte("xyz")))
	restarted := NewStore(directory, DefaultLimits)
	require.NoError(t, restarted.Load())
	require.EqualValues(t, 4, mustAppend(t, restarted, id, 3, []byte("d")))
	data, err := restarted.Read(id, 1, 100)
	require.NoError(t, err)
	require.Equal(t, "bcd", string(data))
}

func TestLimitsDeleteTheOldestSegmentsForGood(t *testing.T) {
	directory := t.TempDir()
	store := NewStore(directory, Limits{Retention: 72 * time.Hour, MaxMiB: 8})
	require.EqualValues(t, timeline.ExpiredSize, mustAppend(t, store, newSegmentID(97*time.Hour), 0, []byte("a")))
	ids := []timeline.SegmentID{newSegmentID(95 * time.Hour), newSegmentID(50 * time.Hour), newSegmentID(0)}
	for _, id := range ids {
		mustAppend(t, store, id, 0, make([]byte, 3<<20))
	}
	require.Equal(t, []timeline.Segment{{ID: ids[2], Size: 3 << 20}, {ID: ids[1], Size: 3 << 20}}, store.List())
	require.EqualValues(t, timeline.ExpiredSize, mustAppend(t, store, ids[0], 0, []byte("a")))

	require.NoError(t, NewStore(directory, Limits{Retention: 24 * time.Hour, MaxMiB: 8}).Load())
	entries, err := os.ReadDir(store.directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestHistoryLeavesFreeSpaceToTheState(t *testing.T) {
	store := NewStore(t.TempDir(), DefaultLimits)
	store.measureFreeBytes = func() (int64, error) { return minFreeBytes - 1, nil }
	_, err := store.Append(newSegmentID(0), 0, []byte("a"))
	require.ErrorContains(t, err, "free bytes")
	require.NoDirExists(t, store.directory)
}

func FuzzParseFileName(f *testing.F) {
	f.Add(formatFileName(newSegmentID(0)))
	f.Add("1-2-3.v1.tmp")
	f.Fuzz(func(t *testing.T, name string) {
		if id, isSegment := parseFileName(name); isSegment {
			require.Equal(t, name, formatFileName(id))
		}
	})
}
