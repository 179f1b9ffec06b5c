package overlay

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/compact"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/overlay/gossip"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/protocol/overlay/ringdiff"
	"ringlet/internal/testing/simulator/clock"
	"ringlet/internal/testing/simulator/disk"
)

const (
	localNode, remoteNode hostid.Node = 1, 2
	scriptedLink          env.LinkID  = 1
)

// scriptedPeer is the transport of one overlay, with one inbound link on which
// the test writes arbitrary frames.
type scriptedPeer struct {
	scheduler     clock.Scheduler
	overlay       *Overlay
	lastFrame     []byte
	isClosed      bool
	deliveryCount int
	lastID        env.LinkID
}

func newScriptedPeer(t testing.TB) *scriptedPeer {
	p := newScriptedPeerWithoutCluster(t)
	p.storeGenesis(t)
	return p
}

func (p *scriptedPeer) storeGenesis(t testing.TB) {
	require.NoError(t, p.overlay.State.StoreGenesis(&replica.Genesis{Cluster: 1, Block: p.overlay.State.Block()}, replica.Local))
}

func newScriptedPeerWithoutCluster(t testing.TB) *scriptedPeer {
	p := &scriptedPeer{lastID: scriptedLink}
	environment := &env.Environment{
		Loop: clock.NewLoop(&p.scheduler, 1, func() {}), Random: rand.New(rand.NewPCG(1, 1)),
		Log: env.NewLog(&disk.Disk{}), Logger: slog.New(slog.DiscardHandler), Counters: env.Counters{},
	}
	state := replica.New(parseBlock(t, smallCIDR), environment.Log)
	p.overlay = New(environment, p, state, nil)
	p.overlay.SetHandler(causalKind, func(hostid.Node, []byte) error {
		p.deliveryCount++
		return nil
	})
	p.overlay.Start(messaging.Peer{Node: localNode, Name: "local", Site: "a", MaxVersion: replica.MaxVersion})
	p.overlay.HandleLinkUp(scriptedLink, true)
	return p
}

func (p *scriptedPeer) Dial(string, time.Duration) env.LinkID {
	p.lastID++
	return p.lastID
}

func (p *scriptedPeer) Send(_ env.LinkID, frame []byte, _ uint64) { p.lastFrame = frame }

func (p *scriptedPeer) Close(id env.LinkID) { p.isClosed = p.isClosed || id == scriptedLink }

func (p *scriptedPeer) writeFrames(frames ...[]byte) {
	for _, frame := range frames {
		p.overlay.HandleFrame(scriptedLink, frame)
		p.runFor(time.Millisecond)
	}
}

func (p *scriptedPeer) runFor(duration time.Duration) { runScheduler(&p.scheduler, duration) }

func encodeHello(t testing.TB, modify func(*link.Hello)) []byte {
	body := link.Hello{
		MinVersion: replica.MinPeerVersion, MaxVersion: replica.MaxVersion, Purpose: link.PurposeMember, Cluster: 1, Block: parseBlock(t, smallCIDR),
		Peer: messaging.Peer{Node: remoteNode, Name: "remote", Site: "a", Endpoint: "remote:7946", MaxVersion: replica.MaxVersion},
	}
	modify(&body)
	return link.EncodeFrame(link.FrameHello, body)
}

var (
	emptySummary  = link.EncodeFrame(link.FrameSummary, gossip.Summary{Cluster: 1})
	ringSummary   = link.EncodeFrame(link.FrameSummary, gossip.Summary{Cluster: 1, Digest: 1})
	epochSummary  = link.EncodeFrame(link.FrameSummary, gossip.Summary{Cluster: 1, Epochs: link.EpochNumbers{7: 1}})
	causalMessage = link.EncodeFrame(link.FrameMessage, link.Message{Origin: remoteNode, Kind: causalKind, Scope: messaging.Site})
)

type invalidScript struct {
	expectedError string
	frames        [][]byte
}

