package hoststate

import (
	"errors"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

const (
	// recordInterval separates the floods of one host's record.
	recordInterval   = 250 * time.Millisecond
	maxEndpointBytes = 512
)

// Record is all that a host states about itself between epochs. Only that host writes it.
type Record struct {
	Node hostid.Node `cbor:"1,keyasint"`
	// Version orders the records of Node. It is not saved: a restarted host continues from the one that a peer returns.
	Version uint64 `cbor:"2,keyasint"`
	// ChangeCount is a synced count. A reader must keep the highest, because a restored disk
	// writes a higher Version with a lower count.
	ChangeCount uint64 `cbor:"3,keyasint,omitempty"`
	// Endpoint replaces ListedEndpoint in the row of ID.
	ID             hostid.ID `cbor:"4,keyasint,omitzero"`
	ListedEndpoint string    `cbor:"5,keyasint,omitempty"`
	Endpoint       string    `cbor:"6,keyasint,omitempty"`
}

// Records floods the local host's record, and holds the newest of every other host.
type Records struct {
	network   messaging.Network
	state     *replica.Replica
	own       Record
	others    map[hostid.Node]Record
	publisher *Publisher[hostid.Node, struct{}]
	observers []func(Record)
}

// NewRecords returns a table that is idle until Start.
func NewRecords(loop env.Loop, network messaging.Network, state *replica.Replica) *Records {
	r := &Records{network: network, state: state, others: map[hostid.Node]Record{}}
	r.publisher = NewPublisher(loop, recordInterval, network.DrawFloodDelay, r.floodOwnRecord)
	return r
}

// Start begins the exchange for the host self.
func (r *Records) Start(self hostid.Node) {
	r.own.Node = self
	messaging.Register(r.network, messaging.KindHostRecord, r.handleRecord)
	r.network.Subscribe(messaging.Observer{Connected: r.returnRecord})
}

// IsEnabled reports whether every host understands records.
func (r *Records) IsEnabled() bool { return r.state.Supports(replica.FeatureHostRecords) }

// Subscribe calls observer with each newer record of another host, and each returned record of this one.
func (r *Records) Subscribe(observer func(Record)) { r.observers = append(r.observers, observer) }

// UpdateOwn applies change to the local host's record, and floods the result.
func (r *Records) UpdateOwn(change func(*Record)) {
	change(&r.own)
	r.own.Version++
	r.publisher.Publish(r.own.Node, struct{}{}, 0)
}

func (r *Records) floodOwnRecord(map[hostid.Node]struct{}) {
	r.network.Broadcast(messaging.Fleet, messaging.KindHostRecord, r.own)
}

// returnRecord lets a restarted peer continue its versions, and withdraw an outdated endpoint.
func (r *Records) returnRecord(peer messaging.Peer) {
	if known, found := r.others[peer.Node]; found {
		r.network.Send(peer.Node, messaging.KindHostRecord, known)
	}
}

func (r *Records) handleRecord(from hostid.Node, received *Record) error {
	switch {
	case max(len(received.Endpoint), len(received.ListedEndpoint)) > maxEndpointBytes:
		return errors.New("hoststate: an endpoint of a record exceeds maxEndpointBytes")
	case received.Node == r.own.Node:
		if received.Version < r.own.Version || *received == r.own {
			return nil
		}
		r.UpdateOwn(func(own *Record) { own.Version = received.Version })
	case received.Node == from && received.Version > r.others[from].Version:
		r.others[from] = *received
	default:
		return nil
	}
	for _, observer := range r.observers {
		observer(*received)
	}
	return nil
}
