package checker

import (
	"slices"

	"ringlet/internal/testbed/history"
	"ringlet/internal/testbed/localapi"
)

const (
	// needlessWindow is how long a donor must have had free space.
	needlessWindow = 2 * history.Second
	// Refusals within one donorBucket share one search, over the union of their windows.
	donorBucket = 50 * history.Millisecond
	// minVoterCount is the size below which a site borrows voters from others.
	minVoterCount = 3
)

// donor is a host that provably had freeCount free addresses during a window.
type donor struct {
	host      *host
	freeCount int
	canGrant  bool
}

// allocationTimes holds, sorted, the send and reply times of every request that
// may have consumed an address of one host.
type allocationTimes struct{ sent, done []history.Microseconds }

// donorFinder finds the proof that a refusal was needless.
type donorFinder struct {
	run            *run
	timesByHost    map[*host]allocationTimes
	donorsByBucket map[history.Microseconds][]donor
	results        map[donorQuery]donor
}

type donorQuery struct {
	recipient *host
	bucket    history.Microseconds
}

func newDonorFinder(r *run) *donorFinder {
	return &donorFinder{r, map[*host]allocationTimes{}, map[history.Microseconds][]donor{}, map[donorQuery]donor{}}
}

// findDonor returns a host that recipient could reach, and that had free space,
// throughout needlessWindow before refusedAt. It prefers one that could grant.
func (f *donorFinder) findDonor(recipient *host, refusedAt history.Microseconds) donor {
	query := donorQuery{recipient, refusedAt - refusedAt%donorBucket}
	best, isCached := f.results[query]
	window := Interval{query.bucket - needlessWindow - f.run.skew, query.bucket + donorBucket + f.run.skew}
	if isCached || !recipient.wasServing(window) {
		return best
	}
	for _, candidate := range f.listDonors(query.bucket, window) {
		if !f.run.wereConnected(recipient, candidate.host, window) {
			continue
		}
		best = candidate
		if best.canGrant = candidate.host.Site == recipient.Site || f.hadQuorum(candidate.host, window); best.canGrant {
			break
		}
	}
	f.results[query] = best
	return best
}

func (f *donorFinder) listDonors(bucket history.Microseconds, window Interval) []donor {
	donors, isCached := f.donorsByBucket[bucket]
	if !isCached {
		for _, h := range f.run.hosts {
			if freeCount := f.boundFreeCount(h, window); freeCount > 0 {
				donors = append(donors, donor{host: h, freeCount: freeCount})
			}
		}
		f.donorsByBucket[bucket] = donors
	}
	return donors
}

// boundFreeCount returns a lower bound on the free count of h throughout
// window. It needs a sample on each side, between which h gave no space away.
// Only its own allocations, which the history lists, then lowered the count.
func (f *donorFinder) boundFreeCount(h *host, window Interval) int {
	before, after, exists := h.findSamplesAround(window)
	if !exists {
		return 0
	}
	sampled := Interval{before.From, after.Until}
	hasKeptSpace := after.grantCount == before.grantCount && after.ownedCount >= before.ownedCount &&
		after.freeCount >= before.freeCount-f.countAllocations(h, sampled)
	if !hasKeptSpace || !h.wasServing(sampled) {
		return 0
	}
	return before.freeCount - f.countAllocations(h, Interval{before.From, window.Until})
}

// countAllocations counts the allocations of h that may have taken effect in period.
func (f *donorFinder) countAllocations(h *host, period Interval) int {
	times, isCached := f.timesByHost[h]
	if !isCached {
		for _, r := range h.requests {
			if !r.isRelease && (r.Outcome == localapi.OK || r.Outcome.IsIndeterminate()) {
				done := r.Until
				if r.Outcome == localapi.Timeout {
					done = never
				}
				times.sent, times.done = append(times.sent, r.From), append(times.done, done)
			}
		}
		slices.Sort(times.sent)
		slices.Sort(times.done)
		f.timesByHost[h] = times
	}
	sentCount, _ := slices.BinarySearch(times.sent, period.Until+1)
	doneCount, _ := slices.BinarySearch(times.done, period.From)
	return sentCount - doneCount
}

// hadQuorum reports whether exporter could reach a majority of its site's
// voters, which a grant to another site needs. The history does not name the
// voters, so exporter must reach every host that may be one.
func (f *donorFinder) hadQuorum(exporter *host, window Interval) bool {
	var members, all []*host
	for _, h := range f.run.hosts {
		hasLeft := h.leave.Op != "" && h.leave.Message == "" && h.leave.Done() < window.From
		if h.starting[0].Until < window.From && !hasLeft && h.reclaimedAt > window.From {
			all = append(all, h)
			if h.Site == exporter.Site {
				members = append(members, h)
			}
		}
	}
	if len(members) < minVoterCount {
		members = all
	}
	downCount := 0
	for _, member := range members {
		if member.wasDown(window) {
			downCount++
		} else if !f.run.wereConnected(exporter, member, window) {
			return false
		}
	}
	return !mayBeMajority(downCount, len(members))
}

// mayBeMajority reports whether losing lostCount of a site's memberCount hosts
// may leave no majority of its voters, of which it has at most 21.
func mayBeMajority(lostCount, memberCount int) bool { return 2*lostCount >= min(memberCount, 21) }
