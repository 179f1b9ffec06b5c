package gossip

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/compact"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/overlay/link"
)

func TestUnrequestedAnswersAndMalformedQueriesAreErrors(t *testing.T) {
	t.Parallel()
	p, l := startIdleLink(t, replica.MaxVersion)
	require.ErrorContains(t, p.handleQuery(l, &Query{IsCatchUp: true, Bases: make([]uint64, maxQueryWaveCount+1)}), "exceeds the limit")
	require.ErrorContains(t, p.waves.handleWave(l, &Push{Wave: &waveHeader{ID: 1, CoveredEnd: 99}}), "has not described")
	require.ErrorContains(t, p.handleAnswer(l, &Answer{}), "without a query")
	require.ErrorContains(t, p.handleQuery(l, &Query{Vector: &compact.Update{Batch: &compact.Batch{}, Sequences: []byte{0x80}}}), "malformed")

	l.activePull = &pull{catchUp: &catchUp{next: 10}}
	require.ErrorContains(t, p.handleAnswer(l, &Answer{Genesis: p.State.Genesis()}), "without a query")
	require.ErrorContains(t, p.handleAnswer(l, &Answer{Next: 10}), "makes no progress")
	require.ErrorContains(t, p.handleAnswer(l, &Answer{Lineage: make([]replica.WaveLink, 200)}), "exceeds the limit")
	var invalid Answer
	invalid.Ring.Records = ring.Records{{}}
	require.Error(t, p.handleAnswer(l, &invalid))
	require.False(t, l.activePull.catchUp.isComplete)

	numbers := link.EpochNumbers{}
	for index := range replica.MaxSiteCount + 1 {
		numbers[hostid.Domain(index+1)] = 1
	}
	require.NoError(t, p.handleSummary(l, &Summary{Cluster: p.State.Genesis().Cluster, Epochs: numbers}), "no limit refuses a merge")
	require.ErrorContains(t, p.fetcher.handleAnswer(l, &Answer{Genesis: p.State.Genesis()}), "lacks the epochs")
}

func TestMessageWaitsForItsEpochAlthoughAnOlderOneIsNamedLater(t *testing.T) {
	t.Parallel()
	p, l := startIdleLink(t, replica.MaxVersion)
	domain := localID.Domain
	p.fetcher.holdMessage(l, &link.Message{Epochs: link.EpochNumbers{domain: 99}})
	p.fetcher.requireEpochs(l, link.EpochNumbers{domain: 1}, 0)
	p.fetcher.fetchEpochs()
	require.Len(t, l.heldForEpochs, 1)
	require.True(t, l.hasEpochQuery)
	p.fetcher.cancelFetch(l)
	require.Empty(t, l.heldForEpochs)
	require.False(t, l.hasEpochQuery)
}

func TestPushedIndexWaitsForTheLastPullOfItsLink(t *testing.T) {
	t.Parallel()
	p, _ := startIdleLink(t, replica.MaxVersion)
	l := &peerLink{pullState: pullState{activePull: &pull{}, nextPull: &pull{}}}
	p.recordPeerEnd(l, 5)
	require.Zero(t, l.getIncludedEnd())
	require.Equal(t, []uint64{0, 5}, []uint64{l.activePull.peerEnd, l.nextPull.peerEnd})
	l.pullState = pullState{}
	p.recordPeerEnd(l, 6)
	require.EqualValues(t, 6, l.getIncludedEnd())
}

func TestCheckpointWaitsForTheLastPage(t *testing.T) {
	t.Parallel()
	const head = 77
	p, l := startIdleLink(t, replica.MaxVersion)
	session := newCatchUp(p.State.History(), 0)
	for _, next := range []uint32{10, 0} {
		require.False(t, p.State.History().Includes(head))
		require.NoError(t, session.mergeAnswer(p.State, l, &Answer{Head: head, Next: next}))
	}
	require.True(t, p.State.History().Includes(head))
}

func TestOnlyTheFirstPageSelectsTheWave(t *testing.T) {
	t.Parallel()
	const first, later = 77, 78
	p, l := startIdleLink(t, replica.MaxVersion)
	var records recordGenerator
	session, last := newCatchUp(p.State.History(), 0), &Answer{Head: later}
	last.Ring.Records = records.generateRecord(p.State, remoteID)
	require.NoError(t, session.mergeAnswer(p.State, l, &Answer{Head: first, Next: 1}))
	require.NoError(t, session.mergeAnswer(p.State, l, last))
	require.False(t, p.State.History().Includes(later))
	checkpoint, found := p.State.History().FindCheckpoint(first)
	require.True(t, found)
	uncovered, _ := p.State.History().ListUncovered(checkpoint.Coverage, 10)
	require.Contains(t, uncovered, last.Ring.Records[0].Span)
}

func TestAnswerPlacesOnlyEarlierWavesInTheHead(t *testing.T) {
	t.Parallel()
	p, l := startIdleLink(t, replica.MaxVersion)
	var records recordGenerator
	const first, branch, second = 1, 2, 3
	for _, wave := range []replica.Wave{{ID: first, CoveredEnd: 1}, {Base: first, ID: second}, {Base: first, ID: branch}} {
		wave.Records = records.generateRecord(p.State, localID)
		require.NoError(t, p.State.MergeWave(wave, replica.Message))
	}
	for _, base := range []replica.WaveID{first, branch} {
		body := &Query{Bases: []replica.WaveID{base}, Head: second, First: 1}
		reply, err := answerCatchUp(&epochExchange{Host: &link.Host{State: p.State}}, l, body, localPageSize)
		require.NoError(t, err)
		require.Contains(t, reply.Lineage, replica.WaveLink{Base: first, ID: second})
		for _, step := range reply.Lineage {
			require.NotContains(t, []replica.WaveID{step.Base, step.ID}, replica.WaveID(branch))
		}
	}
}

func TestDaemonAtClusterVersion4CanPullByVector(t *testing.T) {
	t.Parallel()
	p, _ := startIdleLink(t, replica.Version4)
	var records recordGenerator
	covered := records.generateRecord(p.State, localID)
	require.NoError(t, p.State.WriteRecords(covered))
	expected := records.generateRecord(p.State, localID)
	require.NoError(t, p.State.WriteRecords(expected))
	// The second bit marks the record's sequence as an entry of the vector.
	vector := compact.Encode(covered, p.State.Epoch)
	vector.Sequences[0] |= 2
	reply, err := answerVectorQuery(p.fetcher.epochs, &Query{Vector: &vector}, localPageSize)
	require.NoError(t, err)
	require.Equal(t, expected, reply.Ring.Records)

	vector.Batch.Tables[0].Number++
	reply, err = answerVectorQuery(p.fetcher.epochs, &Query{Vector: &vector}, localPageSize)
	require.NoError(t, err)
	require.True(t, reply.LacksTable)
}
