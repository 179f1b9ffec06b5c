package quarantine

import (
	"cmp"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/hold"
)

// capture is a copy of the records at one instant, which is completed while requests change them.
type capture struct {
	// lastNumber is List.lastNumber at that instant.
	lastNumber uint64
	// releases may have an offset twice, with equal values.
	releases []Release
}

// addRecord copies released if it is from the capture's instant, and its holder may still have the address.
func (c *capture) addRecord(released record) {
	mayBeStarting := released.earlierPass == PassPresumed && released.configurationTimeout > 0
	if released.number <= c.lastNumber && released.ReleasedID != "" && (released.earlierPass == notPassed || mayBeStarting) {
		attributes := container.Attributes{Namespace: released.Namespace, ConfigurationTimeout: released.configurationTimeout}
		c.releases = append(c.releases, Release{released.Offset, released.ReleasedID, released.boot, attributes})
	}
}

// preserveForSnapshot precedes each removal or replacement of the record of offset by a request.
func (l *List) preserveForSnapshot(offset block.Offset) {
	if l.capture != nil {
		l.capture.addRecord(l.records[offset])
	}
}

// NewSnapshotBuffer returns the argument of CaptureReleases. It locks Config.Mutex itself, and only
// briefly: requests must wait neither for the growth of the buffer nor for its page faults.
func (l *List) NewSnapshotBuffer() []Release {
	l.config.Mutex.Lock()
	recordCount := len(l.records)
	l.config.Mutex.Unlock()
	buffer := slices.Grow([]Release(nil), recordCount+recordCount/8)
	clear(buffer[:cap(buffer)])
	return buffer
}

// ListSavedOffsets returns the addresses to quarantine after a restart.
// The first scan covers the unreserved addresses anyway.
func (l *List) ListSavedOffsets() []block.Offset {
	return l.holds.GetHeld(hold.Quarantined).CopyDifference(&l.unreserved).ToArray()
}

// CaptureReleases returns, sorted by offset, the holders that may still have their quarantined address at the
// instant of the call. It unlocks Config.Mutex: between its batches, and before it returns. It must run on
// the event loop, so that no scan ends meanwhile.
func (l *List) CaptureReleases(buffer []Release) []Release {
	copied := &capture{lastNumber: l.lastNumber, releases: buffer}
	l.capture = copied
	visitedCount := 0
	// The iteration visits each record that no request removes or replaces.
	for _, released := range l.records {
		copied.addRecord(released)
		l.yieldAfterBatch(visitedCount)
		visitedCount++
	}
	l.capture = nil
	l.config.Mutex.Unlock()
	slices.SortFunc(copied.releases, func(left, right Release) int { return cmp.Compare(left.Offset, right.Offset) })
	return slices.CompactFunc(copied.releases, func(left, right Release) bool { return left.Offset == right.Offset })
}
