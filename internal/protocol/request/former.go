package request

import (
	"errors"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
)

// formerScanTimeout limits the wait of a returning container for its former address. It then gets another.
const formerScanTimeout = 500 * time.Millisecond

// retryAfterFormerScan reports whether err is due to a release just before the request, as a runtime sends one
// after a boot, and if so repeats the request after the scan of that address.
func (c *allocationCall) retryAfterFormerScan(err error) bool {
	former, isQuarantined := errors.AsType[*allocator.FormerAddressError](err)
	if !isQuarantined {
		return false
	}
	c.hasAwaitedFormer, c.hasWaited = true, true
	c.beginWait(&c.delays.Gate)
	offsets := block.NewSet(block.NewSpan(former.Offset, former.Offset+1))
	deadline := min(c.path.driver.Now()+formerScanTimeout, c.arrival+waitTimeout)
	subscribe := func(finish func()) { c.path.node.Allocator.Quarantine.AwaitGate(offsets, finish) }
	// After any failure, the request finds its own.
	c.path.driver.Await(deadline, subscribe, func(error) { c.assignAddress(nil) })
	return true
}
