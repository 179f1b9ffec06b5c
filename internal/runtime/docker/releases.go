package docker

import (
	"errors"
	"maps"
	"strings"
	"sync"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/protocol/request"
)

// configurationDelay is the time that Docker has to put an address on its interface.
const configurationDelay = 3 * time.Second

// releaseState exists because a release names only an address, so a late one hits the
// next holder. A scan protects a holder that has configured its address, and this
// state one that is still starting. It is safe for concurrent use.
type releaseState struct {
	mutex sync.Mutex
	// expectedIDs holds, for each address, the oldest allocation for which Docker
	// may still send a release.
	expectedIDs map[block.Offset]string
	// deferred holds the newest deferred release of each address.
	deferred map[block.Offset]deferredRelease
	// inquiries holds the running calls of releaseIfUnlisted.
	inquiries sync.WaitGroup
	// originByOffset maps an offset to the allocationOrigin of its latest allocation, until that is released.
	originByOffset sync.Map
}

type allocationOrigin struct {
	id, poolID string
	isStatic   bool
}

// findOrigin returns the PoolID of the allocation id at offset, or "" unless that is known and names one network.
func (s *releaseState) findOrigin(offset block.Offset, id string) (poolID string) {
	stored, _ := s.originByOffset.Load(offset)
	if origin, _ := stored.(allocationOrigin); origin.id == id && strings.Contains(origin.poolID, poolIDSeparator) {
		return origin.poolID
	}
	return ""
}

// isStatic reports whether the allocation id at offset is known to be that of an --ip.
func (s *releaseState) isStatic(offset block.Offset, id string) bool {
	stored, _ := s.originByOffset.Load(offset)
	origin, _ := stored.(allocationOrigin)
	return origin.id == id && origin.isStatic
}

func (d *Driver) releaseHolder(offset block.Offset, id string) error {
	if stored, found := d.releases.originByOffset.Load(offset); found && stored.(allocationOrigin).id == id {
		d.releases.originByOffset.CompareAndDelete(offset, stored)
	}
	return d.host.Release(id, nil)
}

type deferredRelease struct {
	id string
	// finished is closed at the end of the release.
	finished chan struct{}
}

// expectRelease records that Docker may send a release for id.
func (s *releaseState) expectRelease(offset block.Offset, id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.expectedIDs[offset] == "" {
		s.expectedIDs[offset] = id
	}
}

// consumeRelease records a release of offset, and reports whether it can be
// that of another allocation than holderID.
func (s *releaseState) consumeRelease(offset block.Offset, holderID string) (isAmbiguous bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	expectedID := s.expectedIDs[offset]
	delete(s.expectedIDs, offset)
	return expectedID != holderID
}

// deferRelease calls release after delay, unless a release of id is deferred already. If isGone
// is not nil, it runs in the background, and ends the delay if it returns true.
func (s *releaseState) deferRelease(offset block.Offset, id string, delay time.Duration, isGone func() bool, release func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.deferred[offset].id == id {
		return
	}
	pending := deferredRelease{id, make(chan struct{})}
	s.deferred[offset] = pending
	timer := time.AfterFunc(delay, func() {
		release()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if close(pending.finished); s.deferred[offset] == pending {
			delete(s.deferred, offset)
		}
	})
	if isGone != nil {
		s.inquiries.Go(func() {
			if isGone() && timer.Stop() {
				timer.Reset(0)
			}
		})
	}
}

// allocateAfterRelease lets a container with a static address restart although its release is deferred.
// The host normally proves at once that the previous holder is gone. Otherwise the claim waits.
func (d *Driver) allocateAfterRelease(allocation request.Allocation, poolID string) (request.Result, error) {
	d.releases.mutex.Lock()
	deferred := d.releases.deferred[allocation.Offset]
	d.releases.mutex.Unlock()
	// Docker creates one endpoint of a network at a time, so it lists a holder of this network unless that is deleted.
	isSameNetwork := allocation.IsClaim && d.releases.findOrigin(allocation.Offset, deferred.id) == poolID
	if isSameNetwork && d.host.IsKnownEngine(allocation.Caller) && d.host.LacksEndpoint(allocation.Offset, false) {
		_ = d.releaseHolder(allocation.Offset, deferred.id) // The claim reports a failure.
	}
	result, err := d.host.Allocate(allocation)
	if !allocation.IsClaim || deferred.finished == nil || !errors.Is(err, allocator.ErrAddressInUse) {
		return result, err
	}
	<-deferred.finished
	allocation.Caller = UntimedCaller{allocation.Caller}
	return d.host.Allocate(allocation)
}

