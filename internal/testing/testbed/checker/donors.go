package checker

import (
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
	run            *run
	timesByKind    map[requestKind]requestTimes
	donorsByBucket map[poolBucket][]donor
	results        map[donorQuery]donor
}

type donorQuery struct {
	recipient *host
	poolBucket
}

type poolBucket struct {
	pool   string
	bucket history.Microseconds
}

func newDonorFinder(r *run) *donorFinder {
	return &donorFinder{r, map[requestKind]requestTimes{}, map[poolBucket][]donor{}, map[donorQuery]donor{}}
}

// findDonor returns a host that recipient could reach, and that had free space in pool,
// throughout needlessWindow before refusedAt. It prefers one that could grant.
func (f *donorFinder) findDonor(recipient *host, pool string, refusedAt history.Microseconds) donor {
	query := donorQuery{recipient, poolBucket{pool, refusedAt - refusedAt%donorBucket}}
	best, isCached := f.results[query]
	window := Interval{query.bucket - needlessWindow - f.run.skew, query.bucket + donorBucket + f.run.skew}
	if isCached || !recipient.wasServing(window) {
		return best
	}
	for _, candidate := range f.listDonors(query.poolBucket, window) {
		if !f.run.wereConnected(recipient, candidate.host, window) {
			continue
		}
		best = candidate
		if best.canGrant = candidate.host.Site == recipient.Site || f.run.hadQuorum(candidate.host, window); best.canGrant {
			break
		}
	}
	f.results[query] = best
	return best
}

func (f *donorFinder) listDonors(bucket poolBucket, window Interval) []donor {
	donors, isCached := f.donorsByBucket[bucket]
	if !isCached {
		for _, h := range f.run.hosts {
			if freeCount := f.boundFreeCount(h, bucket.pool, window); freeCount > 0 {
				donors = append(donors, donor{host: h, freeCount: freeCount})
			}
		}
		f.donorsByBucket[bucket] = donors
	}
	return donors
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
