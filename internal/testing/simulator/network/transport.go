package network

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/testing/simulator/clock"
	"ringlet/internal/testing/simulator/disk"
)

// Causes passed to env.LinkHandler.HandleLinkDown.
var (
	ErrRefused   = fmt.Errorf("connection refused (%w)", env.ErrNoDaemon)
	ErrReset     = errors.New("connection closed by the peer")
	ErrTimeout   = errors.New("connection timed out")
	ErrWrongKey  = env.ErrUnknownKey
	ErrFrameSize = errors.New("a frame exceeds env.MaxFrameBytes")
)

// synRetransmissionDelay is the initial retransmission timeout of TCP.
const synRetransmissionDelay = time.Second

// Transport is the env.Transport of one process.
type Transport struct {
	// Handler must be set before the first event.
	Handler env.DialHandler

	network *Network
	machine *Machine
	loop    *clock.Loop
	disk    *disk.Disk
	lastID  env.LinkID
	// sockets is sorted by ID.
	sockets []*socket
}

// Listen returns the transport of a process that has started on machine. Frames
// wait for their barriers on log.
func (n *Network) Listen(machine *Machine, loop *clock.Loop, log *disk.Disk) *Transport {
	t := &Transport{network: n, machine: machine, loop: loop, disk: log}
	loop.HandleResume = func(duration time.Duration) {
		// On average, the last heartbeat precedes a pause by half an interval.
		if duration += env.HeartbeatInterval / 2; duration >= env.MinPauseDuration {
			t.Handler.HandleLocalPause(duration)
		}
	}
	machine.transport = t
	return t
}

// Shutdown ends the process. Peers see a reset once the machine is powered and reachable.
func (t *Transport) Shutdown() {
	t.machine.transport = nil
	for len(t.sockets) > 0 {
		t.sockets[0].terminateLink()
	}
}

// Dial starts a connection, which takes two round trips: TCP, then TLS 1.3.
func (t *Transport) Dial(endpoint string, timeout time.Duration) env.LinkID {
	local, target := t.openSocket(), t.network.byEndpoint[endpoint]
	if target != nil {
		t.network.countTraffic(t.machine, target, Traffic{Dials: 1})
	}
	t.connectSocket(local, target, timeout)
	return local.id
}

// connectSocket sends a SYN to target, which may be nil, and repeats it until timeout.
func (t *Transport) connectSocket(local *socket, target *Machine, timeout time.Duration) {
	if target == nil || !t.network.canExchange(t.machine, target) {
		if timeout <= synRetransmissionDelay {
			local.failWithin(timeout, ErrTimeout)
			return
		}
		t.loop.PostAfter(synRetransmissionDelay, func() {
			if !local.isTerminated {
				t.connectSocket(local, target, timeout-synRetransmissionDelay)
			}
		})
		return
	}
	roundTrip := t.network.drawDelay(t.machine, target) + t.network.drawDelay(target, t.machine)
	switch {
	case roundTrip+t.network.measureQueueDelay(t.machine, target)+t.network.measureQueueDelay(target, t.machine) > timeout:
		// TCP's handshake crosses the queues of a depot's link too, and TLS sends nothing before its end.
		local.failWithin(timeout, ErrTimeout)
	case target.transport == nil:
		local.failWithin(roundTrip, ErrRefused)
	case target.Key != t.machine.Key:
		local.failWithin(2*roundTrip, ErrWrongKey)
	default:
		local.peer = target.transport.openSocket()
		local.peer.peer, local.peer.isHidden = local, true
		local.lastArrival = t.network.scheduler.Now() + roundTrip*3/2
		local.transmitPacket(packet{kind: clientHello})
		local.updateHealth()
		t.loop.PostAfter(roundTrip, func() {
			if !local.isHidden && !local.isTerminated {
				t.Handler.HandleDialAccepted(local.id)
			}
		})
	}
}

// Send queues frame until the log is durable up to barrier.
func (t *Transport) Send(link env.LinkID, frame []byte, barrier uint64) {
	if index, found := t.findSocket(link); found && !t.sockets[index].isHidden {
		t.sockets[index].enqueuePacket(packet{kind: data, frame: frame, barrier: barrier})
	}
}

// Close sends the queued frames and ends the link or the dial.
func (t *Transport) Close(link env.LinkID) {
	index, found := t.findSocket(link)
	if !found {
		return
	}
	closing := t.sockets[index]
	closing.isHidden = true
	if closing.isEstablished {
		closing.enqueuePacket(packet{kind: reset})
	} else {
		closing.terminateLink()
	}
}

func (t *Transport) openSocket() *socket {
	t.lastID++
	opened := &socket{transport: t, id: t.lastID}
	opened.receiveCallback = opened.receivePacket
	t.sockets = append(t.sockets, opened)
	return opened
}

func (t *Transport) findSocket(link env.LinkID) (int, bool) {
	return slices.BinarySearchFunc(t.sockets, link, func(candidate *socket, link env.LinkID) int {
		return cmp.Compare(candidate.id, link)
	})
}
