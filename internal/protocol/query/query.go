// Package query asks a set of hosts one question, matches their answers to it, and repeats it for
// those that have not answered. It never interprets silence: the caller receives the silent hosts.
// A command's query waits past its timeout for each host to which a reachable host has a link.
package query

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
)

const (
	// spreadPerHost limits the answers to 2,000 a second.
	spreadPerHost = 500 * time.Microsecond
	// MaxSpread limits the time over which the answers to one attempt are spread.
	MaxSpread = 3 * time.Second
	// minAttemptCount is how often a request is sent before a host counts as silent.
	minAttemptCount = 3
	// maxFirstInterval limits the time between the first attempts. Later ones back off.
	maxFirstInterval = 750 * time.Millisecond
	// deadlineFactor times Query.Timeout is the deadline of a query whose answers keep arriving.
	deadlineFactor = 4
)

// Query describes one question.
type Query[Answer any] struct {
	// Targets lists the hosts whose answers the query waits for.
	Targets []hostid.Node
	// IsBroadcast sends the first attempt to every host, so that hosts outside Targets answer
	// too. A broadcast without Targets repeats that, and runs until its timeout.
	IsBroadcast bool
	// Timeout ends the query when no new answer has arrived for that long. If it is 0, only the
	// answers or Client.Cancel end the query.
	Timeout time.Duration
	// Interval, if not 0, fixes the schedule: it is the time between attempts, and Timeout counts from the
	// start, even without Targets. Otherwise that time follows from Timeout, and grows. If both are 0,
	// only Client.Repeat starts another attempt.
	Interval time.Duration
	// AwaitsPresent postpones Timeout, by up to messaging.MaxPresenceWait, while a host without any answer is not
	// absent. With a Probe, the same always holds for Probe.Timeout instead. It may cost a flood, so only commands set it.
	AwaitsPresent bool
	// Declared lists the targets that are said to be destroyed. See messaging.PresenceRequest.
	Declared []hostid.Node
	// SpreadsAnswers gives each attempt a spread of spreadPerHost for each awaited answer.
	SpreadsAnswers bool
	// BuildRequest returns the body of one attempt. Each answer must repeat id, and may
	// be delayed by a random time up to spread.
	BuildRequest func(id uint64, spread time.Duration) any
	// Send, if not nil, delivers each attempt instead of a flood.
	Send func(pending []hostid.Node, isRepeat bool, request any)
	// HandleAnswer receives a host's answers until it has accepted one. A host
	// without an accepted answer is asked again.
	HandleAnswer func(from hostid.Node, answer *Answer) (isAccepted bool, err error)
	// Probe, if not nil, ends the query once only silent hosts are left.
	Probe *Probe[Answer]
	// IsSufficient, if not nil, ends the query before all targets have answered.
	IsSufficient func(answered paxos.NodeSet) bool
	// Done, if not nil, is called once, in a later event than Client.Start, unless the query is canceled.
	Done func(Result)
}

// Result is the outcome of a query.
type Result struct {
	// Answered holds the hosts with an accepted answer, also those outside Query.Targets.
	Answered paxos.NodeSet
	// Unanswered lists the other targets, and the other hosts that have answered a probe, sorted.
	Unanswered []hostid.Node
	// Silent holds those of Unanswered that do not answer the Query.Probe either.
	Silent paxos.NodeSet
	// Present holds, with Query.AwaitsPresent, those of Unanswered that have sent nothing but are not absent.
	Present paxos.NodeSet
}

// Client runs the queries of one message kind. It may be used only on the event loop.
type Client[Answer any] struct {
	environment *env.Environment
	network     messaging.Network
	requestKind messaging.Kind
	running     map[uint64]*execution[Answer]
}

// execution is the state of one running query.
type execution[Answer any] struct {
	Query[Answer]
	client                *Client[Answer]
	id                    uint64
	pending, answered     paxos.NodeSet
	startedAt, answeredAt time.Duration
	attemptCount          int
	task                  *env.Task
	probeState
	presenceState
}

// NewClient returns a client that sends requestKind. The caller passes the answers to HandleAnswer.
func NewClient[Answer any](environment *env.Environment, network messaging.Network, requestKind messaging.Kind) *Client[Answer] {
	return &Client[Answer]{environment, network, requestKind, map[uint64]*execution[Answer]{}}
}

// CountRunning returns the number of queries that have not ended.
func (c *Client[Answer]) CountRunning() int { return len(c.running) }

