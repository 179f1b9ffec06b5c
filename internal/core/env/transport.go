package env

import (
	"errors"
	"time"
)

// ErrUnknownKey is the cause of a link's failure if either host does not accept the other's key.
var ErrUnknownKey = errors.New("the peer uses a different cluster key; give both hosts the same --key-file")

// ErrNoDaemon is the cause of a dial's failure if the endpoint's machine answers that the port is closed.
var ErrNoDaemon = errors.New("no daemon listens there")

// LinkID identifies one connection attempt. It is never zero and never reused
// within a process.
type LinkID uint64

// Properties of every Transport.
const (
	// MaxFrameBytes limits one frame.
	MaxFrameBytes = 4 << 20
	// DialTimeout is the usual timeout of a dial.
	DialTimeout = time.Second
	// HeartbeatInterval is how often the transport writes to an idle link.
	HeartbeatInterval = 2 * time.Second
	// AcknowledgementTimeout is when a link fails after a write, heartbeats
	// included, that the peer's machine has not acknowledged.
	AcknowledgementTimeout = 1500 * time.Millisecond
	// IdleTimeout is when a link or a handshake fails if nothing arrives from
	// the peer, as when its process is paused.
	IdleTimeout = 7 * time.Second
	// StallRetryDelay is the time between a link's attempts to sync a stalled log.
	StallRetryDelay = 250 * time.Millisecond
	// MinPauseDuration is the time between two heartbeats that shows that this process was paused.
	MinPauseDuration = 2 * HeartbeatInterval
)

// Transport carries frames over mutually authenticated links. A link delivers a
// prefix of its frames, in order and exactly once. The transport detects dead
// links itself, so the protocol needs no periodic traffic.
type Transport interface {
	// Dial starts a connection to endpoint (HOST:PORT). The LinkHandler later
	// receives HandleLinkUp or HandleLinkDown for the result. The dial fails after timeout
	// if no machine answers, and after one round trip if the machine runs no daemon.
	Dial(endpoint string, timeout time.Duration) LinkID
	// Send queues frame, which must not be modified afterwards. The frame leaves
	// once the log is durable up to the sequence number barrier. A link whose
	// queue overflows or whose barrier cannot be synced fails. A stalled log
	// looks to the peer like a pause.
	Send(link LinkID, frame []byte, barrier uint64)
	// Close sends the queued frames and ends the link or the dial. The local
	// LinkHandler receives no further event for it.
	Close(link LinkID)
}

// AcceptDelayer is implemented by a Transport that can leave inbound connections in the kernel's backlog.
type AcceptDelayer interface {
	// DelayAccepts starts no inbound handshake for duration. It replaces the previous delay.
	DelayAccepts(duration time.Duration)
}

// LinkHandler receives a Transport's events on the event loop, never from
// inside a Transport call.
type LinkHandler interface {
	HandleLinkUp(link LinkID, inbound bool)
	// HandleFrame takes ownership of frame and must not modify it.
	HandleFrame(link LinkID, frame []byte)
	HandleLinkDown(link LinkID, cause error)
}

// DialHandler is a LinkHandler that also follows the progress of its dials, and the pauses of its process.
type DialHandler interface {
	LinkHandler
	// HandleDialAccepted reports that the peer's machine has accepted a dial. The handshake
	// begins after the call, so closing the link in it costs neither host a handshake. A
	// later delay or failure is a sign of an overloaded or paused process, not of a cut.
	HandleDialAccepted(link LinkID)
	// HandleLocalPause reports that this process has sent no heartbeat for duration, at least
	// MinPauseDuration, because it did not run. It precedes the link events after the pause.
	HandleLocalPause(duration time.Duration)
}
