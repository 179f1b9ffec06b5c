package handover

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hold"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// fleetReturnRate limits the fragments that all hosts together return per
	// second, because each is gossiped to every host.
	fleetReturnRate = 250
	// maxBatchSize limits the fragments of one round.
	maxBatchSize = 32
	// A host that owns at most maxTidyCIDRCount CIDRs returns only whole ranges.
	maxTidyCIDRCount = 4
	// maxExportShareCount limits a fragment for another site, in hosts' shares of the site's surplus.
	// It is also the mean number of rounds that such a fragment waits.
	maxExportShareCount = 4
	// recentReturnCount covers the rounds of a cycle in which two hosts exchange fragments.
	recentReturnCount = 4 * maxBatchSize
	// An idle host looks for fragments only if one in changeDivisor of the ring's ranges has changed since the last round.
	// Each return can leave another host a fragment, and the last of those rounds would gain almost nothing.
	changeDivisor = 8
	// maxSmallRingSize is the range count up to which one return is worth a round.
	maxSmallRingSize = 128
)

// Policy says what the host can do without.
type Policy interface {
	// CountRetained returns the free addresses that the host needs itself.
	CountRetained() int
	// CountExportable returns the free addresses that it may give to other sites.
	CountExportable() int
	// IsScarce reports whether free addresses are about to move on demand anyway.
	IsScarce() bool
	// IsReachable reports whether nearly all active hosts of domain are known to be in reach.
	IsReachable(domain hostid.Domain) bool
}

// Defragmenter merges the host's adjacent ranges, and returns unused fragments to
// the owners next to them. No return adds a range or a CIDR, and each removes one
// or the other. That holds only for a complete return that crosses no other, so mayReturn
// and hasSlowExport also limit the repetitions, and an idle fleet comes to rest.
//
// A return is only a record, which gossip delivers, so it needs no dial. It skips a drained
// host, and a domain that is partly out of reach, where it could strand the addresses.
type Defragmenter struct {
	host            *transfer.Host
	sender          *transfer.Sender
	policy          Policy
	timer           *roundTimer
	scaledHostCount int
	// polledCounts are those of the last pollActivity.
	polledCounts allocator.Counts
	lastRoundAt  time.Duration
	// credit is the number of fragments that the host's share of fleetReturnRate allows.
	credit float64
	// recentReturns holds up to recentReturnCount returns since the host's containers last changed.
	recentReturns []pastReturn
	// hasSlowExport means that a return to another site has outlasted roundDelay since the host's containers last changed.
	// Such returns cross those of the recipient, and a stall truncates them to a trial batch, which can add a range.
	hasSlowExport bool
	// isFinished means that the last round has left no fragment for later. lastUsage is that
	// round's, and changeCount counts the ring's changes since.
	isFinished  bool
	lastUsage   usage
	changeCount int
}

// usage holds the counts that a return changes on neither host.
type usage struct {
	createdCount            uint64
	heldCount, unreadyCount int
}

// fragment is a span without containers, and the adjacent owner that should have it.
type fragment struct {
	span      block.Span
	recipient hostid.ID
}

// pastReturn is a fragment that the host has returned while it owned ownedCount addresses.
type pastReturn struct {
	fragment
	ownedCount int
}

// NewDefragmenter returns a Defragmenter that is idle until Schedule. It shares
// fleetReturnRate with the other members, or with scaledHostCount hosts if that is more.
func NewDefragmenter(host *transfer.Host, sender *transfer.Sender, policy Policy, scaledHostCount int) *Defragmenter {
	d := &Defragmenter{host: host, sender: sender, policy: policy, scaledHostCount: scaledHostCount}
	d.timer = newRoundTimer(host.Environment, d)
	// A round publishes the pins as it merges the ranges.
	host.Allocator.SetPinHandler(d.ScheduleRound)
	host.State.Subscribe(func(change replica.Change) {
		// A neighbor's change can complete the other half of one of the host's CIDRs.
		if len(change.Changed) > 0 {
			d.changeCount += len(change.Changed)
			d.timer.recordRingChange()
		}
	})
	return d
}

// ScheduleRound must follow every change of the host's free addresses, and of the member tables.
func (d *Defragmenter) ScheduleRound() { d.timer.scheduleRound() }