// UntimedCaller is no request.TimedCaller, whose deadline a wait in the driver would have used up.
type UntimedCaller struct{ request.Caller }

// AwaitReleases returns once no release is deferred. The driver must serve no more calls.
func (d *Driver) AwaitReleases() {
	d.releases.mutex.Lock()
	deferred := maps.Clone(d.releases.deferred)
	d.releases.mutex.Unlock()
	for _, release := range deferred {
		<-release.finished
	}
	d.releases.inquiries.Wait()
}

// releaseAddress ignores the gateway, a free address and an address of another origin.
// Collection frees a holder whose release cannot be confirmed, or is deferred at a crash.
func (d *Driver) releaseAddress(call methodCall) (response, error) {
	_, address, err := parseAddress(d.host.Plan(), call)
	offset, isInside := d.host.Plan().ToOffset(address)
	if !isInside {
		return response{}, err
	}
	d.host.AwaitVerification()
	holders, err := d.host.Lookup(request.SelectOffset(offset))
	if err != nil {
		return nil, err
	}
	holder := append(holders, allocator.Allocation{})[0]
	hasPartner, isShared := d.pairs.recordRelease(offset, holder.ID, address)
	// The removal of a network releases its auxiliary addresses, whoever has them by then.
	if origin := d.releases.findOrigin(offset, holder.ID); hasPartner || (!isShared && origin != "" && origin != call.PoolID) {
		return response{}, nil
	}
	isAmbiguous := d.releases.consumeRelease(offset, holder.ID)
	if holder.Kind != container.KindDocker {
		return response{}, nil
	}
	// Docker takes an address off its interface before it releases it.
	isInUse := func() bool {
		isConfigured, err := d.host.IsConfigured(offset)
		return isConfigured || (err != nil && isAmbiguous)
	}
	releaseUnlessInUse := func() {
		if !isInUse() {
			_ = d.releaseHolder(holder.Offset, holder.ID)
		}
	}
	switch delay := holder.RequestedAt + configurationDelay - d.host.Now(); {
	case isAmbiguous && !holder.Namespace.IsKnown():
		if d.host.IsKnownEngine(call.caller) {
			d.releaseIfUnlisted(holder)
		}
	case delay > 0 && !holder.Namespace.IsKnown():
		// Docker can settle only before the next start with this --ip begins, because that waits for the release.
		var isGone func() bool
		if d.releases.isStatic(offset, holder.ID) && d.host.IsKnownEngine(call.caller) {
			isGone = func() bool { return d.host.LacksEndpoint(offset, true) }
		}
		d.releases.deferRelease(offset, holder.ID, delay, isGone, releaseUnlessInUse)
	case isInUse():
		// The kernel may still be destroying the namespace.
		d.releases.deferRelease(offset, holder.ID, configurationDelay, nil, releaseUnlessInUse)
	default:
		err = d.releaseHolder(holder.Offset, holder.ID)
	}
	if err != nil || call.caller.IsDisconnected() {
		d.releases.expectRelease(offset, holder.ID)
	}
	return response{}, err
}

// releaseIfUnlisted releases holder in the background, if neither Docker nor the kernel has its address.
// No request waits for it, because it waits for Docker.
func (d *Driver) releaseIfUnlisted(holder allocator.Allocation) {
	d.releases.inquiries.Go(func() {
		if !d.host.LacksEndpoint(holder.Offset, true) {
			return
		}
		if isConfigured, err := d.host.IsConfigured(holder.Offset); err == nil && !isConfigured {
			_ = d.releaseHolder(holder.Offset, holder.ID)
		}
	})
}
