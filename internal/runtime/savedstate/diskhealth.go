package savedstate

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/refill"
)

const (
	// LateThreshold is the promised latency of an allocation.
	LateThreshold = 10 * time.Millisecond
	// slowSyncRetention is the time without a slow sync after which the notice ends.
	slowSyncRetention = 10 * time.Minute
	// minSlowSyncCount keeps a single short stall out of the overview.
	minSlowSyncCount = 10
	// minBlamedDiskTime is half of the time that a request has for its sync after its longest wait.
	// A request that a shorter disk operation makes miss its deadline has lost that time before the sync.
	minBlamedDiskTime = (api.RequestTimeout - refill.RequestTimeout) / 2
)

// slowSyncs summarizes the recent requests that the disk alone made late.
type slowSyncs struct {
	mutex       sync.Mutex
	count       int
	maximum     time.Duration
	first, last time.Time
}

func (s *slowSyncs) addSync(now time.Time, diskTime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Sub(s.last) > slowSyncRetention {
		s.count, s.maximum, s.first = 0, 0, now
	}
	s.count, s.maximum, s.last = s.count+1, max(s.maximum, diskTime), now
}

func (s *slowSyncs) addNotice(overview *api.Overview, dataDirectory string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.count >= minSlowSyncCount && time.Since(s.last) <= slowSyncRetention {
		overview.Notices = append(overview.Notices, fmt.Sprintf(
			"the disk of %s delayed %d requests by over %s (up to %s) in the last %s; "+
				"put the data directory on a disk that does not hold images, logs or volumes",
			dataDirectory, s.count, LateThreshold, s.maximum.Round(time.Millisecond), time.Since(s.first).Round(time.Second)))
	}
}

// ErrOverloaded is the error of a sync that missed its deadline while the disk was mostly idle,
// or that began too near to that deadline for a working disk.
var ErrOverloaded = api.NewError(api.NotReady,
	"the daemon was paused or short of CPU time until the request's deadline, "+
		"and a release may still take effect; check the host's load and retry")

// SyncRequest is SyncBefore for a local request. isDiskSlow means that the disk alone made the request late.
func (s *State) SyncRequest(sequence uint64, deadline time.Time) (isDiskSlow bool, err error) {
	start, initialWriteTime := time.Now(), s.GetWriteTime()
	err = s.SyncBefore(sequence, deadline)
	if err == nil && time.Since(start) <= LateThreshold {
		return false, nil
	}
	diskTime := s.GetWriteTime() - initialWriteTime
	if diskTime > LateThreshold {
		s.slowSyncs.addSync(time.Now(), diskTime)
	}
	if errors.Is(err, storage.ErrStalled) && s.Err() == nil && diskTime <= max(time.Since(start)/2, minBlamedDiskTime) {
		err = ErrOverloaded
	}
	return diskTime > LateThreshold, err
}