// Start sends the first attempt of query, and returns its id.
func (c *Client[Answer]) Start(query Query[Answer]) (id uint64) {
	now := c.environment.Now()
	e := &execution[Answer]{
		Query: query, client: c, id: c.environment.Random.Uint64() &^ probeBit,
		pending: make(paxos.NodeSet, len(query.Targets)), answered: paxos.NodeSet{}, startedAt: now, answeredAt: now,
	}
	for _, node := range query.Targets {
		e.pending[node] = true
	}
	c.running[e.id], e.task = e, env.NewTask(c.environment, e.handleTimer)
	if len(e.pending) == 0 && !query.IsBroadcast && query.Interval == 0 {
		c.environment.Post(e.finishQuery)
	} else {
		e.startProbes()
		e.sendAttempt()
	}
	return e.id
}

// Repeat sends another attempt of the query id now, unless that has ended.
func (c *Client[Answer]) Repeat(id uint64) {
	if e := c.running[id]; e != nil {
		e.sendAttempt()
	}
}

// Cancel ends the query id, unless that has ended. Its later answers are dropped.
func (c *Client[Answer]) Cancel(id uint64) {
	if e := c.running[id]; e != nil {
		e.task.Cancel()
		e.stopProbes()
		delete(c.running, id)
	}
}

// HandleAnswer passes answer to the query id, unless that has ended.
func (c *Client[Answer]) HandleAnswer(id uint64, from hostid.Node, answer *Answer) error {
	e := c.running[id&^probeBit]
	if e == nil || e.answered[from] {
		return nil
	}
	e.recordResponse(from)
	if e.recordContact(from, answer); id&probeBit != 0 {
		return nil
	}
	if isAccepted, err := e.HandleAnswer(from, answer); err != nil || !isAccepted {
		return err
	}
	e.answered[from], e.answeredAt = true, c.environment.Now()
	delete(e.pending, from)
	hasAllAnswers := len(e.Targets) > 0 && len(e.pending) == len(e.silent)
	if hasAllAnswers || (e.IsSufficient != nil && e.IsSufficient(e.answered)) {
		e.finishQuery()
	}
	return nil
}

func (e *execution[Answer]) getFirstInterval() time.Duration {
	return min(e.Timeout/minAttemptCount, maxFirstInterval)
}

func (e *execution[Answer]) getRemainingTime() time.Duration {
	return min(e.answeredAt+e.Timeout, e.startedAt+deadlineFactor*e.Timeout) - e.client.environment.Now()
}

// hasTimedOut allows no attempt without an Interval whose answers would have less than half the first interval to arrive.
func (e *execution[Answer]) hasTimedOut() bool {
	if e.Interval > 0 {
		return e.Timeout > 0 && time.Duration(e.attemptCount)*e.Interval >= e.Timeout
	}
	return e.attemptCount >= minAttemptCount && e.getRemainingTime() < e.getFirstInterval()/2
}

func (e *execution[Answer]) handleTimer() {
	if e.AwaitsPresent && e.Probe == nil && e.getRemainingTime() <= presenceLeadTime {
		e.updatePresences()
	}
	if e.hasTimedOut() && !e.awaitsAnyHost() {
		e.finishQuery()
	} else {
		e.sendAttempt()
	}
}

func (e *execution[Answer]) computeSpread() time.Duration {
	if !e.SpreadsAnswers {
		return 0
	}
	return min(time.Duration(len(e.pending))*spreadPerHost, MaxSpread)
}

func (e *execution[Answer]) sendAttempt() {
	e.attemptCount++
	spread := e.computeSpread()
	if e.Interval > 0 {
		e.task.Reschedule(spread + e.Interval)
	} else if e.Timeout > 0 {
		backoff := min((e.client.environment.Now()-e.startedAt)/4, e.getRemainingTime())
		e.task.Reschedule(spread + max(e.getFirstInterval(), backoff))
	}
	e.sendToPending(e.BuildRequest(e.id, spread), e.attemptCount == 1)
}

func (e *execution[Answer]) sendToPending(request any, isFirst bool) {
	switch c := e.client; {
	case e.Send != nil:
		e.Send(slices.Sorted(maps.Keys(e.pending)), !isFirst, request)
	case e.IsBroadcast && (isFirst || len(e.Targets) == 0):
		c.network.Broadcast(messaging.Fleet, c.requestKind, request)
	case isFirst && len(e.pending) == 1:
		c.network.Send(e.Targets[0], c.requestKind, request)
	default:
		c.network.Multicast(messaging.Fleet, slices.Sorted(maps.Keys(e.pending)), c.requestKind, request)
	}
}

func (e *execution[Answer]) finishQuery() {
	isCanceled := e.client.running[e.id] == nil
	e.client.Cancel(e.id)
	if !isCanceled && e.Done != nil {
		e.Done(Result{Answered: e.answered, Unanswered: slices.Sorted(maps.Keys(e.pending)), Silent: e.silent, Present: e.collectPresent()})
	}
}
