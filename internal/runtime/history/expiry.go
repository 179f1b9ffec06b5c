package history

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/timeline"
)

const (
	// maxStartDistance exceeds the time between the starts of two segments of a running daemon.
	maxStartDistance = timeline.MaxSegmentAge + time.Hour
	// maxHeaderBytes exceeds the first batch of a segment that names its cluster.
	maxHeaderBytes = 4 << 10
)

// computeOldestStart returns the start before which a segment has expired. Age counts only where the stored segments
// show that time has passed: a longer distance between two of them may be a step of the clock. It needs writeMutex.
func (s *Store) computeOldestStart() timeline.Time {
	if s.limits.Retention == 0 {
		return math.MaxInt64
	}
	maxDistance := timeline.Time(maxStartDistance.Milliseconds())
	cursor := timeline.ConvertTime(s.clock.readWallTime())
	remainingAge := timeline.Time(s.limits.Retention.Milliseconds() + timeline.MaxSegmentAge.Milliseconds())
	for _, segment := range s.segments {
		distance := max(0, cursor-segment.ID.Start)
		if distance <= maxDistance {
			if distance > remainingAge {
				break
			}
			remainingAge -= distance
		}
		cursor -= distance
	}
	if remainingAge > maxDistance {
		return s.expiredUntil + 1
	}
	return max(s.expiredUntil+1, cursor-remainingAge)
}

// deleteExpired makes room for addedBytes, and returns the start before which a segment has expired.
func (s *Store) deleteExpired(addedBytes int64) (oldestStart timeline.Time, _ error) {
	oldestStart, totalBytes := s.computeOldestStart(), addedBytes
	for _, segment := range s.segments {
		totalBytes += segment.Size
	}
	for len(s.segments) > 0 {
		oldest := s.segments[len(s.segments)-1]
		if totalBytes > s.limits.MaxMiB<<20 {
			s.expiredUntil = max(s.expiredUntil, oldest.ID.Start)
			oldestStart = max(oldestStart, s.expiredUntil+1)
		} else if oldest.ID.Start >= oldestStart {
			break
		}
		if err := s.deleteFile(oldest.ID); err != nil {
			return oldestStart, err
		}
		totalBytes -= oldest.Size
	}
	return oldestStart, nil
}

// checkFreeSpace stops all writes to a full disk. That deletes nothing, because the history is then rarely the cause.
func (s *Store) checkFreeSpace() error {
	freeBytes, err := s.measureFreeBytes()
	if err == nil && freeBytes < minFreeBytes {
		return fmt.Errorf("the file system of %s has %d free bytes; the history leaves %d to the state",
			s.directory, freeBytes, minFreeBytes)
	}
	return err
}

// deleteForeignSegments deletes what the host has stored as a member of another cluster, whose offsets are other addresses.
// The segments of commit 6a547762 name no cluster. They stay if the other segments, or else wasMember, show that it is the same.
func (s *Store) deleteForeignSegments(cluster replica.ClusterID, wasMember bool) (err error) {
	var unlabeled, foreign []timeline.SegmentID
	for _, segment := range s.List() {
		data, readErr := s.Read(segment.ID, 0, maxHeaderBytes)
		var label replica.ClusterID
		for header := range timeline.DecodeBatches(data) {
			label = header.Cluster
			break
		}
		switch {
		case readErr != nil:
			err = errors.Join(err, readErr)
		case label == 0:
			unlabeled = append(unlabeled, segment.ID)
		case label == cluster:
			wasMember = true
		default:
			foreign = append(foreign, segment.ID)
		}
	}
	if wasMember && len(foreign) == 0 {
		return err
	}
	// After a crash, the remaining foreign segments repeat this decision.
	for _, id := range slices.Concat(unlabeled, foreign) {
		err = errors.Join(err, s.Delete(id))
	}
	return err
}
