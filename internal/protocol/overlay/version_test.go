package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
)

// newerValue marks the messages that need replica.Version5.
const newerValue = 2

func TestRaisePrecedesNewerDataAndNeverReachesOlderDaemons(t *testing.T) {
	t.Parallel()
	for randomSeed := range uint64(30) {
		t.Run(fmt.Sprint(randomSeed), func(t *testing.T) {
			f := newFleet(t, randomSeed, smallCIDR, 12, 8)
			f.version = replica.Version4
			older := []*host{f.hosts[5], f.hosts[6], f.hosts[15]}
			for _, current := range older {
				current.peer.MaxVersion = replica.Version4
			}
			f.startHosts(f.hosts...)
			f.foundCluster(1, f.hosts, f.hosts...)
			f.runFor(settleTime)
			f.startHosts(f.addHost("b"))
			for _, current := range f.hosts {
				current.State.Subscribe(func(change replica.Change) {
					require.False(t, len(change.Changed) > 0 && current.State.Version() < replica.Version5, "%s merged a record before the raise", current.peer.Name)
				})
			}
			f.handleMessage = func(receiver *host, delivered delivery) {
				require.False(t, delivered.value == newerValue && receiver.State.Version() < replica.Version5, "%s handled a message before the raise", receiver.peer.Name)
			}
			author := f.hosts[0]
			for _, target := range f.hosts {
				author.Send(target.peer.Node, nonCausalKind, 0)
			}
			f.runFor(time.Duration(f.random.Int64N(1 << f.random.IntN(30))))
			require.NoError(t, author.State.RaiseVersion(replica.Version5))
			for range 50 {
				f.writeRecords(author, 1)
				author.Send(f.pickHost().peer.Node, nonCausalKind, newerValue)
				author.Broadcast(messaging.Fleet, nonCausalKind, newerValue)
				f.runFor(time.Duration(f.random.Int64N(1 << f.random.IntN(28))))
			}
			f.runFor(2 * settleTime)
			for _, current := range older {
				assert.Equal(t, replica.Version4, current.State.Version())
				assert.Contains(t, current.ExplainProblems(), "upgrade it")
			}
			f.killHosts(older...)
			assert.True(t, f.isConverged())
		})
	}
}

func TestFieldOfLaterReleaseGivesEveryHostTheSameEpoch(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 10)
	author, base := f.hosts[0], f.hosts[0].State.Epochs()[0]
	extended := buildEpoch(base, author)
	extended.Extensions = codec.Extensions{40: codec.Encode("a later field")}
	f.storeEpoch(author, extended)
	f.runFor(time.Second)

	// A host that does not know the field decides the next epoch, restarts, and serves a joiner.
	decider := f.hosts[5]
	next := decider.State.Epochs()[0].ComputeNext(&epoch.PollResult{Checkpoint: decider.State.Ring()})
	f.storeEpoch(decider, next)
	f.runFor(time.Second)
	f.killHosts(decider)
	joiner := f.addHost("a")
	joiner.seedList = []string{decider.peer.Endpoint}
	f.startHosts(decider, joiner)
	f.runFor(settleTime)
	for _, current := range f.hosts {
		var later struct {
			Field string `cbor:"40,keyasint"`
		}
		encoded := codec.Encode(current.State.Epochs()[0])
		require.NoError(t, codec.Decode(encoded, &later))
		assert.Equal(t, "a later field", later.Field)
		assert.Equal(t, codec.Encode(next), encoded)
	}

	stripped := base.ComputeDelta(extended)
	stripped.Extensions = nil
	_, err := base.ApplyDelta(stripped, f.block.Size())
	require.ErrorIs(t, err, epoch.ErrChecksumMismatch)
	unknownRowField := map[int]any{1: 1, 2: 2, 7: []map[int]any{{99: 1}}}
	assert.ErrorContains(t, codec.Decode(codec.Encode(unknownRowField), new(epoch.Delta)), "a later release")
}

func TestPlanPrecedesTheRecordsOfItsNewBlock(t *testing.T) {
	t.Parallel()
	for randomSeed := range uint64(20) {
		f := startCluster(t, randomSeed, smallCIDR, 12, 8)
		author := f.hosts[0]
		f.writeRecords(author, 500)
		f.startHosts(f.addHost("b"))
		for revision := range uint32(3) {
			f.runFor(time.Duration(f.random.Int64N(1 << f.random.IntN(30))))
			plan := *author.State.Plan()
			added := block.Entry{Base: plan.Size(), Block: parseBlock(t, fmt.Sprintf("10.%d.0.0/24", 100+revision))}
			plan.Revision, plan.Domain, plan.Entries = revision+1, author.getID().Domain, append(slices.Clone(plan.Entries), added)
			require.NoError(t, author.State.StorePlan(&plan, replica.Local))
			records := f.generateRecords(author, 1)
			records[0].Span = added.Span()
			require.NoError(t, author.State.WriteRecords(records))
			author.Send(f.pickHost().peer.Node, causalKind, 0)
		}
		f.runFor(settleTime)
		require.True(t, f.isConverged())
		require.Zero(t, f.counters["overlay.frames_rejected"])
	}
}

func TestJoinerStoresAPreambleBeforeTheMessagesThatFollowedIt(t *testing.T) {
	peer := newScriptedPeerWithoutCluster(t)
	raised := link.EncodeFrame(link.FramePreamble, link.Preamble{Cluster: 1, Version: replica.Version5})
	peer.writeFrames(encodeHello(t, func(*link.Hello) {}), raised, emptySummary, causalMessage)
	require.Zero(t, peer.deliveryCount)
	// The genesis comes from elsewhere, and the link carries no further frame.
	peer.storeGenesis(t)
	peer.runFor(time.Second)
	require.Equal(t, replica.Version5, peer.overlay.State.Version())
	require.Equal(t, 1, peer.deliveryCount)
}

// A peer that runs commit 4c224661 may be at a lower version, and raises its own from this host's preamble.
func TestJoinerOfAClusterBelowVersion4HasVersion4(t *testing.T) {
	peer := newScriptedPeerWithoutCluster(t)
	lower := link.EncodeFrame(link.FramePreamble, link.Preamble{Cluster: 1, Version: replica.Version2})
	peer.writeFrames(encodeHello(t, func(h *link.Hello) { h.MinVersion = replica.Version2 }), lower, emptySummary)
	peer.storeGenesis(t)
	peer.runFor(time.Second)
	require.False(t, peer.isClosed)
	require.Equal(t, replica.Version4, peer.overlay.State.Version())
}
