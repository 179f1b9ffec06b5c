package network

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"ringlet/internal/testing/testbed/topology"
)

// computeDatagramAddress returns the UDP address that belongs to a daemon's TCP endpoint.
func computeDatagramAddress(endpoint netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(endpoint.Addr(), endpoint.Port()+1)
}

// startDatagramRelay passes the datagrams for callee on after their delay, and drops those that cross a partition.
func (p *proxy) startDatagramRelay(callee topology.Host) error {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(computeDatagramAddress(callee.Advertise)))
	if err != nil {
		return err
	}
	context.AfterFunc(p.ctx, func() { _ = socket.Close() })
	p.relays.Go(func() {
		buffer := make([]byte, packetBytes)
		for {
			byteCount, source, err := socket.ReadFromUDPAddrPort(buffer)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			caller, isKnown := p.hosts.FindByAddress(source.Addr())
			if isBlocked, _ := p.checkLink(caller, callee); !isKnown || isBlocked {
				continue
			}
			datagram := bytes.Clone(buffer[:byteCount])
			p.relays.Go(func() {
				time.Sleep(p.selectDelay(caller, callee))
				if link := p.findDepotLink(caller, callee); link != nil {
					link.transmitPacket(len(datagram))
				}
				_, _ = socket.WriteToUDPAddrPort(datagram, computeDatagramAddress(callee.Listen))
			})
		}
	})
	return nil
}
