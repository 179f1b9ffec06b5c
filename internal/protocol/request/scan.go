package request

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/gate"
)

// ErrScanTimeout means that a request needed a namespace scan, which did not end in time.
var ErrScanTimeout = fmt.Errorf("%w: the scan of its network namespaces is still waiting for the kernel; retry shortly", allocator.ErrNotReady)

// awaitScan passes on the latest scan once subscribe has called back, which it does on the event loop.
func (p *Path) awaitScan(arrival time.Duration, subscribe func(callback func()), done func(gate.Scan, error)) {
	var scan gate.Scan
	var isSubscribed atomic.Bool
	p.driver.Await(arrival+waitTimeout, func(finish func()) {
		isSubscribed.Store(true)
		subscribe(func() {
			scan = p.node.Gate.LatestScan()
			finish()
		})
	}, func(err error) {
		switch {
		case err == nil:
			done(scan, nil)
		case errors.Is(err, ErrLoopTimeout) && isSubscribed.Load():
			done(gate.Scan{}, ErrScanTimeout)
		default:
			done(gate.Scan{}, err)
		}
	})
}

// explainShortage replaces a refusal for lack of space whose cause is an unconfirmed state or the scan. It runs on the event loop.
func (p *Path) explainShortage(refusal error) error {
	for _, shortage := range []error{allocator.ErrNoSpace, allocator.ErrNotOwned} {
		if errors.Is(refusal, shortage) && p.node.CheckConfirmed() != nil {
			return fmt.Errorf("%w, and %w", shortage, p.node.CheckConfirmed())
		}
	}
	if !errors.Is(refusal, allocator.ErrNoSpace) {
		return refusal
	}
	if scanErr := p.node.Gate.ExplainDelay(); scanErr != nil {
		if count := p.node.Allocator.Counts().Gated; count > 0 {
			return fmt.Errorf("%w: %d unallocated addresses wait for the scan of this host's network namespaces (%w), and no peer has provided another",
				allocator.ErrNoSpace, count, scanErr)
		}
	}
	return refusal
}

// Scan returns the result of a namespace scan that begins after the call.
func (s *Service) Scan() (scan gate.Scan, err error) {
	s.path.awaitScan(s.Now(), s.path.node.Allocator.Quarantine.AwaitFastScan, func(value gate.Scan, failure error) { scan, err = value, failure })
	return scan, err
}

// checkNamespace precedes assignAddress. A repeated request from another namespace
// gets the ID's address only if a scan finds it in no namespace but that one. The recorded namespace
// also counts if it is a sandbox, or if no scan has found the address yet: a paused plugin may still configure it.
// For an allocation of an earlier boot, the daemon's first scan suffices.
func (c *allocationCall) checkNamespace(err error) {
	if err == nil && c.Namespace.IsKnown() {
		err = c.path.namespaces.addCall(c)
	}
	if err != nil || !c.Namespace.IsKnown() {
		c.assignAddress(err)
		return
	}
	local := c.path.node.Allocator
	existing, found := local.LookupID(c.ID)
	// An inode without a cookie may have been reused, but only after its namespace had gone.
	if !found || existing.Namespace.Matches(c.Namespace) || local.IsVacant(existing) {
		c.assignAddress(nil)
		return
	}
	c.hasWaited = true
	c.beginWait(&c.delays.Gate)
	if existing.Boot != local.GetBoot() && !c.hasAwaitedFirstScan && local.Counts().IsUnscanned {
		c.hasAwaitedFirstScan = true
		awaitFirstScan := func(callback func()) { local.Quarantine.AwaitGate(block.NewSet(), callback) }
		c.path.awaitScan(c.arrival, awaitFirstScan, func(_ gate.Scan, err error) { c.checkNamespace(err) })
		return
	}
	c.path.awaitScan(c.arrival, local.Quarantine.AwaitFastScan, func(scan gate.Scan, err error) {
		if err == nil {
			err = c.checkMove(existing, scan)
		}
		c.assignAddress(err)
	})
}

// checkMove returns an error unless scan permits the address of existing to move to the request's namespace.
func (c *allocationCall) checkMove(existing allocator.Allocation, scan gate.Scan) error {
	for _, other := range scan.Configured[existing.Offset] {
		if !other.Matches(c.Namespace) {
			return fmt.Errorf("%w: the address of %q is still on an interface in the network namespace %q", allocator.ErrAddressInUse, c.ID, other.Path)
		}
	}
	local, recorded := c.path.node.Allocator, existing.Namespace
	possibleHolders := scan.Namespaces
	if local.Quarantine.HasStarted(existing.Offset) {
		possibleHolders = scan.Sandboxes
	}
	mayExist := existing.Boot == local.GetBoot() && recorded.IsKnown() && !recorded.Matches(scan.Host)
	isUninspected := scan.Restriction != "" && !slices.ContainsFunc(scan.Namespaces, recorded.Matches)
	switch {
	case mayExist && slices.ContainsFunc(possibleHolders, recorded.Matches):
		return fmt.Errorf("%w: %q got its address for the network namespace %q, which still exists; release the ID first", allocator.ErrAddressInUse, c.ID, recorded.Path)
	case scan.Err != nil:
		return fmt.Errorf("%w: the namespace scan is incomplete: %w", allocator.ErrNotReady, scan.Err)
	case mayExist && isUninspected && !recorded.Matches(c.VacatedNamespace):
		return fmt.Errorf("%w: %q got its address for the network namespace %q, which the daemon cannot inspect (%s); release the ID first",
			allocator.ErrAddressInUse, c.ID, recorded.Path, scan.Restriction)
	default:
		return nil
	}
}

// retryAfterScan reports whether err may change with a scan, and if so repeats the request after one.
func (c *allocationCall) retryAfterScan(err error) bool {
	if !errors.Is(err, allocator.ErrGated) || c.hasScanned {
		return false
	}
	c.hasScanned, c.hasWaited = true, true
	c.beginWait(&c.delays.Gate)
	local, hostGate := c.path.node.Allocator, c.path.node.Gate
	c.path.awaitScan(c.arrival, func(callback func()) {
		if c.IsClaim {
			hostGate.AwaitTeardown(c.Offset, func() bool { return c.isReattachment(hostGate.LatestScan()) }, callback)
		} else {
			local.Quarantine.AwaitGate(cmp.Or(c.Allowed, block.NewSet()), callback)
		}
	}, func(scan gate.Scan, err error) {
		c.isReattaching = err == nil && c.isReattachment(scan)
		c.assignAddress(err)
	})
	return true
}

// isReattachment reports whether only the claimant's own namespace keeps the address gated.
// A plugin may create the interface first, which then looks as if it hid the address.
func (c *allocationCall) isReattachment(scan gate.Scan) bool {
	entry, _ := c.path.node.Allocator.Quarantine.LookupGated(c.Offset)
	isOnlyHidden := scan.Err == nil && scan.Configured[c.Offset] == nil && slices.Contains(scan.Attached, c.Offset)
	return c.IsClaim && isOnlyHidden && entry.Namespace.Matches(c.Namespace)
}
