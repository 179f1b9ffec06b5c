package network

import (
	"time"

	"ringlet/internal/core/env"
)

// datagramOverheadBytes is the salt, nonce, timestamp and tag of a datagram.
const datagramOverheadBytes = 16 + 12 + 8 + 16

// SendDatagram implements env.DatagramSender.
func (t *Transport) SendDatagram(endpoint string, frame []byte, barrier uint64) bool {
	if len(frame) > env.MaxDatagramBytes {
		return false
	}
	t.disk.Sync(barrier, func(err error) {
		if target := t.network.byEndpoint[endpoint]; err == nil && target != nil && t.machine.transport == t {
			t.transmitDatagram(target, frame)
		}
	})
	return true
}

func (t *Transport) transmitDatagram(target *Machine, frame []byte) {
	n, receiver, outgoing := t.network, target.transport, packet{kind: data, frame: frame}
	if !n.canDeliver(t.machine, target) {
		return
	}
	// The two ends give the datagram the costs of a frame.
	local := &socket{transport: t, peer: &socket{transport: receiver}}
	local.chargeCPU(outgoing)
	n.countTraffic(t.machine, target, Traffic{Frames: 1, Bytes: uint64(len(frame) + datagramOverheadBytes)})
	if receiver == nil || target.Key != t.machine.Key {
		return
	}
	sentAt := n.scheduler.Now()
	delay := local.queueOnDepotLink(outgoing) + n.drawDelay(t.machine, target) - sentAt
	deliverAfter := func(delay time.Duration) {
		receiver.loop.PostAfter(delay, func() {
			local.peer.chargeCPU(outgoing)
			if handler, isHandler := receiver.Handler.(env.DatagramHandler); isHandler && n.scheduler.Now()-sentAt < env.MaxDatagramAge {
				handler.HandleDatagram(frame)
			}
		})
	}
	if !n.drawEvent(n.DatagramLossShare) {
		deliverAfter(delay)
	}
	if n.drawEvent(n.DatagramReplayShare) {
		deliverAfter(delay + n.drawDuration(2*env.MaxDatagramAge>>n.random.IntN(12)))
	}
}

func (n *Network) drawEvent(probability float64) bool {
	return probability > 0 && n.random.Float64() < probability
}
