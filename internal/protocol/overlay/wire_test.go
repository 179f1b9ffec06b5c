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
	require.NoError(t, p.overlay.state.StoreGenesis(&replica.Genesis{Cluster: 1, Block: p.overlay.state.Block()}, replica.Local))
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

func encodeHello(t testing.TB, modify func(*hello)) []byte {
	body := hello{
		MinVersion: replica.MinPeerVersion, MaxVersion: replica.MaxVersion, Purpose: purposeMember, Cluster: 1, Block: parseBlock(t, smallCIDR),
		Peer: messaging.Peer{Node: remoteNode, Name: "remote", Site: "a", Endpoint: "remote:7946", MaxVersion: replica.MaxVersion},
	}
	modify(&body)
	return encodeFrame(frameHello, body)
}

var (
	emptySummary  = encodeFrame(frameSummary, summary{Cluster: 1})
	ringSummary   = encodeFrame(frameSummary, summary{Cluster: 1, Digest: 1})
	epochSummary  = encodeFrame(frameSummary, summary{Cluster: 1, Epochs: epochNumbers{7: 1}})
	causalMessage = encodeFrame(frameMessage, message{Origin: remoteNode, Kind: causalKind, Scope: messaging.Site})
)

type invalidScript struct {
	expectedError string
	frames        [][]byte
}

func listInvalidScripts(t testing.TB) []invalidScript {
	valid := encodeHello(t, func(*hello) {})
	genesis := &replica.Genesis{Cluster: 1, Block: parseBlock(t, smallCIDR)}
	outside := block.NewSpan(0, 1<<20)
	outsideRecords := ring.Records{{Span: outside}}
	firstEpoch := epochUpdate{Domain: 7, Number: 1, Body: codec.Encode(epoch.Epoch{Domain: 7, Number: 1})}
	script := func(expectedError string, frames ...[]byte) invalidScript {
		return invalidScript{expectedError, frames}
	}
	return []invalidScript{
		script("empty frame", nil),
		script("exactly one hello", emptySummary),
		script("exactly one hello", valid, valid),
		script("decode", valid[:len(valid)-1]),
		script("unknown frame type 200", valid, []byte{200}),
		script("the cluster version is 9", encodeHello(t, func(h *hello) { h.MinVersion, h.MaxVersion = 9, 9 })),
		script("supports only cluster version 1", encodeHello(t, func(h *hello) { h.Peer.MaxVersion = 0 })),
		script("supports only cluster version 3", encodeHello(t, func(h *hello) { h.Peer.MaxVersion = replica.Version3 })),
		script("the preamble has cluster version 9", valid, encodeFrame(framePreamble, preamble{Cluster: 1, Version: 9})),
		script("cluster 0000000000000002", valid, encodeFrame(framePreamble, preamble{Cluster: 2, Version: replica.Version4})),
		script("no node ID", encodeHello(t, func(h *hello) { h.Peer.Node = 0 })),
		script("unknown link purpose", encodeHello(t, func(h *hello) { h.Purpose = 99 })),
		script("--cidr", encodeHello(t, func(h *hello) { h.Block = block.Block{} })),
		script("exceeds the limit", encodeHello(t, func(h *hello) { h.Peer.Name = string(make([]byte, maxPeerFieldBytes+1)) })),
		script("precedes the link's first summary", valid, causalMessage),
		script("a push precedes", valid, encodeFrame(framePush, push{})),
		script("no cluster ID", valid, encodeFrame(frameSummary, summary{Digest: 1})),
		script("cluster 0000000000000002", valid, encodeFrame(frameSummary, summary{Cluster: 2})),
		script("outside a block", valid, emptySummary, encodeFrame(framePush, push{Update: compact.Encode(outsideRecords, func(hostid.Domain) *epoch.Epoch { return nil })})),
		script("decode", valid, emptySummary, encodeFrame(framePush, push{Epochs: []epochUpdate{{Domain: 7, Number: 2, IsDelta: true}}})),
		script("checksum", valid, emptySummary, encodeFrame(framePush, push{Epochs: []epochUpdate{
			firstEpoch, {Domain: 7, Number: 2, IsDelta: true, Body: codec.Encode(epoch.Delta{Domain: 7, Number: 2})},
		}})),
		script("holds another epoch", valid, emptySummary, encodeFrame(framePush, push{Epochs: []epochUpdate{{Domain: 7, Number: 2, Body: firstEpoch.Body}}})),
		script("outside a block", valid, encodeFrame(frameQuery, query{Ring: []ringdiff.Fingerprint{{Span: outside, Hashes: []uint64{1}}}})),
		script("without a query", valid, emptySummary, encodeFrame(frameAnswer, answer{})),
		script("no cluster ID", valid, epochSummary, encodeFrame(frameAnswer, answer{})),
		script("lacks the epochs", valid, epochSummary, encodeFrame(frameAnswer, answer{Genesis: genesis})),
		script("outside a block", valid, ringSummary, encodeFrame(frameAnswer, answer{Ring: ringdiff.Answer{Records: outsideRecords}})),
		script("cannot have 0 targets", valid, emptySummary, encodeFrame(frameMessage, message{Origin: remoteNode})),
		script("no origin", valid, emptySummary, encodeFrame(frameMessage, message{Scope: messaging.Site})),
	}
}

func TestInvalidFrameClosesLinkWithReason(t *testing.T) {
	for _, script := range listInvalidScripts(t) {
		t.Run(script.expectedError, func(t *testing.T) {
			peer := newScriptedPeer(t)
			peer.writeFrames(script.frames...)
			peer.writeFrames(causalMessage)
			require.True(t, peer.isClosed)
			var notice closeNotice
			require.NoError(t, codec.Decode(peer.lastFrame[1:], &notice))
			assert.Contains(t, notice.Error, script.expectedError)
			assert.Contains(t, peer.overlay.ExplainProblems(), script.expectedError)
			assert.Zero(t, peer.overlay.state.Ring().Digest())
			assert.Zero(t, peer.deliveryCount)
		})
	}
}

func TestLaterReleaseWithOverlappingVersionsIsAccepted(t *testing.T) {
	peer := newScriptedPeer(t)
	extendedSummary := encodeFrame(frameSummary, map[int]any{1: 1, 99: "a later field"})
	peer.writeFrames(encodeHello(t, func(h *hello) { h.MaxVersion = replica.MaxVersion + 1 }), extendedSummary, causalMessage)
	assert.False(t, peer.isClosed)
	assert.Equal(t, 1, peer.deliveryCount)
}

func TestSilentPeerTimesOut(t *testing.T) {
	for name, frames := range map[string][][]byte{
		"no hello":  nil,
		"no answer": {encodeHello(t, func(*hello) {}), ringSummary, causalMessage},
	} {
		t.Run(name, func(t *testing.T) {
			peer := newScriptedPeer(t)
			peer.writeFrames(frames...)
			peer.runFor(handshakeTimeout - time.Second)
			require.False(t, peer.isClosed)
			peer.runFor(answerTimeout)
			assert.True(t, peer.isClosed)
			assert.Zero(t, peer.deliveryCount)
			assert.Zero(t, peer.overlay.queues.byteCount)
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
		local := peer.overlay.state.Ring()
		for record := range local.Ranges(local.Span()) {
			require.NoError(t, ring.Records{record}.Validate(local.Span().End))
		}
		peer.overlay.HandleLinkDown(scriptedLink, errTimeout)
		peer.runFor(time.Second)
		assert.Empty(t, peer.overlay.Neighbors())
		assert.Empty(t, peer.overlay.pulls.waiting)
	})
}
