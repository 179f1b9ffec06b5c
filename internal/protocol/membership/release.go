package membership

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/ring"
)

// release lets the voters of Domain record ClosureCount as released. It is causal: to the takeover
// domain it brings every domain's checkpoint, and to any other domain the takeovers.
type release struct {
	Domain       hostid.Domain `cbor:"1,keyasint"`
	ClosureCount uint32        `cbor:"2,keyasint"`
}

// releaser sends and receives releases, and tracks whether the ring has a locked range.
type releaser struct {
	*process
	domains *domainTable

	// mayHaveLockedRange is false if a scan found no locked range, and none has arrived since.
	mayHaveLockedRange bool
}

// ReleaseTakeoverDomain tells the takeover domain to take over the locked ranges. The caller must
// have shown that every existing machine has the closures, and that the ring has all their records.
func (m *Membership) ReleaseTakeoverDomain() {
	m.releases.sendRelease(m.replica.Epoch(m.replica.Closures().FindTakeoverDomain()))
}

func (r *releaser) sendRelease(newest *epoch.Epoch) {
	r.countEvent("release_sent")
	r.network.Multicast(messaging.Fleet, newest.Voters.ListNodes(), messaging.KindRelease, release{newest.Domain, r.replica.Closures().Count()})
}

func (r *releaser) handleRelease(_ hostid.Node, message *release) error {
	newest, closures := r.replica.Epoch(message.Domain), r.replica.Closures()
	if newest == nil || closures == nil || message.ClosureCount != closures.Count() {
		return nil
	}
	rounds := r.domains.getDomain(message.Domain).scheduler
	rounds.releasedCount = message.ClosureCount
	if newest.TakesOverLockedRanges(closures) {
		// That round forwards the release again.
		rounds.requestRound()
	}
	rounds.resumeRounds()
	return nil
}

func (r *releaser) recordChanges(changed ring.Records) {
	isLocked := func(record ring.Record) bool { return r.replica.Closures().IsLocked(record.Register) }
	r.mayHaveLockedRange = r.mayHaveLockedRange || slices.ContainsFunc(changed, isLocked)
}

func (r *releaser) hasLockedRange() bool {
	r.mayHaveLockedRange = r.mayHaveLockedRange && r.replica.CountLocked() > 0
	return r.mayHaveLockedRange
}

// isTakeoverComplete reports whether the checkpoint of a proposal after polled shows that the
// takeover domain has no locked range left. Once it is decided, every later checkpoint includes it.
func (r *releaser) isTakeoverComplete(polled *epoch.Epoch) bool {
	return polled.TakesOverLockedRanges(r.replica.Closures()) && !r.hasLockedRange()
}

// forwardRelease releases the other domains, after the decision of a proposal for which isTakeoverComplete.
func (r *releaser) forwardRelease(polled *epoch.Epoch) {
	closures := r.replica.Closures()
	for _, newest := range r.replica.Epochs() {
		if polled.TakesOverLockedRanges(closures) && newest.Closure.ReleasedCount != closures.Count() {
			r.sendRelease(newest)
		}
	}
}

// holdsRelease reports whether this voter has received a release for exactly the replica's closures.
func (s *scheduler) holdsRelease() bool { return s.releasedCount == s.replica.Closures().Count() }

// needsClosureRound reports whether the newest epoch lacks a closure, or a release that this voter holds.
func (s *scheduler) needsClosureRound() bool {
	newest := s.getNewestEpoch()
	lacksRelease := s.holdsRelease() && !newest.IsReleased()
	return newest.Closure.Count < s.replica.Closures().Count() || lacksRelease
}

func (s *scheduler) addClosuresToPoll(result *epoch.PollResult) {
	result.Closures, result.HasRelease = s.replica.Closures(), s.holdsRelease()
	for _, newest := range s.replica.AllEpochs() {
		result.MaxEpochGeneration = max(result.MaxEpochGeneration, newest.Generation)
	}
}
