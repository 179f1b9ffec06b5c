package checker

import (
	"fmt"
	"slices"
	"sync"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
)

const (
	// needlessWindow is how long a donor must have had free space.
	needlessWindow = 2 * history.Second
	// Refusals within one donorBucket share one search, over the union of their windows.
	donorBucket = 50 * history.Millisecond
)

// supply describes the hosts that ran, and that a recipient reached, throughout a window.
type supply struct {
	// freeCount addresses could have been granted to the recipient. withoutQuorumCount more were
	// in sites that may have been unable to export them.
	freeCount, withoutQuorumCount int
	// isWholeFleet means that every host that may have owned an address could have granted it.
	isWholeFleet bool
}

type requestKind struct {
	host      *host
	isRelease bool
}

// requestTimes holds, sorted, the send and reply times of the requests of one
// kind that may have taken effect.
type requestTimes struct{ sent, done []history.Microseconds }

// donorFinder counts the free addresses beside a refusal.
type donorFinder struct {
	run         *run
	getUses     func() *useIndex
	timesByKind map[requestKind]requestTimes
	results     map[donorQuery]supply
}

// donorQuery covers all recipients of one site that the partitions treat alike.
type donorQuery struct {
	location
	poolBucket
	// unsampled is the recipient if its own samples do not cover the window.
	unsampled *host
}

// location determines whom a host reaches during a window.
type location struct {
	site string
	// groups lists the host's group in each partition of the window.
	groups string
}

func (r *run) getLocation(h *host, window Interval) location {
	var groups []byte
	for index := range r.partitions {
		if partition := &r.partitions[index]; partition.overlapsInterval(window) {
			group, isListed := partition.FindGroup(h.Host)
			groups = fmt.Append(groups, group, isListed, ";")
		}
	}
	return location{h.Site, string(groups)}
}

type poolBucket struct {
	pool   string
	bucket history.Microseconds
}

func newDonorFinder(r *run) *donorFinder {
	uses := sync.OnceValue(func() *useIndex { return newUseIndex(r, needlessWindow+donorBucket+2*r.skew) })
	return &donorFinder{r, uses, map[requestKind]requestTimes{}, map[donorQuery]supply{}}
}

// findSupply returns what refused, a request of recipient, could have got. The faults of recipient itself excuse nothing.
func (f *donorFinder) findSupply(recipient *host, refused request) supply {
	bucket := refused.Until - refused.Until%donorBucket
	window := Interval{bucket - needlessWindow - f.run.skew, bucket + donorBucket + f.run.skew}
	query := donorQuery{f.run.getLocation(recipient, window), poolBucket{refused.pool, bucket}, nil}
	if !recipient.wasSampled(window) {
		query.unsampled = recipient
	}
	found, isCached := f.results[query]
	if !isCached {
		found = f.sumHosts(recipient, refused.pool, window)
		f.results[query] = found
	}
	if !refused.claimed.IsValid() {
		return found
	}
	isFree, owner := f.getUses().inspectClaim(refused)
	isOwnerReachable := owner != nil && owner.wasServing(window) && f.run.wereConnected(recipient, owner, window) &&
		(owner.Site == recipient.Site || f.run.hadQuorum(owner, window))
	if isFree && (found.isWholeFleet || isOwnerReachable) {
		return supply{freeCount: 1}
	}
	return supply{}
}

// sumHosts returns the larger of two lower bounds. The samples of a host without a grant prove its count. The requests
// prove a count for the whole fleet, but not who owned what, so they only limit the other samples if a host was out of reach.
func (f *donorFinder) sumHosts(recipient *host, pool string, window Interval) supply {
	found := supply{isWholeFleet: true}
	hadQuorum := map[location]bool{}
	provenCount := 0
	for _, h := range f.run.hosts {
		if h.stateLosses.overlapsInterval(Interval{-never, window.Until}) {
			found.isWholeFleet = false
		}
		if h == recipient && !h.wasSampled(window) || !h.mayOwnSpace(window) {
			continue
		}
		if !h.wasSampled(window) || !f.run.wereConnected(recipient, h, window) {
			found.isWholeFleet = false
			continue
		}
		key := f.run.getLocation(h, window)
		if _, isKnown := hadQuorum[key]; !isKnown {
			hadQuorum[key] = h.Site == recipient.Site || f.run.hadQuorum(h, window)
		}
		if count := max(0, f.boundFreeCount(h, pool, window)); hadQuorum[key] {
			found.freeCount += count
			if samples := h.listSamplesAround(window); samples[0].grantCount == samples[len(samples)-1].grantCount {
				provenCount += count
			}
		} else {
			found.withoutQuorumCount, found.isWholeFleet = found.withoutQuorumCount+count, false
		}
	}
	if unheldCount := f.getUses().countUnheld(pool, window); found.isWholeFleet || unheldCount < found.freeCount {
		found.freeCount = max(unheldCount, provenCount)
	}
	return found
}

// boundFreeCount returns a lower bound on the free count of h throughout window, which its samples
// must cover. Only a host that gave its space away and got other space, between two samples, can have had less.
func (f *donorFinder) boundFreeCount(h *host, pool string, window Interval) int {
	samples := h.listSamplesAround(window)
	bound := samples[0].countFree(pool)
	for index, after := range samples[1:] {
		before := samples[index]
		// The first bound holds if the host gave nothing, and the second if it received nothing.
		bound = min(bound,
			before.countFree(pool)-f.countRequests(requestKind{h, false}, Interval{before.From, min(after.Until, window.Until)}),
			after.countFree(pool)-f.countRequests(requestKind{h, true}, Interval{max(before.From, window.From), after.Until}))
	}
	return bound
}

// countRequests counts the requests of kind that may have taken effect in period.
func (f *donorFinder) countRequests(kind requestKind, period Interval) int {
	times, isCached := f.timesByKind[kind]
	if !isCached {
		for _, r := range kind.host.requests {
			if r.isRelease == kind.isRelease && (r.Outcome == localapi.OK || r.Outcome.IsIndeterminate()) {
				done := r.Until
				if r.Outcome == localapi.Timeout {
					done = never
				}
				times.sent, times.done = append(times.sent, r.From), append(times.done, done)
			}
		}
		slices.Sort(times.sent)
		slices.Sort(times.done)
		f.timesByKind[kind] = times
	}
	sentCount, _ := slices.BinarySearch(times.sent, period.Until+1)
	doneCount, _ := slices.BinarySearch(times.done, period.From)
	return sentCount - doneCount
}
