package handover

import (
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hold"
	"ringlet/internal/protocol/ownership"
)

// retirementInterval separates the handovers of a retiring host, so that the addresses of many stopped containers
// share one.
const retirementInterval = time.Second

// SetRetiring follows the start or end of a drain. A retiring host gives each free address to a peer of its site, and orders
// space only for a waiting request. Unlike Drain, it keeps its allocator open.
func (d *Drainer) SetRetiring(isRetiring bool) {
	if isRetiring == d.sender.IsRetiring {
		return
	}
	d.sender.IsRetiring, d.retirementRoundCount = isRetiring, 0
	d.retirementTask.Cancel()
	if isRetiring {
		d.retirementTask.Reschedule(0)
	}
	d.handleDemandChange()
}

// CollectSurplus returns the addresses that a retiring host has yet to give away. They include the unused ones of a
// static reservation, whose next claim would otherwise wait for the host's reclaim.
func (d *Drainer) CollectSurplus() *block.Set {
	unused := d.host.Allocator.FilterTransferable(d.host.Allocator.CopySpace().Owned, hold.TransferOnDemand)
	return unused.CopyDifference(d.sender.CollectQueued()).CopyDifference(d.host.Owner.CollectLocked())
}

func (d *Drainer) offerSurplus() {
	d.retirementTask.Reschedule(retirementInterval)
	// A leave uses the same consentPoll.
	if d.sender.IsDraining || !d.sender.CanGive() || d.CollectSurplus().IsEmpty() {
		return
	}
	// The site keeps its space for a split.
	isInSite := func(newest *epoch.Epoch) bool {
		return newest.Site == d.host.State.Epoch(d.host.Member.Self().Domain).Site
	}
	d.retirementRoundCount++
	candidates := slices.DeleteFunc(d.listCandidates(d.retirementRoundCount, isInSite), epoch.CollectDrainedNodes(d.host.State.Epochs()).Contains)
	d.consents.collectConsent(candidates, func(recipients []ownership.Recipient) {
		if d.sender.IsRetiring && len(recipients) > 0 {
			d.distributeSpace(d.CollectSurplus(), recipients)
		}
	})
}