func (d *Defragmenter) pollActivity() bool {
	previous := d.polledCounts
	d.polledCounts = d.host.Allocator.Counts()
	isActive := d.polledCounts.Created != previous.Created || d.polledCounts.Held != previous.Held
	if isActive {
		d.recentReturns, d.hasSlowExport = nil, false
	}
	return isActive
}

// mergeRanges also publishes the pins, which can change without any count.
func (d *Defragmenter) mergeRanges() {
	if d.host.Allocator.Mode() == allocator.Open {
		d.host.Owner.Coalesce()
	}
}

func (d *Defragmenter) runRound(waitDuration time.Duration) {
	defer d.host.Owner.RewriteDueRanges()
	if d.host.Allocator.Mode() != allocator.Open {
		return
	}
	d.host.Owner.Coalesce()
	now, returnRate := d.host.Now(), d.computeReturnRate()
	d.credit = min(d.credit+returnRate*min(now-d.lastRoundAt, max(waitDuration, maxRoundWait)).Seconds(), maxBatchSize)
	d.lastRoundAt = now
	counts, rangeCount := d.host.Allocator.Counts(), d.host.State.Ring().CountRanges()
	current := usage{counts.Created, counts.Held, counts.Free - counts.Ready}
	var fragments []fragment
	if !d.isFinished || current != d.lastUsage || rangeCount <= maxSmallRingSize || changeDivisor*d.changeCount >= rangeCount {
		fragments, d.isFinished = d.selectFragments()
		d.isFinished = d.isFinished && len(fragments) <= int(d.credit)
	}
	d.lastUsage, d.changeCount = current, 0
	if len(fragments) == 0 {
		d.credit = min(d.credit, 1)
		return
	}
	if d.credit < 1 {
		d.ScheduleRound()
		return
	}
	d.returnFragments(fragments[:min(len(fragments), int(d.credit))])
}

// computeReturnRate returns the host's share of fleetReturnRate. It follows the host's share of
// the ring's ranges, so that the few fragmented hosts of a large fleet are not held back.
func (d *Defragmenter) computeReturnRate() float64 {
	rangeCount, memberCount := 0, d.host.CountMembers()
	for range d.host.Allocator.CopySpace().Owned.Spans() {
		rangeCount++
	}
	scale := float64(memberCount) / float64(max(memberCount, d.scaledHostCount))
	return fleetReturnRate * scale * float64(rangeCount) / float64(d.host.State.Ring().CountRanges())
}

// returnFragments makes all transfers in one event, so that they share one fsync and
// one quorum write. A return changes the ring, which schedules the next round.
func (d *Defragmenter) returnFragments(fragments []fragment) {
	startedAt := d.host.Now()
	for _, selected := range fragments {
		d.sender.WriteGrants(block.NewSet(selected.span), ownership.Recipient{ID: selected.recipient}, func(transfer.Grant, bool) {
			if !d.host.IsOwnDomain(selected.recipient.Domain) && d.host.Now()-startedAt > roundDelay {
				d.hasSlowExport = true
			}
		})
		d.recentReturns = append(d.recentReturns, pastReturn{selected, d.polledCounts.Owned})
	}
	d.recentReturns = slices.Delete(d.recentReturns, 0, max(0, len(d.recentReturns)-recentReturnCount))
	d.host.Counters["refill.fragments_returned"] += uint64(len(fragments))
	d.credit -= float64(len(fragments))
}

