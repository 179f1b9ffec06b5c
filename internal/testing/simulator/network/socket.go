package network

import (
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/testing/simulator/clock"
	"ringlet/internal/testing/simulator/disk"
)

// maxRetransmissionDelay is how long stalled packets may wait after a cut heals.
const maxRetransmissionDelay = 200 * time.Millisecond

type packetKind uint8

const (
	clientHello packetKind = iota
	serverFinished
	clientFinished
	data
	reset
)

type packet struct {
	kind    packetKind
	frame   []byte
	barrier uint64
}

type health uint8

const (
	healthy health = iota
	peerPaused
	unacknowledged
	// failing is final: the failure event cannot be cancelled.
	failing
)

// socket is one end of a link.
type socket struct {
	transport *Transport
	id        env.LinkID
	// peer is nil for a dial that will fail.
	peer *socket
	// isHidden means that the handler does not know the link yet, or has closed it.
	isHidden, isEstablished, isTerminated, isSyncing bool
	// syncBarrier and syncDeadline belong to the running sync.
	syncBarrier  uint64
	syncDeadline time.Duration

	// An outgoing packet waits in held for its barrier, in stalled for a cut to
	// heal, and in the peer's incoming for its delay.
	held, stalled, incoming []packet
	lastArrival             time.Duration
	receiveCallback         func()

	// The packets on the link of a depot take queuedDuration, and end at queuedUntil.
	queuedDuration, queuedUntil time.Duration

	health      health
	failure     *clock.Event
	failureTime time.Duration
}

func (s *socket) enqueuePacket(outgoing packet) {
	if len(outgoing.frame) > env.MaxFrameBytes {
		s.abortLink(ErrFrameSize)
	}
	s.held = append(s.held, outgoing)
	s.flushHeld()
}

func (s *socket) flushHeld() {
	for len(s.held) > 0 && s.isEstablished && !s.isSyncing && s.health != failing {
		next := s.held[0]
		switch {
		case !s.transport.disk.IsDurable(next.barrier):
			s.isSyncing, s.syncBarrier, s.syncDeadline = true, next.barrier, s.transport.network.scheduler.Now()+env.IdleTimeout
			s.transport.disk.Sync(next.barrier, s.finishSync)
		case next.kind == reset:
			s.terminateLink()
		default:
			s.held = slices.Delete(s.held, 0, 1)
			s.transmitPacket(next)
		}
	}
}

// finishSync repeats a stalled sync until the peer would have missed the heartbeats behind it.
func (s *socket) finishSync(err error) {
	if errors.Is(err, disk.ErrTimeout) && s.health != failing && s.transport.network.scheduler.Now() < s.syncDeadline {
		s.transport.loop.PostAfter(env.StallRetryDelay, func() { s.transport.disk.Sync(s.syncBarrier, s.finishSync) })
		return
	}
	s.isSyncing = false
	if err != nil {
		s.abortLink(err)
	}
	s.flushHeld()
}

func (s *socket) transmitPacket(outgoing packet) {
	network, from, to := s.transport.network, s.transport.machine, s.peer.transport.machine
	if s.health == unacknowledged {
		s.failWithin(env.AcknowledgementTimeout, ErrTimeout)
	}
	if len(s.stalled) > 0 || !network.canDeliver(from, to) {
		s.stalled = append(s.stalled, outgoing)
		return
	}
	if outgoing.kind == data {
		s.chargeCPU(outgoing)
		network.countTraffic(from, to, Traffic{Frames: 1, Bytes: uint64(len(outgoing.frame) + FrameOverheadBytes)})
	}
	if s.peer.isTerminated {
		return
	}
	now := network.scheduler.Now()
	s.lastArrival = max(s.lastArrival, s.queueOnDepotLink(outgoing)+network.drawDelay(from, to))
	s.peer.incoming = append(s.peer.incoming, outgoing)
	s.peer.transport.loop.PostAfter(s.lastArrival-now, s.peer.receiveCallback)
}

