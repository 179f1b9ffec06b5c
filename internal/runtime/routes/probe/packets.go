package probe

import (
	"encoding/binary"
	"math/rand/v2"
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

// receivePackets answers requests until the socket is closed.
func (c *container) receivePackets() {
	buffer := make([]byte, 1<<16)
	for {
		length, source, err := c.socket.ReadFromUDPAddrPort(buffer)
		switch {
		case err != nil:
			return
		case length < headerBytes:
		case buffer[0] == requestKind:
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
	destination  netip.AddrPort
	payloadBytes int
}

// sendProbes exchanges a small packet, and one of the smaller of both MTUs, with each address of targets that has a
// family of the container.
func (c *container) sendProbes(targets []audit.ProbeContainer) (losses []audit.ProbeLoss) {
	type probe struct {
		loss                   audit.ProbeLoss
		smallToken, largeToken uint64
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
			}
			destination, overhead := netip.AddrPortFrom(address, target.Port), ipv4HeaderBytes
			if address.Is6() {
				overhead = ipv6HeaderBytes
			}
			pending[added.smallToken] = exchange{destination, headerBytes}
			pending[added.largeToken] = exchange{destination, max(added.loss.PacketBytes-overhead, headerBytes)}
			probes = append(probes, added)
		}
	}
	c.runExchanges(pending)
	for _, sent := range probes {
		if _, isLost := pending[sent.largeToken]; !isLost {
			continue
		}
		if _, isLost := pending[sent.smallToken]; isLost {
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
			_, _ = c.socket.WriteToUDPAddrPort(payload, request.destination) // A failure is a loss.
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
