package request

import (
	"errors"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/gate"
)

// replacementTimeout is the time from a claim's arrival to the last release of its holder.
// The rest of waitTimeout is for the scan that passes the released address.
const replacementTimeout = waitTimeout - 250*time.Millisecond

// Replacer decides whether a claim may end the allocation that holds its address.
type Replacer interface {
	// IsGone reports within timeout whether the container of holder is gone. scan began after holder was read.
	IsGone(holder allocator.Allocation, scan gate.Scan, timeout time.Duration) bool
	// RecordRelease reports that holder has been released.
	RecordRelease(holder allocator.Allocation)
}

// retryAfterReplacement reports whether err may be due to a container that is gone, and if so
// repeats the claim after a scan. The release and the claim share one deadline and one sync.
func (c *allocationCall) retryAfterReplacement(err error) bool {
	if c.Replacer == nil || !errors.Is(err, allocator.ErrAddressInUse) {
		return false
	}
	p, replacer := c.path, c.Replacer
	holder, isHeld := p.node.Allocator.LookupOffset(c.Offset)
	if !isHeld || !p.rollback.isCommitted(holder) {
		return false
	}
	c.Replacer, c.hasWaited = nil, true
	c.beginWait(&c.delays.Gate)
	getRemainingTime := func() time.Duration { return c.arrival + replacementTimeout - p.driver.Now() }
	p.awaitScan(c.arrival, p.node.Allocator.Quarantine.AwaitScan, func(scan gate.Scan, err error) {
		isGone := err == nil && replacer.IsGone(holder, scan, getRemainingTime())
		if isGone && getRemainingTime() <= 0 {
			err = ErrScanTimeout
		} else if isGone {
			err = p.driver.CheckStorage()
		}
		if isGone && err == nil && !isDisconnected(c.Caller) {
			isReleased := false
			err = p.rollback.runUnlessSuperseded(c.ID, c.number, func() error {
				isReleased = p.node.Allocator.ReleaseForClaim(holder, c.ID)
				return nil
			})
			if isReleased {
				replacer.RecordRelease(holder)
			}
		}
		c.assignAddress(err)
	})
	return true
}
