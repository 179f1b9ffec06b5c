package checker

import (
	"maps"
	"net/netip"
	"slices"
	"sort"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
)

// findOwner returns "" if no range contains address.
func findOwner(ranges []localapi.Range, address netip.Addr) string {
	index := sort.Search(len(ranges), func(index int) bool { return !ranges[index].Last.Less(address) })
	if index == len(ranges) || address.Less(ranges[index].First) {
		return ""
	}
	return ranges[index].Owner
}

// findFinalRanges returns the ring of h once the run had settled, or nil if the
// history does not hold it. A host whose ring was not read has the ring of its
// last digest.
func (r *run) findFinalRanges(h *host) []localapi.Range {
	if len(h.rings) > 0 && h.rings[len(h.rings)-1].At >= h.shard.settledAt {
		return r.rangesByHash[h.rings[len(h.rings)-1].RingHash]
	}
	if len(h.digests) > 0 && h.digests[len(h.digests)-1].From >= h.shard.settledAt {
		return r.rangesByHash[r.hashByDigest[h.digests[len(h.digests)-1].digest]]
	}
	return nil
}

// checkRings verifies that every recorded ring gives each address exactly one
// owner, and that equal digests stand for equal rings.
func (r *run) checkRings(verdict *Verdict) {
	isFinal := map[string]bool{}
	for _, h := range r.hosts {
		for _, ring := range h.rings {
			isFinal[ring.RingHash] = isFinal[ring.RingHash] || ring.At >= h.shard.settledAt
		}
	}
	for _, hash := range slices.Sorted(maps.Keys(r.rangesByHash)) {
		r.checkCoverage(verdict, r.rangesByHash[hash], isFinal[hash])
	}
	for _, h := range r.hosts {
		for _, ring := range h.rings {
			if digest := ring.Status.RingDigest; digest != "" && r.hashByDigest[digest] != ring.RingHash {
				verdict.addViolation("digest: %q reports the digest %s at %v for a ring that differs from another with that digest", h.Name, digest, ring.At)
			}
		}
	}
	hasFinalRing := func(h *host) bool { return r.findFinalRanges(h) != nil }
	if slices.ContainsFunc(r.hosts, (*host).isRemaining) && !slices.ContainsFunc(r.hosts, hasFinalRing) {
		verdict.addViolation("coverage: the history holds no final ring")
	}
}

// checkCoverage accepts a ring without an added block unless isFinal, since a host may learn of it late.
func (r *run) checkCoverage(verdict *Verdict, ranges []localapi.Range, isFinal bool) {
	for _, block := range r.blocks {
		isRequired := block.from == -never || (isFinal && block.confirmedAt != never)
		if !isRequired && (len(ranges) == 0 || !block.Contains(ranges[0].First)) {
			continue
		}
		for expected := block.Addr(); block.Contains(expected); ranges = ranges[1:] {
			if len(ranges) == 0 {
				verdict.addViolation("coverage: the addresses of %s from %s have no owner", block.Prefix, expected)
				return
			}
			owned := ranges[0]
			if owned.First != expected || owned.Last.Less(owned.First) || !block.Contains(owned.Last) || owned.Owner == "" {
				verdict.addViolation("coverage: expected an owned range of %s from %s, got %s-%s with owner %q", block.Prefix, expected, owned.First, owned.Last, owned.Owner)
				return
			}
			expected = owned.Last.Next()
		}
	}
	if len(ranges) > 0 {
		verdict.addViolation("coverage: the range %s-%s is in no block", ranges[0].First, ranges[0].Last)
	}
}

// ringPair holds the hashes of two readings of one host's ring.
type ringPair struct{ earlier, later string }

// checkRingDisagreement looks for an address that two hosts each gave a
// constant, but different, owner in the two readings after a missed deadline.
func (r *run) checkRingDisagreement(verdict *Verdict, connected Interval) {
	var reference *host
	var referencePair ringPair
	isCompared := map[ringPair]bool{}
	for _, h := range r.hosts {
		index := slices.IndexFunc(h.rings, func(ring history.Record) bool { return ring.At >= connected.From+history.ConvergenceDeadline })
		if index < 0 || index+1 == len(h.rings) {
			continue
		}
		earlier, later := h.rings[index], h.rings[index+1]
		pair := ringPair{earlier.RingHash, later.RingHash}
		isUsable := later.At-earlier.At >= history.StableDisagreement && later.CompletedAt() < connected.Until &&
			h.wasServing(Interval{connected.From, later.CompletedAt()}) && r.rangesByHash[pair.earlier] != nil && r.rangesByHash[pair.later] != nil
		if !isUsable || isCompared[pair] {
			continue
		}
		isCompared[pair] = true
		if reference == nil {
			reference, referencePair = h, pair
		} else if address, isFound := r.findDisputedAddress(referencePair, pair); isFound {
			verdict.addViolation("disagreement: %q and %q still give %s different owners %v after the heal at %v",
				reference.Name, h.Name, address, later.At-connected.From, connected.From)
			return
		}
	}
}

func (r *run) findDisputedAddress(first, second ringPair) (netip.Addr, bool) {
	findConstantOwner := func(pair ringPair, address netip.Addr) (string, bool) {
		owner := findOwner(r.rangesByHash[pair.earlier], address)
		return owner, owner == findOwner(r.rangesByHash[pair.later], address)
	}
	for _, owned := range slices.Concat(r.rangesByHash[first.earlier], r.rangesByHash[second.earlier]) {
		firstOwner, isFirstConstant := findConstantOwner(first, owned.First)
		secondOwner, isSecondConstant := findConstantOwner(second, owned.First)
		if isFirstConstant && isSecondConstant && firstOwner != secondOwner {
			return owned.First, true
		}
	}
	return netip.Addr{}, false
}
