package overlay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/overlay/compact"
)

// startIdleLink returns a host's puller, and its only link, on which nothing is in progress.
func startIdleLink(t *testing.T) (*fleet, *puller, *link) {
	f := startCluster(t, 1, fleetCIDR, 2)
	f.runFor(settleTime)
	return f, f.hosts[0].pulls, f.hosts[0].links.gossip[0]
}

func TestUnrequestedAnswersAndMalformedQueriesAreErrors(t *testing.T) {
	t.Parallel()
	_, p, l := startIdleLink(t)
	require.ErrorContains(t, p.handleAnswer(l, &answer{IsAudit: true}), "without a query")
	require.ErrorContains(t, p.handleAnswer(l, &answer{}), "without a query")
	require.ErrorContains(t, p.handleQuery(l, &query{Vector: &compact.Update{Batch: &compact.Batch{}, Sequences: []byte{0x80}}}), "malformed")

	l.activePull = &pull{vectorSession: &vectorSession{}}
	require.ErrorContains(t, p.handleAnswer(l, &answer{Genesis: p.state.Genesis()}), "without a query")
	require.ErrorContains(t, p.handleAnswer(l, &answer{LacksTable: true}), "makes no progress")
	var invalid answer
	invalid.Ring.Records = ring.Records{{}}
	require.Error(t, p.handleAnswer(l, &invalid))
	require.False(t, l.activePull.vectorSession.isComplete)

	numbers := epochNumbers{}
	for index := range replica.MaxDomainCount + 1 {
		numbers[hostid.Domain(index+1)] = 1
	}
	require.ErrorContains(t, p.fetcher.requireEpochs(l, numbers, 0), "exceed the limit")
	require.ErrorContains(t, p.fetcher.handleAnswer(l, &answer{Genesis: p.state.Genesis()}), "lacks the epochs")
}

func TestPushedVectorWaitsForTheLastPullOfAnOpenLink(t *testing.T) {
	t.Parallel()
	f, p, _ := startIdleLink(t)
	writer := f.hosts[0].getWriter()
	require.NoError(t, p.state.MergeRecords(f.generateRecords(f.hosts[0], 1), replica.Message))
	for _, l := range []*link{{isClosed: true}, {pullState: pullState{activePull: &pull{}}}, {pullState: pullState{activePull: &pull{}, nextPull: &pull{}}}} {
		p.acceptVector(l, ring.Vector{{Writer: writer, Position: 5}})
		require.Zero(t, p.state.Ring().GetCoveredPosition(writer))
		if !l.isClosed {
			require.Equal(t, l.nextPull == nil, len(l.activePull.pushedVector) == 1)
		}
	}
	p.acceptVector(&link{}, ring.Vector{{Writer: writer, Position: 5}})
	require.Positive(t, p.state.Ring().GetCoveredPosition(writer))
}

func TestLaterMessageDoesNotCancelTheNeedForHashes(t *testing.T) {
	t.Parallel()
	_, p, l := startIdleLink(t)
	l.isUnaudited, l.activePull = true, &pull{}
	for _, kind := range []messaging.Kind{messaging.KindRecoveryAnswer, messaging.KindAnswer} {
		require.True(t, p.holdMessage(l, &message{Kind: kind}))
		require.True(t, l.nextPull.needsHashes)
		require.False(t, p.hasRing(l.nextPull))
	}
}

func TestPullDuringAnAuditNeedsAnotherAudit(t *testing.T) {
	t.Parallel()
	f, p, l := startIdleLink(t)
	clear(f.counters)
	p.audits.recordPull(l, false)
	f.runUntil(settleTime, "the audit", func() bool { return f.counters["overlay.audits"] == 1 })
	require.True(t, l.isAuditing)
	p.audits.recordPull(l, false)
	f.runUntil(2*settleTime, "the last audit", func() bool { return !l.isUnaudited })
	require.EqualValues(t, 2, f.counters["overlay.audits"])
}

func TestMessageWaitsForItsEpochAlthoughAnOlderOneIsNamedLater(t *testing.T) {
	t.Parallel()
	f, p, l := startIdleLink(t)
	domain := f.hosts[0].getID().Domain
	require.NoError(t, p.fetcher.holdMessage(l, &message{Epochs: epochNumbers{domain: 99}}))
	require.NoError(t, p.fetcher.requireEpochs(l, epochNumbers{domain: 1}, 0))
	p.fetcher.fetchEpochs()
	require.Len(t, l.heldForEpochs, 1)
	require.True(t, l.hasEpochQuery)
	p.fetcher.cancelFetch(l)
	require.Empty(t, l.heldForEpochs)
	require.False(t, l.hasEpochQuery)
}
