package daemon

import (
	"strconv"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/view"
)

// watchTimeout is when a request for changed routes returns the unchanged ones.
const watchTimeout = 20 * time.Second

// changeSignal numbers the changes of a value and wakes the requests that wait
// for the next. Only the event loop calls its methods.
type changeSignal struct {
	revision uint64
	changed  chan struct{}
}

func (s *changeSignal) formatRevision() string { return strconv.FormatUint(s.revision, 16) }

// subscribeAfter returns a channel that the next change closes, or nil if
// revision is not the current one.
func (s *changeSignal) subscribeAfter(revision string) <-chan struct{} {
	if revision != s.formatRevision() {
		return nil
	}
	return s.watchNextChange()
}

// watchNextChange returns a channel that the next change closes.
func (s *changeSignal) watchNextChange() <-chan struct{} {
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

func (s *changeSignal) notifySubscribers() {
	s.revision++
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// routeWatch signals changes to the local host's ranges, and to any range.
type routeWatch struct {
	local, fleet changeSignal
	released     recentReleases
}

func (i *instance) watchRoutes() {
	// A random origin keeps a revision from matching one of an earlier process.
	origin := i.environment.Random.Uint64()
	i.routeWatch.local, i.routeWatch.fleet = changeSignal{revision: origin}, changeSignal{revision: origin}
	previousCount := -1
	i.node.Membership.Subscribe(i.routeWatch.local.notifySubscribers)
	i.node.Endpoints.Subscribe(func(hostid.ID) { i.routeWatch.fleet.notifySubscribers() })
	i.node.Replica.Subscribe(func(change replica.Change) {
		i.routeWatch.fleet.notifySubscribers()
		self := i.node.Membership.Self()
		ownedCount := i.node.Replica.Ring().CountOwned(self)
		for _, closedID := range i.node.Membership.ListClosedIdentities() {
			ownedCount += i.node.Replica.Ring().CountOwned(closedID)
		}
		isAffected := ownedCount != previousCount || change.Plan != nil || change.Flags != 0
		for _, record := range change.Changed {
			isAffected = isAffected || record.Owner == self
		}
		if previousCount = ownedCount; isAffected {
			i.routeWatch.local.notifySubscribers()
		}
	})
}

// getRoutes returns the routes of the local host or of all hosts. If
// afterRevision is current, it first waits for a change, for cancelled or for watchTimeout.
func (i *instance) getRoutes(includesFleet bool, afterRevision string, cancelled <-chan struct{}) (api.Routes, error) {
	signal, listRoutes := &i.routeWatch.local, view.ListLocalRoutes
	if includesFleet {
		signal, listRoutes = &i.routeWatch.fleet, view.ListFleetRoutes
	}
	if err := i.awaitVerification(); err != nil {
		return api.Routes{}, err
	}
	changed, err := queryLoop(i, func() <-chan struct{} { return signal.subscribeAfter(afterRevision) })
	if err != nil {
		return api.Routes{}, err
	}
	if changed != nil {
		select {
		case <-changed:
		case <-cancelled:
		case <-i.loop.Stopped():
		case <-time.After(watchTimeout):
		}
	}
	return queryLoop(i, func() api.Routes { return api.Routes{Hosts: listRoutes(i.node), Revision: signal.formatRevision()} })
}
