package network

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"ringlet/internal/testing/testbed/topology"
)

const (
	segmentBytes = 16 << 10
	// windowSegments bounds the data in flight in one direction of a connection.
	windowSegments   = 128
	acceptRetryDelay = 50 * time.Millisecond
)

// proxy listens on each host's advertised endpoint and relays to its daemon. It
// identifies a caller by source address. Across a partition it delivers
// nothing, not even a close, until the partition ends, as TCP retransmission
// would. Unlike a packet filter, it lets the TCP handshake itself succeed.
type proxy struct {
	hosts  *topology.Topology
	delays Delays
	// depots is indexed by site, and never changes.
	depots map[string]*depotLinks
	ctx    context.Context
	cancel context.CancelFunc
	relays sync.WaitGroup

	mutex       sync.RWMutex
	partition   topology.Partition
	changed     chan struct{} // closed when partition is replaced
	isListening map[netip.AddrPort]bool
}

// segment is data in flight. Empty data is the end of the stream.
type segment struct {
	data      []byte
	deliverAt time.Time
}

func newProxy(hosts *topology.Topology, delays Delays) *proxy {
	ctx, cancel := context.WithCancel(context.Background())
	depots, rate := map[string]*depotLinks{}, hosts.Depots().KilobitsPerSecond
	for _, site := range hosts.Depots().Sites {
		depots[site] = &depotLinks{depotLink{kilobitsPerSecond: rate}, depotLink{kilobitsPerSecond: rate}}
	}
	return &proxy{
		hosts: hosts, delays: delays, depots: depots, ctx: ctx, cancel: cancel,
		changed: make(chan struct{}), isListening: map[netip.AddrPort]bool{},
	}
}

func (p *proxy) AttachHost(host topology.Host) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isListening[host.Advertise] {
		return nil
	}
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(host.Advertise))
	if err != nil {
		return fmt.Errorf("start the proxy of host %q: %w", host.Name, err)
	}
	context.AfterFunc(p.ctx, func() { _ = listener.Close() })
	if err := p.startDatagramRelay(host); err != nil {
		return fmt.Errorf("start the datagram relay of host %q: %w", host.Name, err)
	}
	p.isListening[host.Advertise] = true
	p.relays.Go(func() {
		for p.ctx.Err() == nil {
			inbound, err := listener.Accept()
			if err != nil {
				time.Sleep(acceptRetryDelay)
				continue
			}
			p.relays.Go(func() { p.relayConnection(inbound, host) })
		}
	})
	return nil
}

func (p *proxy) SetPartition(partition topology.Partition) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.partition = partition
	close(p.changed)
	p.changed = make(chan struct{})
	return nil
}

func (p *proxy) Close() error {
	p.cancel()
	p.relays.Wait()
	return nil
}

// checkLink reports whether packets from source to destination are lost. changed is closed when that may have changed.
func (p *proxy) checkLink(source, destination topology.Host) (isBlocked bool, changed <-chan struct{}) {
	isBetweenDepots := source.Site != destination.Site && p.depots[source.Site] != nil && p.depots[destination.Site] != nil
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return isBetweenDepots || p.partition.IsBlocked(source, destination), p.changed
}

func (p *proxy) selectDelay(source, destination topology.Host) time.Duration {
	if source.Site != destination.Site {
		return p.delays.BetweenSites
	}
	return p.delays.InsideSite
}

// findDepotLink returns the link that packets from source to destination cross, or nil.
func (p *proxy) findDepotLink(source, destination topology.Host) *depotLink {
	switch {
	case source.Site == destination.Site:
	case p.depots[source.Site] != nil:
		return &p.depots[source.Site].outbound
	case p.depots[destination.Site] != nil:
		return &p.depots[destination.Site].inbound
	}
	return nil
}

// waitForLink blocks until packets pass from source to destination. It returns
// false if ctx ends first.
func (p *proxy) waitForLink(ctx context.Context, source, destination topology.Host) bool {
	for {
		isBlocked, changed := p.checkLink(source, destination)
		if !isBlocked {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

func (p *proxy) relayConnection(inbound net.Conn, callee topology.Host) {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = inbound.Close() })
	source, err := netip.ParseAddrPort(inbound.RemoteAddr().String())
	caller, isKnown := p.hosts.FindByAddress(source.Addr())
	if err != nil || !isKnown {
		return // relaying an unidentified caller would bypass the partition
	}
	delay := p.selectDelay(caller, callee)

	// A caller that gives up during a partition never reaches the callee, so
	// its attempts do not accumulate.
	connecting, abandon := context.WithCancel(ctx)
	defer abandon()
	requests, replies := make(chan segment, windowSegments), make(chan segment, windowSegments)
	p.relays.Go(func() {
		readSegments(ctx, inbound, requests, delay)
		abandon()
	})
	if !p.waitForLink(connecting, caller, callee) || !p.waitForLink(connecting, callee, caller) {
		return
	}
	time.Sleep(3 * delay) // the TCP handshake, then the first segment
	outbound, err := new(net.Dialer).DialContext(ctx, "tcp4", callee.Listen.String())
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = outbound.Close() })
	p.relays.Go(func() { readSegments(ctx, outbound, replies, delay) })
	p.relays.Go(func() {
		p.deliverSegments(ctx, replies, inbound, callee, caller)
		cancel()
	})
	p.deliverSegments(ctx, requests, outbound, caller, callee)
}

func readSegments(ctx context.Context, connection net.Conn, segments chan<- segment, delay time.Duration) {
	buffer := make([]byte, segmentBytes)
	for {
		byteCount, _ := connection.Read(buffer) // a TCP read returns no bytes with an error
		select {
		case segments <- segment{bytes.Clone(buffer[:byteCount]), time.Now().Add(delay)}:
		case <-ctx.Done():
			return
		}
		if byteCount == 0 {
			return
		}
	}
}

// writeSegment ignores a failure, which reaches source as the end of the opposite stream.
func (p *proxy) writeSegment(connection net.Conn, data []byte, source, destination topology.Host) {
	link := p.findDepotLink(source, destination)
	if link == nil {
		_, _ = connection.Write(data)
		return
	}
	for packet := range slices.Chunk(data, packetBytes) {
		link.transmitPacket(len(packet))
		if _, err := connection.Write(packet); err != nil {
			return
		}
	}
}

// deliverSegments returns when the end of the stream has crossed the link.
func (p *proxy) deliverSegments(ctx context.Context, segments <-chan segment, connection net.Conn, source, destination topology.Host) {
	for {
		select {
		case next := <-segments:
			time.Sleep(time.Until(next.deliverAt))
			if !p.waitForLink(ctx, source, destination) || len(next.data) == 0 {
				return
			}
			p.writeSegment(connection, next.data, source, destination)
		case <-ctx.Done():
			return
		}
	}
}
