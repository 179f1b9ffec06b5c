package network

import "ringlet/internal/core/env"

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
	if receiver == nil || target.Key != t.machine.Key || (n.DatagramLossShare > 0 && n.random.Float64() < n.DatagramLossShare) {
		return
	}
	sentAt := n.scheduler.Now()
	receiver.loop.PostAfter(local.queueOnDepotLink(outgoing)+n.drawDelay(t.machine, target)-sentAt, func() {
		local.peer.chargeCPU(outgoing)
		if handler, isHandler := receiver.Handler.(env.DatagramHandler); isHandler && n.scheduler.Now()-sentAt < env.MaxDatagramAge {
			handler.HandleDatagram(frame)
		}
	})
}
