package overlay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/compact"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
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
	require.ErrorContains(t, p.handleQuery(l, &query{IsCatchUp: true, Bases: make([]uint64, maxQueryWaveCount+1)}), "exceeds the limit")
	require.ErrorContains(t, p.waves.handleWave(l, &push{Wave: &waveHeader{ID: 1, CoveredEnd: 99}}), "has not described")
	require.ErrorContains(t, p.handleAnswer(l, &answer{}), "without a query")
	require.ErrorContains(t, p.handleQuery(l, &query{Vector: &compact.Update{Batch: &compact.Batch{}, Sequences: []byte{0x80}}}), "malformed")

	l.activePull = &pull{catchUp: &catchUp{next: 10}}
	require.ErrorContains(t, p.handleAnswer(l, &answer{Genesis: p.state.Genesis()}), "without a query")
	require.ErrorContains(t, p.handleAnswer(l, &answer{Next: 10}), "makes no progress")
	require.ErrorContains(t, p.handleAnswer(l, &answer{Lineage: make([]replica.WaveLink, 200)}), "exceeds the limit")
	var invalid answer
	invalid.Ring.Records = ring.Records{{}}
	require.Error(t, p.handleAnswer(l, &invalid))
	require.False(t, l.activePull.catchUp.isComplete)

	numbers := epochNumbers{}
	for index := range replica.MaxDomainCount + 1 {
		numbers[hostid.Domain(index+1)] = 1
	}
	require.ErrorContains(t, p.fetcher.requireEpochs(l, numbers, 0), "exceed the limit")
	require.ErrorContains(t, p.fetcher.handleAnswer(l, &answer{Genesis: p.state.Genesis()}), "lacks the epochs")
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

func TestPushedIndexWaitsForTheLastPullOfItsLink(t *testing.T) {
	t.Parallel()
	_, p, _ := startIdleLink(t)
	l := &link{pullState: pullState{activePull: &pull{}, nextPull: &pull{}}}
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
	_, p, l := startIdleLink(t)
	session := newCatchUp(p.state.History(), 0)
	for _, next := range []uint32{10, 0} {
		require.False(t, p.state.History().Includes(head))
		require.NoError(t, session.mergeAnswer(p.state, l, &answer{Head: head, Next: next}))
	}
	require.True(t, p.state.History().Includes(head))
}

func TestOnlyTheFirstPageSelectsTheWave(t *testing.T) {
	t.Parallel()
	const first, later = 77, 78
	f, p, l := startIdleLink(t)
	session, last := newCatchUp(p.state.History(), 0), &answer{Head: later}
	last.Ring.Records = f.generateRecords(f.hosts[1], 1)
	require.NoError(t, session.mergeAnswer(p.state, l, &answer{Head: first, Next: 1}))
	require.NoError(t, session.mergeAnswer(p.state, l, last))
	require.False(t, p.state.History().Includes(later))
	checkpoint, found := p.state.History().FindCheckpoint(first)
	require.True(t, found)
	uncovered, _ := p.state.History().ListUncovered(checkpoint.Coverage, 10)
	require.Contains(t, uncovered, last.Ring.Records[0].Span)
}

func TestAnswerPlacesOnlyEarlierWavesInTheHead(t *testing.T) {
	t.Parallel()
	f, p, l := startIdleLink(t)
	const first, branch, second = 1, 2, 3
	for _, wave := range []replica.Wave{{ID: first, CoveredEnd: 1}, {Base: first, ID: second}, {Base: first, ID: branch}} {
		wave.Records = f.generateRecords(f.hosts[0], 1)
		require.NoError(t, p.state.MergeWave(wave, replica.Message))
	}
	for _, base := range []replica.WaveID{first, branch} {
		body := &query{Bases: []replica.WaveID{base}, Head: second, First: 1}
		reply, err := answerCatchUp(&epochExchange{localHost: &localHost{state: p.state}}, l, body, localPageSize)
		require.NoError(t, err)
		require.Contains(t, reply.Lineage, replica.WaveLink{Base: first, ID: second})
		for _, link := range reply.Lineage {
			require.NotContains(t, []replica.WaveID{link.Base, link.ID}, replica.WaveID(branch))
		}
	}
}

func TestDaemonAtClusterVersion4CanPullByVector(t *testing.T) {
	t.Parallel()
	f := startClusterAt(t, replica.Version4, 1, fleetCIDR, 2)
	author := f.hosts[0]
	covered := f.generateRecords(author, 1)
	require.NoError(t, author.state.WriteRecords(covered))
	expected := f.generateRecords(author, 1)
	require.NoError(t, author.state.WriteRecords(expected))
	// The second bit marks the record's sequence as an entry of the vector.
	vector := compact.Encode(covered, author.state.Epoch)
	vector.Sequences[0] |= 2
	reply, err := answerVectorQuery(author.fetcher.epochs, &query{Vector: &vector}, localPageSize)
	require.NoError(t, err)
	require.Equal(t, expected, reply.Ring.Records)

	vector.Batch.Tables[0].Number++
	reply, err = answerVectorQuery(author.fetcher.epochs, &query{Vector: &vector}, localPageSize)
	require.NoError(t, err)
	require.True(t, reply.LacksTable)
}
