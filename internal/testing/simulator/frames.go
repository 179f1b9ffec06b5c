package simulator

import (
	"time"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/protocol/overlay/gossip"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/testing/simulator/clock"
)

// IgnoreQueries makes the running daemon answer no pull, as if it were overloaded.
// Records that it has not pushed then leave it only inside messages.
func (h *Host) IgnoreQueries() { h.transport.Handler = frameFilter{h.Node.Overlay, link.FrameQuery} }

// IgnoreAnswers makes the running daemon complete no pull.
func (h *Host) IgnoreAnswers() { h.transport.Handler = frameFilter{h.Node.Overlay, link.FrameAnswer} }

// AnswerQueries undoes IgnoreQueries and IgnoreAnswers.
func (h *Host) AnswerQueries() { h.transport.Handler = h.Node.Overlay }

type frameFilter struct {
	env.DialHandler
	ignored link.FrameType
}

func (f frameFilter) HandleFrame(id env.LinkID, frame []byte) {
	if frame[0] != f.ignored {
		f.DialHandler.HandleFrame(id, frame)
	}
}

// DelayPushes makes the running daemon handle each push and each wave after delay, as if it were
// overloaded. Every link keeps the order of its frames, and none fails. Like an overloaded host, it adopts no backup parent.
func (h *Host) DelayPushes(delay time.Duration) {
	h.transport.Handler = &pushDelayer{h.Node.Overlay, h.loop, delay, map[env.LinkID]time.Duration{}}
}

type pushDelayer struct {
	env.DialHandler
	loop  *clock.Loop
	delay time.Duration
	// heldUntil is the time at which each link's last delayed event is due.
	heldUntil map[env.LinkID]time.Duration
}

func (d *pushDelayer) HandleFrame(id env.LinkID, frame []byte) {
	if frame[0] == link.FramePush || frame[0] == link.FrameWave {
		d.heldUntil[id] = d.loop.Now() + d.delay
	}
	if summary := new(gossip.Summary); frame[0] == link.FrameSummary && codec.Decode(frame[1:], summary) == nil {
		summary.OffersWaves = false
		frame = link.EncodeFrame(link.FrameSummary, summary)
	}
	d.runInOrder(id, func() { d.DialHandler.HandleFrame(id, frame) })
}

func (d *pushDelayer) HandleLinkDown(id env.LinkID, cause error) {
	d.runInOrder(id, func() { d.DialHandler.HandleLinkDown(id, cause) })
}

func (d *pushDelayer) runInOrder(id env.LinkID, handleEvent func()) {
	if due, found := d.heldUntil[id]; found && due >= d.loop.Now() {
		d.loop.PostAfter(due-d.loop.Now(), handleEvent)
	} else {
		handleEvent()
	}
}
