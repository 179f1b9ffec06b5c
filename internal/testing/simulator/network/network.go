// Package network models the contract of env.Transport in virtual time.
//
// A cut stalls a link's frames, as TCP would, and fails the link after the
// documented timeouts. Heartbeats are not events: when a link becomes impaired,
// the model draws the phase of its next heartbeat and schedules the failure.
package network

import (
	"math/rand/v2"
	"time"

	"ringlet/internal/testing/simulator/clock"
)

// FrameOverheadBytes is counted for each frame: its length prefix and one TLS record.
const FrameOverheadBytes = 2 + 22

// The processor time of one end of a link, as measured on real daemons.
const (
	frameCost     = 30 * time.Microsecond
	byteCost      = 30 * time.Nanosecond
	handshakeCost = time.Millisecond
)

// Traffic counts what was sent. Frames and Bytes exclude heartbeats and TLS handshakes.
type Traffic struct {
	Frames, Bytes, Dials uint64
	// Handshakes counts the dials whose handshake the other host has computed.
	Handshakes uint64
}

// Subtract returns the traffic since the reading earlier.
func (t Traffic) Subtract(earlier Traffic) Traffic {
	return Traffic{t.Frames - earlier.Frames, t.Bytes - earlier.Bytes, t.Dials - earlier.Dials, t.Handshakes - earlier.Handshakes}
}

// Path is one direction between two sites, or the inside of one site.
type Path struct {
	// Delay is the least one-way delay. Each packet adds up to Jitter.
	Delay, Jitter time.Duration
	Sent          Traffic
}

// Machine is one network interface.
type Machine struct {
	Site string
	// Key is the cluster key. A handshake between different keys fails.
	Key string
	// ExtraDelay is added to each packet that the machine sends.
	ExtraDelay time.Duration
	Sent       Traffic

	siteIndex int
	isPowered bool
	// transport is nil while no daemon runs.
	transport *Transport
}

// CountLinks returns the number of links and dials of the machine's daemon.
func (m *Machine) CountLinks() int {
	if m.transport == nil {
		return 0
	}
	return len(m.transport.sockets)
}

// Network connects machines.
type Network struct {
	// Sent is the total of all machines.
	Sent Traffic
	// CPUShare is the share of a core on which each process handles its frames and
	// handshakes. With 0 they take no time.
	CPUShare float64
	// DatagramLossShare is the probability that a datagram is lost. With 1, the UDP ports are closed.
	DatagramLossShare float64
	// DatagramReplayShare is the probability that a copy of a datagram arrives up to twice env.MaxDatagramAge later, even if it is lost.
	DatagramReplayShare float64

	scheduler                 *clock.Scheduler
	random                    *rand.Rand
	siteDelay, interSiteDelay time.Duration
	machines                  []*Machine
	byEndpoint                map[string]*Machine
	siteIndexes               map[string]int
	paths                     [][]*Path
	isBlocked                 func(from, to *Machine) bool
	// depots has an entry for each site index, which is nil unless the site is a depot.
	depots []*depot
}

// New returns a network with default one-way delays inside and between sites.
func New(scheduler *clock.Scheduler, random *rand.Rand, siteDelay, interSiteDelay time.Duration) *Network {
	return &Network{
		scheduler: scheduler, random: random, siteDelay: siteDelay, interSiteDelay: interSiteDelay,
		byEndpoint: make(map[string]*Machine), siteIndexes: make(map[string]int),
	}
}

// AddMachine adds a powered machine on which no daemon runs.
func (n *Network) AddMachine(endpoint, site string) *Machine {
	machine := &Machine{Site: site, siteIndex: n.internSite(site), isPowered: true}
	n.machines = append(n.machines, machine)
	n.byEndpoint[endpoint] = machine
	return machine
}

// Path returns the path from one site to another. The caller may change its delays.
func (n *Network) Path(fromSite, toSite string) *Path {
	from, to := n.internSite(fromSite), n.internSite(toSite)
	return n.paths[from][to]
}

func (n *Network) internSite(site string) int {
	index, found := n.siteIndexes[site]
	if found {
		return index
	}
	index = len(n.paths)
	n.siteIndexes[site] = index
	n.paths, n.depots = append(n.paths, nil), append(n.depots, nil)
	for from := range n.paths {
		for to := len(n.paths[from]); to <= index; to++ {
			delay := n.interSiteDelay
			if from == to {
				delay = n.siteDelay
			}
			n.paths[from] = append(n.paths[from], &Path{Delay: delay, Jitter: delay / 10})
		}
	}
	return index
}

// SetFilter drops the packets for which isBlocked is true; nil drops none. It
// must be called again whenever the results of isBlocked change.
func (n *Network) SetFilter(isBlocked func(from, to *Machine) bool) {
	n.isBlocked = isBlocked
	n.UpdateLinks()
}

// SetPower turns a machine on or off. A machine that is off answers no packet.
func (n *Network) SetPower(machine *Machine, isPowered bool) {
	if machine.isPowered != isPowered {
		machine.isPowered = isPowered
		n.UpdateLinks()
	}
}

// UpdateLinks starts or cancels link timeouts. Call it after pausing or resuming a loop.
func (n *Network) UpdateLinks() {
	for _, machine := range n.machines {
		if machine.transport != nil {
			for _, open := range machine.transport.sockets {
				open.updateHealth()
			}
		}
	}
}

func (n *Network) canDeliver(from, to *Machine) bool {
	return from.isPowered && to.isPowered && n.hasRoute(from, to) && (n.isBlocked == nil || from == to || !n.isBlocked(from, to))
}

func (n *Network) canExchange(first, second *Machine) bool {
	return n.canDeliver(first, second) && n.canDeliver(second, first)
}

func (n *Network) drawDelay(from, to *Machine) time.Duration {
	path := n.paths[from.siteIndex][to.siteIndex]
	return path.Delay + from.ExtraDelay + n.drawDuration(path.Jitter)
}

func (n *Network) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(n.random.Int64N(int64(limit) + 1))
}

func (n *Network) countTraffic(from, to *Machine, added Traffic) {
	for _, total := range [...]*Traffic{&n.Sent, &from.Sent, &n.paths[from.siteIndex][to.siteIndex].Sent} {
		total.Frames += added.Frames
		total.Bytes += added.Bytes
		total.Dials += added.Dials
		total.Handshakes += added.Handshakes
	}
}

// ResetTraffic sets all traffic counts to zero.
func (n *Network) ResetTraffic() {
	n.Sent = Traffic{}
	for _, machine := range n.machines {
		machine.Sent = Traffic{}
	}
	for _, paths := range n.paths {
		for _, path := range paths {
			path.Sent = Traffic{}
		}
	}
}
