package query

import (
	"errors"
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
	sentTo   []hostid.Node
	spreads  []time.Duration
	results  []Result
	endedAt  time.Duration
	// linkedUntil holds when the last link to each host fails.
	linkedUntil map[hostid.Node]time.Duration
}

func (f *fixture) StartPresenceCheck() messaging.PresenceCheck { return f }

func (f *fixture) Update(request messaging.PresenceRequest) map[hostid.Node]messaging.Presence {
	presences := map[hostid.Node]messaging.Presence{}
	for _, node := range request.Silent {
		if f.Now() < f.linkedUntil[node] {
			presences[node] = messaging.Connected
		}
	}
	return presences
}

func (f *fixture) Broadcast(messaging.Scope, messaging.Kind, any) {
	f.attempts = append(f.attempts, nil)
}

func (f *fixture) Multicast(_ messaging.Scope, to []hostid.Node, _ messaging.Kind, _ any) {
	f.attempts = append(f.attempts, to)
}

func (f *fixture) Send(to hostid.Node, _ messaging.Kind, _ any) { f.sentTo = append(f.sentTo, to) }

func startQuery(targets ...hostid.Node) *fixture {
	return startCustomQuery(Query[bool]{Targets: targets, IsBroadcast: true})
}

func startCustomQuery(query Query[bool]) *fixture {
	f := &fixture{}
	f.client = NewClient[bool](&env.Environment{Loop: clock.NewLoop(&f.Scheduler, 1, func() {}), Random: rand.New(rand.NewPCG(1, 2))}, f, 0)
	query.Timeout = testTimeout
	query.BuildRequest = func(_ uint64, spread time.Duration) any {
		f.spreads = append(f.spreads, spread)
		return nil
	}
	if query.HandleAnswer == nil {
		query.HandleAnswer = func(_ hostid.Node, isAccepted *bool) (bool, error) { return *isAccepted, nil }
	}
	query.Done = func(result Result) { f.results, f.endedAt = append(f.results, result), f.Now() }
	f.id = f.client.Start(query)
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

func TestQueryWaitsForASilentHostWhileALinkToItIsOpen(t *testing.T) {
	for linkedUntil, expectedEnd := range map[time.Duration]time.Duration{
		0: testTimeout, 2 * testTimeout: 2 * testTimeout, time.Hour: 3*maxFirstInterval + messaging.MaxPresenceWait,
	} {
		f := startCustomQuery(Query[bool]{Targets: []hostid.Node{1, 2}, AwaitsPresent: true})
		// A rejected answer shows that no slow path delays host 2.
		f.scheduleAnswer(t, time.Millisecond, 2, false)
		f.linkedUntil = map[hostid.Node]time.Duration{1: linkedUntil, 2: time.Hour}
		result := f.awaitResult(t)
		require.Equal(t, expectedEnd, f.endedAt)
		require.Equal(t, linkedUntil == time.Hour, result.Present[1])
	}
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

func TestQueryWithoutTargetsEndsInALaterEventUnlessItIsABroadcast(t *testing.T) {
	f := startCustomQuery(Query[bool]{})
	require.Empty(t, f.results)
	f.awaitResult(t)
	require.Empty(t, f.attempts)

	f = startQuery()
	f.scheduleAnswer(t, 0, 1, true)
	f.scheduleAnswer(t, time.Millisecond, 2, true)
	require.Len(t, f.awaitResult(t).Answered, 2)
	require.Equal(t, [][]hostid.Node{nil, nil, nil, nil}, f.attempts)
}

func TestOnlyTheFirstAttemptGoesDirectlyToASingleTarget(t *testing.T) {
	f := startCustomQuery(Query[bool]{Targets: []hostid.Node{1, 1}})
	f.awaitResult(t)
	require.Equal(t, []hostid.Node{1}, f.sentTo)
	require.Equal(t, [][]hostid.Node{{1}, {1}, {1}}, f.attempts)
}

func TestInvalidAndRepeatedAnswersAreNotSufficient(t *testing.T) {
	var handled []hostid.Node
	f := startCustomQuery(Query[bool]{
		Targets: []hostid.Node{1, 2, 3}, IsSufficient: func(answered paxos.NodeSet) bool { return len(answered) == 2 },
		HandleAnswer: func(from hostid.Node, _ *bool) (bool, error) {
			handled = append(handled, from)
			return true, map[hostid.Node]error{3: errors.ErrUnsupported}[from]
		},
	})
	require.ErrorIs(t, f.client.HandleAnswer(f.id, 3, nil), errors.ErrUnsupported)
	require.NoError(t, f.client.HandleAnswer(f.id+1, 2, nil))
	for _, from := range []hostid.Node{1, 1, 2} {
		f.scheduleAnswer(t, 0, from, true)
	}
	require.Equal(t, []hostid.Node{3}, f.awaitResult(t).Unanswered)
	require.Equal(t, []hostid.Node{3, 1, 2}, handled)
	require.Equal(t, [][]hostid.Node{{1, 2, 3}}, f.attempts)
}

func TestSpreadGrowsWithTheTargetsAndCostsNoAttempt(t *testing.T) {
	for targetCount, expected := range map[int]time.Duration{2000: time.Second, 7000: MaxSpread} {
		query := Query[bool]{SpreadsAnswers: true}
		for index := range targetCount {
			query.Targets = append(query.Targets, hostid.Node(index+1))
		}
		f := startCustomQuery(query)
		f.awaitResult(t)
		require.Equal(t, []time.Duration{expected, expected, expected}, f.spreads)
		require.Equal(t, 3*(expected+maxFirstInterval), f.endedAt)
	}
}

// Host 1 answers, host 2 never does, and host 9 is no target but answers the probes for a while.
func TestQueryWaitsForAHostOnlyWhileItAnswersProbes(t *testing.T) {
	const probeTimeout = 4 * maxFirstInterval
	for name, test := range map[string]struct {
		answeredProbeCount int
		expectedEnd        time.Duration
		expectedSilent     paxos.NodeSet
	}{
		"stops after one probe":  {1, probeTimeout, paxos.NodeSet{2: true, 9: true}},
		"stops after two probes": {2, probeTimeout + maxFirstInterval, paxos.NodeSet{2: true, 9: true}},
		"never stops":            {20, 2*time.Second + testTimeout, paxos.NodeSet{2: true}},
	} {
		f := startCustomQuery(Query[bool]{Targets: []hostid.Node{1, 2}, IsBroadcast: true, Probe: &Probe[bool]{
			Timeout: probeTimeout, BuildRequest: func(uint64, time.Duration) any { return nil }, HandleAnswer: func(hostid.Node, *bool) {},
		}})
		require.NoError(t, f.client.HandleAnswer(f.id|probeBit, 1, nil))
		f.scheduleAnswer(t, 2*time.Second, 1, true)
		for index := range test.answeredProbeCount {
			f.AfterFunc(time.Millisecond+time.Duration(index)*maxFirstInterval, func() { require.NoError(t, f.client.HandleAnswer(f.id|probeBit, 9, nil)) })
		}
		require.Equal(t, Result{paxos.NodeSet{1: true}, []hostid.Node{2, 9}, test.expectedSilent, nil}, f.awaitResult(t), name)
		require.InDelta(t, test.expectedEnd, f.endedAt, float64(maxFirstInterval/2), name)
	}
}

// startTimedQuery returns a fixture whose query of host 1 has the given timing.
func startTimedQuery(timeout, interval time.Duration) *fixture {
	f := &fixture{}
	f.client = NewClient[bool](&env.Environment{Loop: clock.NewLoop(&f.Scheduler, 1, func() {}), Random: rand.New(rand.NewPCG(1, 2))}, f, 0)
	f.id = f.client.Start(Query[bool]{
		Targets: []hostid.Node{1}, IsBroadcast: true, Timeout: timeout, Interval: interval,
		BuildRequest: func(uint64, time.Duration) any { return nil },
		HandleAnswer: func(_ hostid.Node, isAccepted *bool) (bool, error) { return *isAccepted, nil },
		Done:         func(result Result) { f.results, f.endedAt = append(f.results, result), f.Now() },
	})
	return f
}

func TestQueryWithoutATimeoutRepeatsUntilItsAnswer(t *testing.T) {
	f := startTimedQuery(0, time.Second)
	f.scheduleAnswer(t, time.Minute+time.Millisecond, 1, true)
	require.Empty(t, f.awaitResult(t).Unanswered)
	require.Len(t, f.attempts, 61)
}

func TestQueryWhoseIntervalIsItsTimeoutHasOneAttempt(t *testing.T) {
	f := startTimedQuery(testTimeout, testTimeout)
	require.Equal(t, []hostid.Node{1}, f.awaitResult(t).Unanswered)
	require.Len(t, f.attempts, 1)
	require.Equal(t, testTimeout, f.endedAt)
}

func TestCallerRepeatsAndCancelsAQueryWithoutTimers(t *testing.T) {
	f := startTimedQuery(0, 0)
	require.False(t, f.RunNext(time.Hour))
	f.client.Repeat(f.id)
	f.client.Cancel(f.id)
	f.client.Repeat(f.id)
	isAccepted := true
	require.NoError(t, f.client.HandleAnswer(f.id, 1, &isAccepted))
	require.Len(t, f.attempts, 2)
	require.Empty(t, f.results)
	require.Zero(t, f.client.CountRunning())
}
