package node

import (
	"errors"
	"net/netip"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/planning"
)

var errNoLongerShared = errors.New("the address is no longer shared")

// sharedReserver reserves the addresses of this host's interfaces that another host has imported. That
// allocation ends with its owner, whose successor may lack the address. The reservation is
// static, and so keeps the route, because the address may be a virtual IP that has moved here.
type sharedReserver struct {
	node *Node
	// pending holds the offsets whose owner has named that allocation, until their reservation has IsShared.
	pending block.Set
	// requested holds the offsets with a running request.
	requested block.Set
}

// startReserver needs no further answer of the owner to repeat a request.
func (r *sharedReserver) startReserver(n *Node) {
	r.node = n
	n.Gate.SubscribeToScans(r.reservePending)
	n.Replica.Subscribe(func(change replica.Change) {
		if change.Plan != nil && !r.pending.IsEmpty() {
			n.environment.Post(r.reservePending)
		}
	})
}

func (r *sharedReserver) recordClaim(offset block.Offset, claimErr error) {
	if holder, isHeld := errors.AsType[*allocator.RemoteHolderError](claimErr); isHeld && holder.IsHostInterface() {
		r.pending.Add(offset)
		r.reservePending()
	}
}

func (r *sharedReserver) reservePending() {
	if r.pending.IsEmpty() {
		return
	}
	plan := r.node.Replica.Plan()
	r.pending.And(&r.node.Gate.ListSharedOffsets().CopyIntersection(block.NewSet(block.NewSpan(0, plan.Size()))).Bitmap)
	for _, offset := range r.pending.ToArray() {
		if existing, _ := plan.LookupReservation(offset); existing.IsShared {
			r.pending.Remove(offset)
		} else if !r.requested.Contains(offset) {
			r.requestReservation(offset)
		}
	}
}

func (r *sharedReserver) requestReservation(offset block.Offset) {
	r.requested.Add(offset)
	address := r.node.Replica.Plan().ToAddress(offset)
	reservation := block.Reservation{Prefix: netip.PrefixFrom(address, address.BitLen()), IsStatic: true, IsShared: true}
	// A retry must not replace a reservation that an operator has made since.
	checkShared := func() error {
		if !r.node.Gate.ListSharedOffsets().Contains(offset) {
			return errNoLongerShared
		}
		return nil
	}
	r.node.Planner.RequestChange(block.Change{Reserved: &reservation}, planning.Options{CheckCanceled: checkShared}, func(err error) {
		if r.requested.Remove(offset); err == nil {
			r.node.environment.Logger.Info("made a static reservation for an address of this host that another host has imported", "address", address)
		}
	})
}
