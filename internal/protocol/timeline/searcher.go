package timeline

import (
	"fmt"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/query"
	"ringlet/internal/protocol/view"
)

const (
	// maxSearchCount limits both the searches that a host asks for at once, and those that it serves.
	maxSearchCount = 32
	// searchTimeout is the time without a new answer after which the other hosts count as unreached.
	// A host that is still reading its disk gets the longer slowSearchTimeout.
	searchTimeout, slowSearchTimeout = 3 * time.Second, 20 * time.Second
	// maxEntryCount limits the memory of a search whose name many containers share.
	maxEntryCount = 1 << 17
)

// Host is the rest of the local host.
type Host struct {
	Environment *env.Environment
	Network     messaging.Network
	State       *replica.Replica
	Self        Source
	Store       Store
	// RunInBackground runs work, which may block, and then done on the event loop.
	RunInBackground func(work, done func())
	// FlushEvents blocks until Store has the host's events up to the call. It returns their segment.
	FlushEvents func() Segment
	// Yield is called in the background between the steps of a search, and lets requests have the processor.
	Yield func()
	// Retention is the age up to which a search expects records.
	Retention time.Duration
}

type searchRequest struct {
	ID uint64 `cbor:"1,keyasint"`
	// MaxDelay spreads the answers of a large fleet over time.
	MaxDelay time.Duration `cbor:"2,keyasint,omitempty"`
	// Filter is nil in a probe, which a host answers without a search.
	Filter *Filter `cbor:"3,keyasint,omitempty"`
	// AcceptsReadError is false for a daemon of commit 6a547762, which ignores searchAnswer.HasReadError.
	AcceptsReadError bool `cbor:"4,keyasint,omitempty"`
}

type searchAnswer struct {
	ID        uint64    `cbor:"1,keyasint"`
	Matches   []matches `cbor:"2,keyasint,omitempty"`
	IsPartial bool      `cbor:"3,keyasint,omitempty"`
	// HasReadError means that Matches may lack any record, as if the host had not answered.
	HasReadError bool `cbor:"4,keyasint,omitempty"`
}

// Searcher asks all hosts for their matches, and answers such requests. It runs on the event loop.
type Searcher struct {
	Host
	queries *query.Client[searchAnswer]
	// running holds the IDs of the requests that wait for their answer.
	running map[uint64]bool
	// waiting holds the functions that start a read of the store. The first has been called.
	waiting []func()
}

// NewSearcher registers the searcher's handlers.
func NewSearcher(host Host) *Searcher {
	s := &Searcher{Host: host, running: map[uint64]bool{}}
	s.queries = query.NewClient[searchAnswer](host.Environment, host.Network, messaging.KindHistoryRequest)
	messaging.Register(host.Network, messaging.KindHistoryRequest, s.handleRequest)
	messaging.Register(host.Network, messaging.KindHistoryAnswer, func(from hostid.Node, answer *searchAnswer) error {
		return s.queries.HandleAnswer(answer.ID, from, answer)
	})
	return s
}

// Search calls done once, with the history up to now that filter selects.
func (s *Searcher) Search(filter Filter, now Time, done func(api.History, error)) {
	if s.queries.CountRunning() >= maxSearchCount {
		done(api.History{}, api.NewError(api.NotReady, "the host already runs %d searches; retry shortly", maxSearchCount))
		return
	}
	members := s.collectMembers()
	targets := []hostid.Node{s.Self.Node}
	for node := range members {
		targets = append(targets, node)
	}
	slices.Sort(targets)
	merged, isPartial := newMerger(now), false
	var unreadable []hostid.Node
	s.queries.Start(query.Query[searchAnswer]{
		Targets: slices.Compact(targets), IsBroadcast: true, Timeout: slowSearchTimeout, SpreadsAnswers: true,
		BuildRequest: func(id uint64, spread time.Duration) any { return &searchRequest{id, spread, &filter, true} },
		Probe: &query.Probe[searchAnswer]{
			Timeout: searchTimeout, HandleAnswer: func(hostid.Node, *searchAnswer) {},
			BuildRequest: func(id uint64, spread time.Duration) any { return &searchRequest{ID: id, MaxDelay: spread} },
		},
		HandleAnswer: func(from hostid.Node, answer *searchAnswer) (bool, error) {
			if answer.HasReadError {
				unreadable = append(unreadable, from)
			}
			isPartial = isPartial || answer.IsPartial
			for index := range answer.Matches {
				if merged.entryCount >= maxEntryCount {
					isPartial = true
					break
				}
				merged.addMatches(&answer.Matches[index])
			}
			return true, nil
		},
		Done: func(result query.Result) {
			unreached := []api.Host{}
			for _, node := range slices.Concat(result.Unanswered, unreadable) {
				if id, isMember := members[node]; isMember {
					unreached = append(unreached, view.DescribeHost(s.State, id))
				}
			}
			slices.SortFunc(unreached, view.CompareHosts)
			history := merged.buildHistory(filter, s.State.Plan(), s.Retention, len(unreached) > 0)
			history.IsComplete, history.IsPartial, history.Unreached = history.IsComplete && !isPartial, isPartial, unreached
			done(history, nil)
		},
	})
}

func (s *Searcher) collectMembers() map[hostid.Node]hostid.ID {
	members := map[hostid.Node]hostid.ID{}
	for _, table := range s.State.ListPeerEpochs() {
		for _, member := range table.Members {
			if member.State != epoch.Fenced {
				members[member.ID.Node] = member.ID
			}
		}
	}
	return members
}

func (s *Searcher) handleRequest(from hostid.Node, request *searchRequest) error {
	if request.MaxDelay < 0 || request.MaxDelay > query.MaxSpread {
		return fmt.Errorf("timeline: a search has a delay of %s; the limit is %s", request.MaxDelay, query.MaxSpread)
	}
	// Each search comes with a probe. The sender repeats a dropped request.
	if s.running[request.ID] || len(s.running) >= 2*maxSearchCount {
		return nil
	}
	s.running[request.ID] = true
	answer := &searchAnswer{ID: request.ID}
	sendAnswer := func() {
		delete(s.running, request.ID)
		s.Network.Send(from, messaging.KindHistoryAnswer, answer)
	}
	s.Environment.AfterFunc(s.Environment.DrawDelay(request.MaxDelay), func() {
		if request.Filter == nil || s.State.Genesis() == nil {
			sendAnswer()
			return
		}
		search := storeSearch{store: s.Store, filter: *request.Filter, cluster: s.State.Genesis().Cluster, yield: s.Yield}
		s.queueRead(func() {
			search.current = s.FlushEvents()
			search.fillAnswer(answer)
			answer.IsPartial = answer.IsPartial || (answer.HasReadError && !request.AcceptsReadError)
		}, sendAnswer)
	})
	return nil
}

// queueRead is RunInBackground for one search at a time, which leaves the other processors to requests.
func (s *Searcher) queueRead(work, done func()) {
	s.waiting = append(s.waiting, func() {
		s.RunInBackground(work, func() {
			done()
			if s.waiting = s.waiting[1:]; len(s.waiting) > 0 {
				s.waiting[0]()
			}
		})
	})
	if len(s.waiting) == 1 {
		s.waiting[0]()
	}
}
