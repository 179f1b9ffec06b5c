package checker

import (
	"cmp"
	"net/netip"
	"slices"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
)

// use is a time in which an address may have been unavailable to other starts: from the request
// for it until its release was acknowledged.
type use struct {
	Interval
	// holder is nil if the address plan excluded the address.
	holder  *host
	isClaim bool
}

// useTimes holds, sorted, the first and the last times of the uses of one pool's addresses.
type useTimes struct {
	addressCount int
	from, until  []history.Microseconds
}

// useIndex derives from the requests alone which addresses no container held. It trusts no count of a daemon.
type useIndex struct {
	run *run
	// windowLength is the length of each window that countUnheld gets.
	windowLength  history.Microseconds
	usesByAddress map[netip.Addr][]use
	// unknownUses belong to the requests without a reply, by pool.
	unknownUses map[string][]use
	timesByPool map[string]useTimes
}

func newUseIndex(r *run, windowLength history.Microseconds) *useIndex {
	index := &useIndex{r, windowLength, map[netip.Addr][]use{}, map[string][]use{}, map[string]useTimes{}}
	for _, h := range r.hosts {
		index.addHost(h)
	}
	return index
}

func (u *useIndex) addHost(h *host) {
	unreleased := map[string][]request{}
	endUses := func(container string, at history.Microseconds) {
		for _, start := range unreleased[container] {
			ended := use{Interval{start.From, at}, h, start.claimed.IsValid()}
			if address := cmp.Or(start.Address, start.claimed); address.IsValid() {
				u.usesByAddress[address] = append(u.usesByAddress[address], ended)
			} else {
				u.unknownUses[start.pool] = append(u.unknownUses[start.pool], ended)
			}
		}
		delete(unreleased, container)
	}
	for _, sent := range h.requests {
		switch {
		case sent.isRelease && sent.Outcome == localapi.OK:
			endUses(sent.container, sent.Until)
		case !sent.isRelease && (sent.Outcome == localapi.OK || sent.Outcome.IsIndeterminate()):
			unreleased[sent.container] = append(unreleased[sent.container], sent)
		}
	}
	for container := range unreleased {
		endUses(container, h.reclaimedAt)
	}
}

// listExclusions returns the times at which the address plan may have kept address from a request for pool.
func (r *run) listExclusions(address netip.Addr, pool string, isClaim bool) (exclusions []use) {
	exclude := func(from, until history.Microseconds) {
		exclusions = append(exclusions, use{Interval: Interval{from, until}})
	}
	blockIndex := slices.IndexFunc(r.blocks, func(known addedBlock) bool { return known.hasUsableAddress(address) })
	if blockIndex < 0 {
		exclude(-never, never)
	} else if confirmedAt := r.blocks[blockIndex].confirmedAt; confirmedAt > -never {
		exclude(-never, confirmedAt)
	}
	for _, reserved := range r.reservations {
		if reserved.Contains(address) && (!reserved.isStatic || !isClaim) {
			exclude(reserved.possible.From, reserved.possible.Until)
		}
	}
	isInPool := pool == ""
	for _, listed := range r.pools {
		switch {
		case !listed.Contains(address):
		case listed.name == pool:
			isInPool = true
			exclude(-never, listed.exclusive.From)
			exclude(listed.exclusive.Until, never)
		default:
			exclude(listed.possible.From, listed.possible.Until)
		}
	}
	if !isInPool {
		exclude(-never, never)
	}
	return exclusions
}

// countUnheld returns a lower bound on the addresses of pool that were free throughout window, on any host.
func (u *useIndex) countUnheld(pool string, window Interval) int {
	times, isCached := u.timesByPool[pool]
	if !isCached {
		times = u.buildTimes(pool)
		u.timesByPool[pool] = times
	}
	begunCount, _ := slices.BinarySearch(times.from, window.Until+1)
	endedCount, _ := slices.BinarySearch(times.until, window.From)
	return max(0, times.addressCount-begunCount+endedCount)
}

// buildTimes merges the uses of one address that a window could span, so that the window counts it once.
func (u *useIndex) buildTimes(pool string) (times useTimes) {
	var prefixes []netip.Prefix
	for _, known := range u.run.blocks {
		if pool == "" {
			prefixes = append(prefixes, known.Prefix)
		}
	}
	for _, listed := range u.run.pools {
		if listed.name == pool && !slices.Contains(prefixes, listed.Prefix) {
			prefixes = append(prefixes, listed.Prefix)
		}
	}
	for _, prefix := range prefixes {
		for address := prefix.Addr(); prefix.Contains(address); address = address.Next() {
			times.addressCount++
			uses := append(u.run.listExclusions(address, pool, false), u.usesByAddress[address]...)
			slices.SortFunc(uses, func(first, second use) int { return cmp.Compare(first.From, second.From) })
			for index, next := range uses {
				if last := len(times.until) - 1; index > 0 && next.From <= times.until[last]+u.windowLength {
					times.until[last] = max(times.until[last], next.Until)
				} else {
					times.from, times.until = append(times.from, next.From), append(times.until, next.Until)
				}
			}
		}
	}
	for _, unknown := range u.unknownUses[pool] {
		times.from, times.until = append(times.from, unknown.From), append(times.until, unknown.Until)
	}
	slices.Sort(times.from)
	slices.Sort(times.until)
	return times
}

// inspectClaim reports whether the address of refused was free throughout that request. If its
// last holder had claimed it too, the address is pinned there, and owner is that host.
func (u *useIndex) inspectClaim(refused request) (isFree bool, owner *host) {
	window := Interval{refused.From - u.run.skew, refused.Until + u.run.skew}
	last := use{Interval: Interval{-never, -never}}
	for _, other := range slices.Concat(u.run.listExclusions(refused.claimed, refused.pool, true), u.usesByAddress[refused.claimed], u.unknownUses[refused.pool]) {
		if other.overlapsInterval(window) {
			return false, nil
		}
		if other.Until < window.From && other.Until > last.Until {
			last = other
		}
	}
	if last.isClaim && !last.holder.hasDeparted() {
		return true, last.holder
	}
	return true, nil
}