func (s *socket) receivePacket() {
	if s.isTerminated {
		return
	}
	received, handler := s.incoming[0], s.transport.Handler
	s.incoming = slices.Delete(s.incoming, 0, 1)
	if received.kind == clientHello && s.peer.isTerminated {
		return
	}
	s.chargeCPU(received)
	switch received.kind {
	case clientHello:
		s.transport.network.countTraffic(s.peer.transport.machine, s.transport.machine, Traffic{Handshakes: 1})
		s.transmitPacket(packet{kind: serverFinished})
	case serverFinished:
		s.transmitPacket(packet{kind: clientFinished})
		s.isEstablished = true
		s.flushHeld()
		handler.HandleLinkUp(s.id, false)
	case clientFinished:
		s.isEstablished, s.isHidden = true, false
		handler.HandleLinkUp(s.id, true)
	case data:
		if !s.isHidden {
			handler.HandleFrame(s.id, received.frame)
		}
	case reset:
		s.reportFailure(ErrReset)
	}
}

// chargeCPU delays the process by the time that it takes to send or receive handled.
func (s *socket) chargeCPU(handled packet) {
	share, cost := s.transport.network.CPUShare, frameCost+time.Duration(len(handled.frame))*byteCost
	if handled.kind == clientHello || handled.kind == serverFinished {
		cost = handshakeCost
	}
	if share > 0 {
		s.transport.loop.ChargeTime(time.Duration(float64(cost) / share))
	}
}

// updateHealth retransmits what the peer has stalled, and starts or cancels the
// timeout that corresponds to the state of the path and of the peer's process.
func (s *socket) updateHealth() {
	if s.peer == nil || s.health == failing {
		return
	}
	network, local, remote := s.transport.network, s.transport.machine, s.peer.transport.machine
	if stalled := s.peer.stalled; len(stalled) > 0 && network.canDeliver(remote, local) {
		s.peer.stalled = nil
		s.peer.lastArrival = max(s.peer.lastArrival, network.scheduler.Now()+network.drawDuration(maxRetransmissionDelay))
		for _, outgoing := range stalled {
			s.peer.transmitPacket(outgoing)
		}
	}
	previous := s.health
	switch {
	case !network.canExchange(local, remote):
		if s.health = unacknowledged; previous != unacknowledged {
			s.failWithin(network.drawDuration(env.HeartbeatInterval)+env.AcknowledgementTimeout, ErrTimeout)
		}
	case s.peer.transport.loop.IsPaused():
		if s.health = peerPaused; previous != peerPaused {
			s.failWithin(env.IdleTimeout-network.drawDuration(env.HeartbeatInterval), ErrTimeout)
		}
	default:
		s.health = healthy
		s.cancelFailure()
	}
}

// abortLink fails the link after the current event and sends no further frame.
func (s *socket) abortLink(cause error) {
	if s.health != failing {
		s.health = failing
		s.failWithin(0, cause)
	}
}

func (s *socket) failWithin(delay time.Duration, cause error) {
	due := s.transport.network.scheduler.Now() + delay
	if s.failure == nil || due < s.failureTime {
		s.cancelFailure()
		s.failureTime = due
		s.failure = s.transport.loop.PostAfter(delay, func() { s.reportFailure(cause) })
	}
}

func (s *socket) cancelFailure() {
	if s.failure != nil {
		s.failure.Stop()
		s.failure = nil
	}
}

func (s *socket) reportFailure(cause error) {
	s.terminateLink()
	if !s.isHidden {
		s.transport.Handler.HandleLinkDown(s.id, cause)
	}
}

// terminateLink discards the packets that are not in flight and sends a reset.
func (s *socket) terminateLink() {
	index, _ := s.transport.findSocket(s.id)
	s.transport.sockets = slices.Delete(s.transport.sockets, index, index+1)
	s.cancelFailure()
	s.isTerminated, s.health = true, failing
	s.held, s.stalled, s.incoming = nil, nil, nil
	if s.peer != nil {
		s.peer.discardQueuedPackets()
		s.transmitPacket(packet{kind: reset})
	}
}
