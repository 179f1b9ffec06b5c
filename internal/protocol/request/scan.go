package request

import (
	"errors"
	"fmt"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/gate"
)

// awaitScan passes on the result of a scan that begins after the call.
func (p *Path) awaitScan(deadline time.Duration, done func(gate.Scan, error)) {
	var scan gate.Scan
	p.driver.Await(deadline-syncMargin, func(finish func()) {
		p.node.Allocator.AwaitScan(func() {
			scan = p.node.Gate.LatestScan()
			finish()
		})
	}, func(err error) {
		if err != nil {
			done(gate.Scan{}, fmt.Errorf("wait for a namespace scan: %w", err))
		} else {
			done(scan, nil)
		}
	})
}

// Scan returns the result of a namespace scan that begins after the call.
func (s *Service) Scan() (scan gate.Scan, err error) {
	s.path.awaitScan(s.path.computeDeadline(), func(value gate.Scan, failure error) { scan, err = value, failure })
	return scan, err
}

// checkNamespace precedes assignAddress. A repeated request from another namespace
// gets the ID's address only if a scan finds it in no namespace but that one.
func (c *allocationCall) checkNamespace(err error) {
	if err != nil || !c.Namespace.IsKnown() {
		c.assignAddress(err)
		return
	}
	existing, found := c.path.node.Allocator.LookupID(c.ID)
	// An inode without a cookie may have been reused, but only after its namespace had gone.
	if !found || existing.Namespace.Matches(c.Namespace) {
		c.assignAddress(nil)
		return
	}
	c.hasWaited = true
	c.path.awaitScan(c.deadline, func(scan gate.Scan, err error) {
		if scan.Err != nil {
			err = fmt.Errorf("%w: the namespace scan is incomplete: %w", allocator.ErrNotReady, scan.Err)
		}
		for _, other := range scan.Configured[existing.Offset] {
			if !other.Matches(c.Namespace) {
				err = fmt.Errorf("%w: the address of %q is still on an interface in the network namespace %q", allocator.ErrAddressInUse, c.ID, other.Path)
			}
		}
		c.assignAddress(err)
	})
}

// retryAfterScan reports whether err may change with a scan, and if so repeats the request after one.
func (c *allocationCall) retryAfterScan(err error) bool {
	if !errors.Is(err, allocator.ErrGated) || c.hasScanned {
		return false
	}
	c.hasScanned, c.hasWaited = true, true
	c.path.awaitScan(c.deadline, func(_ gate.Scan, err error) { c.assignAddress(err) })
	return true
}
