package checker

import (
	"fmt"
	"slices"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
)

const (
	// needlessWindow is how long a donor must have had free space.
	needlessWindow = 2 * history.Second
	// Refusals within one donorBucket share one search, over the union of their windows.
	donorBucket = 50 * history.Millisecond
)

// donor is a host that provably had freeCount free addresses during a window.
type donor struct {
	host      *host
	freeCount int
	canGrant  bool
}

type requestKind struct {
	host      *host
	isRelease bool
}

// requestTimes holds, sorted, the send and reply times of the requests of one
// kind that may have taken effect.
type requestTimes struct{ sent, done []history.Microseconds }

// donorFinder finds the proof that a refusal was needless.
type donorFinder struct {
	run         *run
	timesByKind map[requestKind]requestTimes
	results     map[donorQuery]donor
}

// donorQuery covers all recipients of one site that the partitions treat alike.
type donorQuery struct {
	location
	poolBucket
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
	return &donorFinder{r, map[requestKind]requestTimes{}, map[donorQuery]donor{}}
}

// findDonor returns a host that recipient could reach, and that had free space in pool,
// throughout needlessWindow before refusedAt. It prefers one that could grant.
func (f *donorFinder) findDonor(recipient *host, pool string, refusedAt history.Microseconds) donor {
	bucket := refusedAt - refusedAt%donorBucket
	window := Interval{bucket - needlessWindow - f.run.skew, bucket + donorBucket + f.run.skew}
	if !recipient.wasServing(window) {
		return donor{}
	}
	query := donorQuery{f.run.getLocation(recipient, window), poolBucket{pool, bucket}}
	best, isCached := f.results[query]
	if !isCached {
		best = f.searchHosts(recipient, pool, window)
		f.results[query] = best
	}
	return best
}

// searchHosts tries the site of recipient first, whose hosts need no quorum to grant.
func (f *donorFinder) searchHosts(recipient *host, pool string, window Interval) (best donor) {
	lacksQuorum := map[location]bool{}
	for _, isSameSite := range []bool{true, false} {
		for _, h := range f.run.hosts {
			if (h.Site == recipient.Site) != isSameSite {
				continue
			}
			freeCount := f.boundFreeCount(h, pool, window)
			if freeCount <= 0 || !f.run.wereConnected(recipient, h, window) {
				continue
			}
			key := f.run.getLocation(h, window)
			if isSameSite || (!lacksQuorum[key] && f.run.hadQuorum(h, window)) {
				return donor{h, freeCount, true}
			}
			best, lacksQuorum[key] = donor{h, freeCount, false}, true
		}
	}
	return best
}

// boundFreeCount returns a lower bound on the free count of h throughout
// window, which consecutive samples must cover.
func (f *donorFinder) boundFreeCount(h *host, pool string, window Interval) int {
	samples := h.listSamplesAround(window)
	if len(samples) == 0 || !h.wasServing(Interval{samples[0].From, samples[len(samples)-1].Until}) {
		return 0
	}
	bound := samples[0].countFree(pool)
	for index, after := range samples[1:] {
		before := samples[index]
		if after.grantCount != before.grantCount || after.ownedCount != before.ownedCount {
			return 0
		}
		// No space moved, so only the host's own requests changed the count. The
		// bound from the later sample also covers space reserved for an export.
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