// selectFragments returns the fragments that the host can spare, whole ranges first.
// It keeps half of its free addresses, and enough that it needs no refill soon.
// Addresses in their reuse delay show recent demand, so they stay, as do
// pinned and static ones, whose containers must be able to restart in a split.
// isComplete is false if a fault or a lack of totals may have prevented a return.
func (d *Defragmenter) selectFragments() (fragments []fragment, isComplete bool) {
	if isComplete = d.sender.CanTrade() && !d.policy.IsScarce(); !isComplete {
		return nil, false
	}
	space := d.host.Allocator.CopySpace()
	movable := d.host.Allocator.FilterTransferable(space.Owned, hold.TransferAlways)
	movable.Subtract(d.host.Owner.CollectLocked())
	movable.Subtract(d.sender.CollectQueued())
	// The neighbor of a named pool's fragment may not use that pool.
	ordinary := d.host.ViewSpace().CopySpace()
	movable.And(&ordinary.Owned.Bitmap)
	freeCount := ordinary.Ready.Count() + ordinary.Delayed.Count()
	spareCount, exportableCount := min(freeCount/2, freeCount-3*d.policy.CountRetained()/2), d.policy.CountExportable()
	drained := epoch.CollectDrainedNodes(d.host.State.Epochs())
	selectFrom := func(spans []block.Span, findRecipient func(block.Span, epoch.DrainedNodes) (hostid.ID, bool)) {
		slices.SortStableFunc(spans, func(first, second block.Span) int { return cmp.Compare(first.Count(), second.Count()) })
		for _, span := range spans {
			if span.Count() > spareCount || movable.CountInSpan(span) < span.Count() {
				continue
			}
			recipient, found := findRecipient(span, drained)
			if !found || !d.mayReturn(fragment{span, recipient}) {
				continue
			}
			if !d.policy.IsReachable(recipient.Domain) {
				isComplete = false
				continue
			}
			if !d.host.IsOwnDomain(recipient.Domain) && !d.drawExport(span.Count(), &exportableCount) {
				continue
			}
			fragments, spareCount = append(fragments, fragment{span, recipient}), spareCount-span.Count()
			space.Owned.RemoveSpan(span)
		}
	}
	ranges := slices.Collect(space.Owned.Spans())
	selectFrom(ranges, d.findAdjacentOwner)
	// A founder's share stays as it is until it is used.
	if cidrs := space.Owned.ListAligned(); len(cidrs) > maxTidyCIDRCount && (len(ranges) > 1 || !space.Held.IsEmpty()) {
		selectFrom(cidrs, d.findSiblingOwner)
	}
	return fragments, isComplete
}

// drawExport reports whether this round may export count addresses, and subtracts them from exportableCount, the host's
// share. A larger count within the site's surplus goes with the probability at which the mean export equals that share.
func (d *Defragmenter) drawExport(count int, exportableCount *int) bool {
	share := *exportableCount
	if d.hasSlowExport || !d.sender.CanExport() || count > share*maxExportShareCount ||
		(count > share && count > share*len(d.host.ListActiveNodes(d.host.Member.Self().Domain))) {
		return false
	}
	*exportableCount = max(0, share-count)
	if count > share && d.host.Random.IntN(count) >= share {
		d.ScheduleRound()
		return false
	}
	return true
}

// mayReturn allows the same pastReturn once, or twice to a lower node. Of two neighbors whose
// simultaneous returns only swap two fragments, the higher node thus makes the last alone.
func (d *Defragmenter) mayReturn(selected fragment) bool {
	repeated := pastReturn{selected, d.polledCounts.Owned}
	index := slices.Index(d.recentReturns, repeated)
	return index < 0 || (selected.recipient.Node < d.host.Member.Self().Node && !slices.Contains(d.recentReturns[index+1:], repeated))
}

// findAdjacentOwner prefers the own domain, and then the lower neighbor, which allocates from span last.
func (d *Defragmenter) findAdjacentOwner(span block.Span, drained epoch.DrainedNodes) (hostid.ID, bool) {
	owners := slices.DeleteFunc(d.host.ListAdjacentOwners(span), func(id hostid.ID) bool { return drained.Contains(id.Node) })
	if len(owners) == 0 {
		return hostid.ID{}, false
	}
	return owners[max(0, slices.IndexFunc(owners, func(id hostid.ID) bool { return d.host.IsOwnDomain(id.Domain) }))], true
}

// findSiblingOwner returns the active peer that owns all of the CIDR which, with
// part, forms a CIDR of twice the size.
func (d *Defragmenter) findSiblingOwner(part block.Span, drained epoch.DrainedNodes) (owner hostid.ID, found bool) {
	size := block.Offset(part.Count())
	for record := range d.host.State.Ring().Ranges(block.NewSpan(part.First^size, part.First^size+size)) {
		if found && record.Owner != owner {
			return owner, false
		}
		owner, found = record.Owner, true
	}
	return owner, found && d.host.IsActivePeer(owner) && !drained.Contains(owner.Node)
}
