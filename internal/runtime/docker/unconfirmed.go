package docker

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"ringlet/internal/core/allocator"
)

// renewalRetryDelay separates the attempts of a renewal while the voters or an address's owner do not answer.
const renewalRetryDelay = 5 * time.Second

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
		if !h.awaitRetry() {
			return
		}
	}
	h.unconfirmed.mutex.Lock()
	addresses := h.unconfirmed.addresses
	h.unconfirmed.isPending, h.unconfirmed.addresses = false, nil
	h.unconfirmed.mutex.Unlock()
	for isFirstAttempt := true; len(addresses) > 0 && (isFirstAttempt || h.awaitRetry()); isFirstAttempt = false {
		addresses = slices.DeleteFunc(addresses, func(address netip.Addr) bool { return h.renewReservation(address, isFirstAttempt) })
	}
}

// renewReservation reports whether address is reserved or refused. Any other failure, such as a silent owner or voter, may end.
func (h *LocalHost) renewReservation(address netip.Addr, isFirstAttempt bool) (isFinal bool) {
	err := h.ReserveAddress(address, false)
	isRefused := errors.Is(err, allocator.ErrAddressInUse) || errors.Is(err, errInStaticReservation)
	if isRefused || (err != nil && isFirstAttempt) {
		h.Logger.Error("an --aux-address that was accepted while this host was cut off could not be reserved again",
			"address", address, "error", err, "retrying", !isRefused)
	}
	return err == nil || isRefused
}

// awaitRetry waits for renewalRetryDelay. It returns false if the daemon stops first.
func (h *LocalHost) awaitRetry() bool {
	select {
	case <-h.Lifetime.Done():
		return false
	case <-time.After(renewalRetryDelay):
		return true
	}
}