func listInvalidScripts(t testing.TB) []invalidScript {
	valid := encodeHello(t, func(*link.Hello) {})
	genesis := &replica.Genesis{Cluster: 1, Block: parseBlock(t, smallCIDR)}
	outside := block.NewSpan(0, 1<<20)
	outsideRecords := ring.Records{{Span: outside}}
	firstEpoch := gossip.EpochUpdate{Domain: 7, Number: 1, Body: codec.Encode(epoch.Epoch{Domain: 7, Number: 1})}
	script := func(expectedError string, frames ...[]byte) invalidScript {
		return invalidScript{expectedError, frames}
	}
	return []invalidScript{
		script("empty frame", nil),
		script("exactly one hello", emptySummary),
		script("exactly one hello", valid, valid),
		script("decode", valid[:len(valid)-1]),
		script("unknown frame type 200", valid, []byte{200}),
		script("the cluster version is 9", encodeHello(t, func(h *link.Hello) { h.MinVersion, h.MaxVersion = 9, 9 })),
		script("supports only cluster version 1", encodeHello(t, func(h *link.Hello) { h.Peer.MaxVersion = 0 })),
		script("supports only cluster version 3", encodeHello(t, func(h *link.Hello) { h.Peer.MaxVersion = replica.Version3 })),
		script("the preamble has cluster version 9", valid, link.EncodeFrame(link.FramePreamble, link.Preamble{Cluster: 1, Version: 9})),
		script("cluster 0000000000000002", valid, link.EncodeFrame(link.FramePreamble, link.Preamble{Cluster: 2, Version: replica.Version4})),
		script("no node ID", encodeHello(t, func(h *link.Hello) { h.Peer.Node = 0 })),
		script("unknown link purpose", encodeHello(t, func(h *link.Hello) { h.Purpose = 99 })),
		script("--cidr", encodeHello(t, func(h *link.Hello) { h.Block = block.Block{} })),
		script("exceeds the limit", encodeHello(t, func(h *link.Hello) { h.Peer.Name = string(make([]byte, link.MaxPeerFieldBytes+1)) })),
		script("precedes the link's first summary", valid, causalMessage),
		script("a push precedes", valid, link.EncodeFrame(link.FramePush, gossip.Push{})),
		script("no cluster ID", valid, link.EncodeFrame(link.FrameSummary, gossip.Summary{Digest: 1})),
		script("cluster 0000000000000002", valid, link.EncodeFrame(link.FrameSummary, gossip.Summary{Cluster: 2})),
		script("outside a block", valid, emptySummary, link.EncodeFrame(link.FramePush, gossip.Push{Update: compact.Encode(outsideRecords, func(hostid.Domain) *epoch.Epoch { return nil })})),
		script("decode", valid, emptySummary, link.EncodeFrame(link.FramePush, gossip.Push{Epochs: []gossip.EpochUpdate{{Domain: 7, Number: 2, IsDelta: true}}})),
		script("checksum", valid, emptySummary, link.EncodeFrame(link.FramePush, gossip.Push{Epochs: []gossip.EpochUpdate{
			firstEpoch, {Domain: 7, Number: 2, IsDelta: true, Body: codec.Encode(epoch.Delta{Domain: 7, Number: 2})},
		}})),
		script("holds another epoch", valid, emptySummary, link.EncodeFrame(link.FramePush, gossip.Push{Epochs: []gossip.EpochUpdate{{Domain: 7, Number: 2, Body: firstEpoch.Body}}})),
		script("outside a block", valid, link.EncodeFrame(link.FrameQuery, gossip.Query{Ring: []ringdiff.Fingerprint{{Span: outside, Hashes: []uint64{1}}}})),
		script("without a query", valid, emptySummary, link.EncodeFrame(link.FrameAnswer, gossip.Answer{})),
		script("no cluster ID", valid, epochSummary, link.EncodeFrame(link.FrameAnswer, gossip.Answer{})),
		script("lacks the epochs", valid, epochSummary, link.EncodeFrame(link.FrameAnswer, gossip.Answer{Genesis: genesis})),
		script("outside a block", valid, ringSummary, link.EncodeFrame(link.FrameAnswer, gossip.Answer{Ring: ringdiff.Answer{Records: outsideRecords}})),
		script("cannot have 0 targets", valid, emptySummary, link.EncodeFrame(link.FrameMessage, link.Message{Origin: remoteNode})),
		script("no origin", valid, emptySummary, link.EncodeFrame(link.FrameMessage, link.Message{Scope: messaging.Site})),
	}
}

func TestInvalidFrameClosesLinkWithReason(t *testing.T) {
	for _, script := range listInvalidScripts(t) {
		t.Run(script.expectedError, func(t *testing.T) {
			peer := newScriptedPeer(t)
			peer.writeFrames(script.frames...)
			peer.writeFrames(causalMessage)
			require.True(t, peer.isClosed)
			var notice link.CloseNotice
			require.NoError(t, codec.Decode(peer.lastFrame[1:], &notice))
			assert.Contains(t, notice.Error, script.expectedError)
			assert.Contains(t, peer.overlay.ExplainProblems(), script.expectedError)
			assert.Zero(t, peer.overlay.State.Ring().Digest())
			assert.Zero(t, peer.deliveryCount)
		})
	}
}

func TestLaterReleaseWithOverlappingVersionsIsAccepted(t *testing.T) {
	peer := newScriptedPeer(t)
	extendedSummary := link.EncodeFrame(link.FrameSummary, map[int]any{1: 1, 99: "a later field"})
	peer.writeFrames(encodeHello(t, func(h *link.Hello) { h.MaxVersion = replica.MaxVersion + 1 }), extendedSummary, causalMessage)
	assert.False(t, peer.isClosed)
	assert.Equal(t, 1, peer.deliveryCount)
}

func TestSilentPeerTimesOut(t *testing.T) {
	for name, frames := range map[string][][]byte{
		"no hello":  nil,
		"no answer": {encodeHello(t, func(*link.Hello) {}), ringSummary, causalMessage},
	} {
		t.Run(name, func(t *testing.T) {
			peer := newScriptedPeer(t)
			peer.writeFrames(frames...)
			peer.runFor(link.HandshakeTimeout - time.Second)
			require.False(t, peer.isClosed)
			peer.runFor(link.AnswerTimeout)
			assert.True(t, peer.isClosed)
			assert.Zero(t, peer.deliveryCount)
			assert.Zero(t, peer.overlay.queues.ByteCount)
		})
	}
}

// FuzzHandleFrame checks that no frames cause a panic, an invalid ring or a leak.
func FuzzHandleFrame(f *testing.F) {
	for _, script := range listInvalidScripts(f) {
		var frames [4][]byte
		copy(frames[:], append(script.frames, causalMessage))
		f.Add(frames[0], frames[1], frames[2], frames[3])
	}
	f.Fuzz(func(t *testing.T, first, second, third, fourth []byte) {
		peer := newScriptedPeer(t)
		peer.writeFrames(first, second, third, fourth)
		local := peer.overlay.State.Ring()
		for record := range local.Ranges(local.Span()) {
			require.NoError(t, ring.Records{record}.Validate(local.Span().End))
		}
		peer.overlay.HandleLinkDown(scriptedLink, link.ErrTimeout)
		peer.runFor(time.Second)
		assert.Empty(t, peer.overlay.Neighbors())
		assert.Zero(t, peer.overlay.gossip.CountWaitingPulls())
	})
}
