package verification

import (
	"time"

	"ringlet/internal/core/env"
)

// Waves slow down once they have used up their token bucket, which takes at least 8 of them in
// activityWindow. A ring counts as busy from busyChangeCount changes in that time.
const (
	busyChangeCount = 6
	activityWindow  = 8 * time.Second
)

// ringActivity tells whether the ring changes so often that a record may need SpreadTimeout to reach every host.
type ringActivity struct {
	// expiries is a circular buffer with the time at which each recent change leaves activityWindow.
	expiries    [busyChangeCount]time.Duration
	oldestIndex int
}

func (a *ringActivity) recordChange(loop env.Loop) {
	a.expiries[a.oldestIndex] = loop.Now() + activityWindow
	a.oldestIndex = (a.oldestIndex + 1) % busyChangeCount
}

func (a *ringActivity) isBusy(loop env.Loop) bool { return loop.Now() < a.expiries[a.oldestIndex] }
