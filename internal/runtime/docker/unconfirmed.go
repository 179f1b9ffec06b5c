package docker

import (
	"net/netip"
	"slices"
	"sync"
	"time"
)

// revisionRetryDelay separates the requests for a plan revision while the voters do not answer.
const revisionRetryDelay = 5 * time.Second

// unconfirmedReservations holds the auxiliary addresses that were accepted because a plan reserved them, while
// no voter answered. An unreserve may have been decided or proposed out of this host's reach.
type unconfirmedReservations struct {
	mutex sync.Mutex
	// isPending means that renewReservations waits for a revision.
	isPending bool
	addresses []netip.Addr
}

// beginRenewal runs after a request for a plan revision has had no answer.
func (h *LocalHost) beginRenewal() {
	h.unconfirmed.mutex.Lock()
	defer h.unconfirmed.mutex.Unlock()
	if !h.unconfirmed.isPending {
		h.unconfirmed.isPending = true
		go h.renewReservations()
	}
}

// recordIfReserved reports whether the plan reserves address, and if so adds it to a pending renewal.
func (h *LocalHost) recordIfReserved(address netip.Addr) bool {
	h.unconfirmed.mutex.Lock()
	defer h.unconfirmed.mutex.Unlock()
	plan := h.Plan()
	offset, isInside := plan.ToOffset(address)
	isReserved := isInside && plan.IsReserved(offset)
	if isReserved && h.unconfirmed.isPending && !slices.Contains(h.unconfirmed.addresses, address) {
		h.unconfirmed.addresses = append(h.unconfirmed.addresses, address)
	}
	return isReserved
}

// renewReservations waits until the plan is current, and reserves the unconfirmed addresses that it lacks.
func (h *LocalHost) renewReservations() {
	for h.AwaitPlanRevision() != nil {
		select {
		case <-h.Lifetime.Done():
			return
		case <-time.After(revisionRetryDelay):
		}
	}
	h.unconfirmed.mutex.Lock()
	addresses := h.unconfirmed.addresses
	h.unconfirmed.isPending, h.unconfirmed.addresses = false, nil
	h.unconfirmed.mutex.Unlock()
	for _, address := range addresses {
		if err := h.ReserveAddress(address, false); err != nil {
			h.Logger.Error("an --aux-address that was accepted while this host was cut off could not be reserved again", "address", address, "error", err)
		}
	}
}
