// Package endpoints spreads a host's new endpoint until its member table has it. That takes a
// round, which a site without a quorum cannot hold. Only routes use these endpoints.
package endpoints

import (
	"errors"
	"maps"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/hoststate"
)

const (
	// firstDelay lets a round publish the endpoint, and repeatInterval informs the hosts that restart or reconnect.
	firstDelay, repeatInterval = 3 * time.Second, 10 * time.Second
	maxEndpointBytes           = 512
)

// announcement says that a host is at Endpoint, although its row has ListedEndpoint.
type announcement struct {
	ID             hostid.ID `cbor:"1,keyasint"`
	ListedEndpoint string    `cbor:"2,keyasint"`
	Endpoint       string    `cbor:"3,keyasint"`
}

// Directory announces the local endpoint, and holds the announcements of other hosts.
type Directory struct {
	network   messaging.Network
	state     *replica.Replica
	getSelf   func() hostid.ID
	endpoint  string
	publisher *hoststate.Publisher[hostid.ID, bool]
	announced map[hostid.ID]announcement
	observers []func(hostid.ID)
}

// New returns the Directory of the host at endpoint. It is idle until ScheduleAnnouncement.
func New(environment *env.Environment, network messaging.Network, state *replica.Replica, getSelf func() hostid.ID, endpoint string) *Directory {
	d := &Directory{network: network, state: state, getSelf: getSelf, endpoint: endpoint, announced: map[hostid.ID]announcement{}}
	d.publisher = hoststate.NewPublisher(environment, repeatInterval, network.DrawFloodDelay, d.repeatAnnouncement)
	messaging.Register(network, messaging.KindEndpoint, d.handleAnnouncement)
	network.Subscribe(messaging.Observer{Connected: d.correctPeer})
	return d
}

// Subscribe calls observer with each host for which an announcement has changed GetEndpoint.
func (d *Directory) Subscribe(observer func(hostid.ID)) { d.observers = append(d.observers, observer) }

// GetEndpoint returns the newest known endpoint of a member, and "" for any other id.
func (d *Directory) GetEndpoint(id hostid.ID) string {
	listed := d.getListedEndpoint(id)
	if announced := d.announced[id]; announced.ListedEndpoint == listed {
		return announced.Endpoint
	}
	return listed
}

// ScheduleAnnouncement must follow each change of a member table or of the host's identity.
func (d *Directory) ScheduleAnnouncement() {
	maps.DeleteFunc(d.announced, func(id hostid.ID, announced announcement) bool {
		return announced.ListedEndpoint != d.getListedEndpoint(id)
	})
	if d.hasMoved() {
		d.publisher.Publish(d.getSelf(), true, firstDelay)
	}
}

func (d *Directory) getListedEndpoint(id hostid.ID) string {
	if newest := d.state.Epoch(id.Domain); newest != nil {
		if member := newest.FindMember(id); member != nil {
			return member.Endpoint
		}
	}
	return ""
}

func (d *Directory) hasMoved() bool {
	listed := d.getListedEndpoint(d.getSelf())
	return listed != "" && listed != d.endpoint
}

func (d *Directory) repeatAnnouncement(map[hostid.ID]bool) {
	if d.hasMoved() {
		d.sendAnnouncement()
		d.ScheduleAnnouncement()
	}
}

func (d *Directory) sendAnnouncement() {
	d.network.Broadcast(messaging.Fleet, messaging.KindEndpoint, announcement{d.getSelf(), d.getListedEndpoint(d.getSelf()), d.endpoint})
}

// correctPeer returns an outdated announcement to its host. One that has moved back to its
// listed endpoint, and restarted, does not know that it must withdraw it.
func (d *Directory) correctPeer(peer messaging.Peer) {
	for id, announced := range d.announced {
		if id.Node == peer.Node && announced.Endpoint != peer.Endpoint {
			d.network.Send(peer.Node, messaging.KindEndpoint, announcement{ID: hostid.ID{Node: peer.Node}})
			return
		}
	}
}

func (d *Directory) handleAnnouncement(from hostid.Node, received *announcement) error {
	switch id := received.ID; {
	case len(received.Endpoint) > maxEndpointBytes:
		return errors.New("endpoints: an announced endpoint exceeds maxEndpointBytes")
	case id.Node != from:
		if id.Node == d.getSelf().Node {
			d.sendAnnouncement()
		}
	case received.ListedEndpoint != "" && received.ListedEndpoint == d.getListedEndpoint(id) && received.Endpoint != d.GetEndpoint(id):
		d.announced[id] = *received
		for _, observer := range d.observers {
			observer(id)
		}
	}
	return nil
}
