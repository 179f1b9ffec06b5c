package query

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/testing/simulator/clock"
)

const testTimeout = 3 * time.Second

// fixture runs one query, whose answers say whether they are accepted.
type fixture struct {
	messaging.Network
	clock.Scheduler
	client *Client[bool]
	id     uint64
	// attempts holds the recipients of each attempt, or nil for a broadcast.
	attempts [][]hostid.Node
	results  []Result
	endedAt  time.Duration
}

func (f *fixture) Broadcast(messaging.Scope, messaging.Kind, any) {
	f.attempts = append(f.attempts, nil)
}

func (f *fixture) Multicast(_ messaging.Scope, to []hostid.Node, _ messaging.Kind, _ any) {
	f.attempts = append(f.attempts, to)
}

func startQuery(targets ...hostid.Node) *fixture {
	f := &fixture{}
	f.client = NewClient[bool](&env.Environment{Loop: clock.NewLoop(&f.Scheduler, 1, func() {}), Random: rand.New(rand.NewPCG(1, 2))}, f, 0)
	f.id = f.client.Start(Query[bool]{
		Targets: targets, IsBroadcast: true, Timeout: testTimeout,
		BuildRequest: func(uint64, time.Duration) any { return nil },
		HandleAnswer: func(_ hostid.Node, isAccepted *bool) (bool, error) { return *isAccepted, nil },
		Done:         func(result Result) { f.results, f.endedAt = append(f.results, result), f.Now() },
	})
	return f
}

func (f *fixture) scheduleAnswer(t *testing.T, delay time.Duration, from hostid.Node, isAccepted bool) {
	f.AfterFunc(delay, func() { require.NoError(t, f.client.HandleAnswer(f.id, from, &isAccepted)) })
}

func (f *fixture) awaitResult(t *testing.T) Result {
	for f.RunNext(time.Hour) {
		continue
	}
	require.Len(t, f.results, 1)
	require.Zero(t, f.client.CountRunning())
	return f.results[0]
}

func TestQueryRepeatsForRejectedAndSilentHosts(t *testing.T) {
	f := startQuery(1, 2, 3)
	f.scheduleAnswer(t, time.Millisecond, 1, true)
	f.scheduleAnswer(t, time.Millisecond, 2, false)
	f.scheduleAnswer(t, time.Millisecond, 9, true)
	f.scheduleAnswer(t, time.Minute, 3, true)
	require.Equal(t, Result{Answered: paxos.NodeSet{1: true, 9: true}, Unanswered: []hostid.Node{2, 3}}, f.awaitResult(t))
	require.Equal(t, [][]hostid.Node{nil, {2, 3}, {2, 3}, {2, 3}}, f.attempts)
	require.Equal(t, testTimeout, f.endedAt)
}

func TestQueryEndsWithItsLastAnswer(t *testing.T) {
	f := startQuery(1, 2)
	f.scheduleAnswer(t, 2*time.Second, 1, true)
	f.scheduleAnswer(t, 4*time.Second, 2, true)
	require.Empty(t, f.awaitResult(t).Unanswered)
	require.Equal(t, 4*time.Second, f.endedAt)
}

func TestSteadyAnswersDoNotPostponeTheDeadline(t *testing.T) {
	f := startQuery(1)
	for index := range 100 {
		f.scheduleAnswer(t, time.Duration(index)*time.Second, hostid.Node(2+index), true)
	}
	require.Equal(t, []hostid.Node{1}, f.awaitResult(t).Unanswered)
	require.InDelta(t, deadlineFactor*testTimeout, f.endedAt, float64(maxFirstInterval/2))
}
