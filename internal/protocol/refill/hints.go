package refill

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

const (
	// maxHintCount limits the table, and thereby one message.
	maxHintCount = 1 << 16
	// A host forwards changed hints once per hintInterval.
	hintInterval = 250 * time.Millisecond
	// A hint is replaced when the free count that it implies is wrong by more than
	// minHintError and by more than the given fraction.
	minHintError           = 3
	hostHintErrorDivisor   = 6
	domainHintErrorDivisor = 128
)

// hintSubject is a host, if node is set, or else the active hosts of domain.
type hintSubject struct {
	domain hostid.Domain
	node   hostid.Node
}

func (h hintSubject) compare(other hintSubject) int {
	return cmp.Or(cmp.Compare(h.domain, other.domain), cmp.Compare(h.node, other.node))
}

// hint states how many of its subject's addresses are not free. The ring says how
// many it owns, so a grant changes every host's estimates without any new hint,
// and a host without containers needs none. The greater hintValue wins.
type hint struct {
	_         struct{} `cbor:",toarray"`
	Domain    hostid.Domain
	Node      hostid.Node
	Version   uint32
	UsedCount uint32
}

type hintValue struct{ version, usedCount uint32 }

// hintTable holds the hints of the own site's hosts and of all domains.
type hintTable struct {
	values map[hintSubject]hintValue
	// unsent lists, for each hint that has changed since the last flush, the neighbors that have it.
	unsent map[hintSubject][]hostid.Node
	// syncedNeighbors have received the whole table over their current link.
	syncedNeighbors map[hostid.Node]bool
	flushTask       *env.Task
}

func newHintTable(flushTask *env.Task) hintTable {
	return hintTable{values: make(map[hintSubject]hintValue), unsent: make(map[hintSubject][]hostid.Node), flushTask: flushTask}
}

// merge stores a hint that sender has, and reports whether it is new.
func (t *hintTable) merge(received hint, sender hostid.Node) bool {
	subject := hintSubject{received.Domain, received.Node}
	known, found := t.values[subject]
	order := cmp.Or(cmp.Compare(received.Version, known.version), cmp.Compare(received.UsedCount, known.usedCount))
	if holders, isUnsent := t.unsent[subject]; order == 0 && isUnsent && !slices.Contains(holders, sender) {
		t.unsent[subject] = append(holders, sender)
	}
	if order <= 0 || !found && len(t.values) >= maxHintCount {
		return false
	}
	t.values[subject] = hintValue{received.Version, received.UsedCount}
	t.unsent[subject] = []hostid.Node{sender}
	return true
}

// buildReplacement returns the next hint for subject, and whether the current one is too inaccurate.
func (t *hintTable) buildReplacement(subject hintSubject, ownedCount, freeCount, errorDivisor int) (hint, bool) {
	known := t.values[subject]
	estimate := max(0, ownedCount-int(known.usedCount))
	freeCount = min(freeCount, ownedCount)
	lower, upper := min(estimate, freeCount), max(estimate, freeCount)
	isDue := upper-lower > max(minHintError, lower/errorDivisor) || lower == 0 && upper > 0
	return hint{Domain: subject.domain, Node: subject.node, Version: known.version + 1, UsedCount: uint32(ownedCount - freeCount)}, isDue
}

// estimateFreeCount returns about how many free addresses a host of the own site has.
func (s *Supply) estimateFreeCount(id hostid.ID) int {
	return max(0, s.state.Ring().CountOwned(id)-int(s.hints.values[hintSubject{node: id.Node}].usedCount))
}

func (s *Supply) buildHostHint(freeCount int) (hint, bool) {
	self := s.member.Self()
	if self.IsZero() {
		return hint{}, false
	}
	return s.hints.buildReplacement(hintSubject{node: self.Node}, s.state.Ring().CountOwned(self), freeCount, hostHintErrorDivisor)
}

func (s *Supply) scheduleHintFlush() {
	if s.hints.flushTask.IsScheduled() {
		return
	}
	s.hints.flushTask.Reschedule(s.environment.AddJitter(hintInterval))
}

// publishHints replaces the hints that this host is responsible for, if they are
// inaccurate. Versions are not durable: after a restart the neighbors return the
// last one, and the host then continues from it.
func (s *Supply) publishHints() {
	if replacement, isDue := s.buildHostHint(s.local.Counts().Free); isDue {
		s.countEvent("supply.hints_published")
		s.hints.merge(replacement, s.self.Node)
		s.handleEstimateChange()
	}
	if s.isReporter() {
		s.totals.domains = nil
		own := s.getOwnTotals()
		if replacement, isDue := s.hints.buildReplacement(hintSubject{domain: own.domain}, own.ownedCount, own.freeCount, domainHintErrorDivisor); isDue {
			s.hints.merge(replacement, s.self.Node)
		}
	}
}

// flushHints sends each neighbor the hints that it lacks. Only the totals of
// domains cross sites.
func (s *Supply) flushHints() {
	s.publishHints()
	changed := slices.SortedFunc(maps.Keys(s.hints.unsent), hintSubject.compare)
	synced := make(map[hostid.Node]bool)
	for _, peer := range s.network.Neighbors() {
		synced[peer.Node] = true
		subjects := changed
		if !s.hints.syncedNeighbors[peer.Node] {
			subjects = slices.SortedFunc(maps.Keys(s.hints.values), hintSubject.compare)
		}
		var list hintList
		for _, subject := range subjects {
			if (subject.node == 0 || peer.Site == s.self.Site) && !slices.Contains(s.hints.unsent[subject], peer.Node) {
				value := s.hints.values[subject]
				list.Hints = append(list.Hints, hint{Domain: subject.domain, Node: subject.node, Version: value.version, UsedCount: value.usedCount})
			}
		}
		if len(list.Hints) > 0 {
			s.countEvent("supply.hint_messages_sent")
			s.network.Send(peer.Node, kindHints, list)
		}
	}
	s.hints.syncedNeighbors, s.hints.unsent = synced, make(map[hintSubject][]hostid.Node)
}

func (s *Supply) handleHints(from hostid.Node, list *hintList) error {
	if err := checkLength("hints", len(list.Hints), maxHintCount); err != nil {
		return err
	}
	hasChanged := false
	for _, received := range list.Hints {
		hasChanged = s.hints.merge(received, from) || hasChanged
	}
	if hasChanged {
		s.scheduleHintFlush()
		s.handleEstimateChange()
	}
	return nil
}

// pruneHints drops the hints of hosts that are in no member table.
func (s *Supply) pruneHints() {
	maps.DeleteFunc(s.hints.values, func(subject hintSubject, _ hintValue) bool {
		_, isUnsent := s.hints.unsent[subject]
		return subject.node != 0 && !isUnsent &&
			!slices.ContainsFunc(s.state.Epochs(), func(newest *epoch.Epoch) bool { return findNode(newest, subject.node) != nil })
	})
}
