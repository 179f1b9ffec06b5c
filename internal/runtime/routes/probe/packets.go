package probe

import (
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/protocol/audit"
)

const (
	// A packet counts as lost after attemptCount attempts. A new address's route has spread long before the last.
	attemptCount    = 15
	attemptInterval = 200 * time.Millisecond
	// A payload is a kind, a token and padding. A reply repeats the request with the other kind.
	requestKind, replyKind = 1, 2
	headerBytes            = 9
	// These include the UDP header.
	ipv4HeaderBytes, ipv6HeaderBytes = 28, 48
)

// receivePackets runs until socket is closed. Only the container's socket answers requests.
func (c *container) receivePackets(socket *net.UDPConn) {
	buffer := make([]byte, 1<<16)
	for {
		length, source, err := socket.ReadFromUDPAddrPort(buffer)
		switch {
		case err != nil:
			return
		case length < headerBytes:
		case buffer[0] == requestKind && socket == c.socket:
			buffer[0] = replyKind
			_, _ = c.socket.WriteToUDPAddrPort(buffer[:length], source) // The sender reports a loss.
		case buffer[0] == replyKind:
			select {
			case c.replies <- binary.BigEndian.Uint64(buffer[1:]):
			default:
			}
		}
	}
}

// exchange is a request and its reply.
type exchange struct {
	socket       *net.UDPConn
	destination  netip.AddrPort
	payloadBytes int
}

// sendProbes exchanges a small packet, and one of the smaller of both MTUs, with each address of targets that has a
// family of the container. The host exchanges a small packet with each of those for which it hasHostSource.
func (c *container) sendProbes(targets []audit.ProbeContainer, hasHostSource func(netip.Addr) bool) (losses []audit.ProbeLoss) {
	type probe struct {
		loss                              audit.ProbeLoss
		smallToken, largeToken, hostToken uint64
	}
	var probes []probe
	pending := map[uint64]exchange{}
	for _, target := range targets {
		for _, address := range target.Addresses {
			if !slices.ContainsFunc(c.Addresses, func(own netip.Addr) bool { return own.Is4() == address.Is4() }) {
				continue
			}
			added := probe{
				audit.ProbeLoss{Node: target.Node, Address: address, PacketBytes: min(c.MTU, target.MTU)},
				rand.Uint64(),
				rand.Uint64(),
				rand.Uint64(),
			}
			destination, overhead := netip.AddrPortFrom(address, target.Port), ipv4HeaderBytes
			if address.Is6() {
				overhead = ipv6HeaderBytes
			}
			pending[added.smallToken] = exchange{c.socket, destination, headerBytes}
			pending[added.largeToken] = exchange{c.socket, destination, max(added.loss.PacketBytes-overhead, headerBytes)}
			if hasHostSource(address) {
				pending[added.hostToken] = exchange{c.hostSocket, destination, headerBytes}
			}
			probes = append(probes, added)
		}
	}
	c.runExchanges(pending)
	for _, sent := range probes {
		if _, isLost := pending[sent.largeToken]; !isLost {
			if _, sent.loss.IsFromHost = pending[sent.hostToken]; !sent.loss.IsFromHost {
				continue
			}
		}
		if _, isLost := pending[sent.smallToken]; isLost || sent.loss.IsFromHost {
			sent.loss.PacketBytes = 0
		}
		losses = append(losses, sent.loss)
	}
	return losses
}

// runExchanges removes from pending the exchanges that succeed.
func (c *container) runExchanges(pending map[uint64]exchange) {
	for attempt := 0; attempt < attemptCount && len(pending) > 0; attempt++ {
		for token, request := range pending {
			payload := make([]byte, request.payloadBytes)
			payload[0] = requestKind
			binary.BigEndian.PutUint64(payload[1:], token)
			_, _ = request.socket.WriteToUDPAddrPort(payload, request.destination) // A failure is a loss.
		}
		for timeout := time.After(attemptInterval); timeout != nil && len(pending) > 0; {
			select {
			case token := <-c.replies:
				delete(pending, token)
			case <-timeout:
				timeout = nil
			}
		}
	}
}
