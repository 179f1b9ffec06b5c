package history

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/replica"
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

// appendDailySegments adds segments that begin 0 to dayCount-1 days and an hour ago, oldest first.
// appendDailySegments returns the segments' IDs, newest first.
func appendDailySegments(t *testing.T, store *Store, dayCount int) []timeline.SegmentID {
	ids := make([]timeline.SegmentID, dayCount)
	for day := dayCount - 1; day >= 0; day-- {
		ids[day] = newSegmentID(time.Duration(24*day+1) * time.Hour)
		require.EqualValues(t, 1, mustAppend(t, store, ids[day], 0, []byte("a")))
	}
	return ids
}

func TestLimitsDeleteTheOldestSegmentsForGood(t *testing.T) {
	directory := t.TempDir()
	store := NewStore(directory, Limits{Retention: 72 * time.Hour, MaxMiB: 8})
	daily := appendDailySegments(t, store, 4)
	require.EqualValues(t, timeline.ExpiredSize, mustAppend(t, store, newSegmentID(97*time.Hour), 0, []byte("a")))
	ids := []timeline.SegmentID{newSegmentID(95 * time.Hour), newSegmentID(50 * time.Hour), newSegmentID(0)}
	for _, id := range ids {
		require.EqualValues(t, 3<<20, mustAppend(t, store, id, 0, make([]byte, 3<<20)))
	}
	require.Equal(t, []timeline.Segment{
		{ID: ids[2], Size: 3 << 20}, {ID: daily[0], Size: 1}, {ID: daily[1], Size: 1},
		{ID: daily[2], Size: 1}, {ID: ids[1], Size: 3 << 20}, {ID: daily[3], Size: 1},
	}, store.List())
	require.NoFileExists(t, store.getPath(ids[0]))
	require.EqualValues(t, timeline.ExpiredSize, mustAppend(t, store, ids[0], 0, []byte("a")))

	require.NoError(t, NewStore(directory, Limits{Retention: 24 * time.Hour, MaxMiB: 8}).Load())
	entries, err := os.ReadDir(store.directory)
	require.NoError(t, err)
	require.Len(t, entries, 3, "only the segments of 0, 1 and 25 hours ago remain")
}

// N525: 25 s of a clock that was 60 days ahead deleted every segment.
func TestOnlyRecordedTimeExpiresASegment(t *testing.T) {
	clock := &offsetClock{}
	store := NewStore(t.TempDir(), DefaultLimits)
	store.clock = clock
	appendDailySegments(t, store, 31)
	clock.offset = 60 * 24 * time.Hour
	mustAppend(t, store, newSegmentID(-clock.offset), 0, []byte("a"))
	require.NoError(t, store.Load())
	require.Len(t, store.List(), 32)

	for day := range 40 {
		clock.offset = time.Duration(day) * 24 * time.Hour
		mustAppend(t, store, newSegmentID(-clock.offset), 0, []byte("a"))
	}
	require.Len(t, store.List(), 32, "31 days, and the segment of the wrong clock")
}

// N516: the segments of commit 6a547762 name no cluster, so the others and the host's state decide.
func TestUnlabeledSegmentsStayOnlyInTheirCluster(t *testing.T) {
	const cluster, otherCluster = 1, 2
	for _, test := range []struct {
		labels        []replica.ClusterID
		wasMember     bool
		expectedCount int
	}{
		{[]replica.ClusterID{0}, true, 1},
		{[]replica.ClusterID{0}, false, 0},
		{[]replica.ClusterID{0, cluster}, false, 2},
		{[]replica.ClusterID{0, otherCluster, cluster}, true, 1},
	} {
		store := NewStore(t.TempDir(), DefaultLimits)
		for index, label := range test.labels {
			mustAppend(t, store, newSegmentID(time.Duration(index)*time.Hour), 0, (&timeline.Batch{End: 1, Cluster: label}).Encode())
		}
		require.NoError(t, store.deleteForeignSegments(cluster, test.wasMember))
		require.Len(t, store.List(), test.expectedCount, "%+v", test)
	}
}

type offsetClock struct {
	systemClock
	offset time.Duration
}

func (c *offsetClock) readWallTime() time.Time { return time.Now().Add(c.offset) }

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
