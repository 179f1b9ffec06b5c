package allocator

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hold"
	"ringlet/internal/core/quarantine"
)

const modelSize = 32

// modelAddress is the obvious form of one address's state. Its methods restate the rules without package hold.
type modelAddress struct {
	holderID                                string
	isOwned, isPinned, isDeferred, isListed bool
	isReserved, isStatic, isShared          bool
	isQuarantined, hasCleanup               bool
	// requestedAt is the time of a static request for the unowned address, or 0.
	requestedAt time.Duration
	// pinEnd is when the pin of the free address expires.
	pinEnd time.Duration
	// quarantinedScanCount counts the scans that began before the quarantine.
	quarantinedScanCount int
	// keepsDelay means that the quarantine follows a reservation, and so starts no reuse delay.
	keepsDelay bool
	// wasReleased means that the quarantine follows the release of an ID.
	wasReleased bool
	delayEnd    time.Duration
}

func (m *modelAddress) isUnused() bool {
	return m.isOwned && m.holderID == "" && !m.isQuarantined && !m.hasCleanup
}

func (m *modelAddress) isFree() bool {
	return m.isUnused() && !m.isReserved && !m.isStatic && !m.isListed
}

// getRank orders the free addresses for an ordinary request.
func (m *modelAddress) getRank(now time.Duration) hold.Tier {
	switch {
	case !m.isFree():
		return hold.TierNever
	case m.isPinned:
		return hold.TierPinned
	case m.isDeferred:
		return hold.TierDeferred
	case m.delayEnd > now:
		return hold.TierDelayed
	default:
		return hold.TierReady
	}
}

func (m *modelAddress) permitsClaim(request Request) bool {
	isUsedElsewhere := m.isQuarantined || m.isListed
	isAvailable := m.isOwned && m.holderID == "" && !m.isReserved && !m.hasCleanup
	return isAvailable && (!m.isShared || !request.IsStatic) && (!isUsedElsewhere || request.IsConfigured)
}

// modelRun applies the same random operations to an allocator and to the model.
type modelRun struct {
	*testing.T
	*fixture
	random    *rand.Rand
	addresses [modelSize]modelAddress
	// unreservedScanCount is scanCount at the latest end of a reservation.
	scanCount, unreservedScanCount int
	// ticket is that of the running scan, if any.
	ticket *quarantine.Ticket
}

func (r *modelRun) drawSpan() block.Span {
	first := r.random.Uint32N(modelSize)
	return block.NewSpan(first, min(modelSize, first+1+r.random.Uint32N(5)))
}

func (r *modelRun) drawBool() bool { return r.random.IntN(2) == 0 }

func (r *modelRun) updateSpan(span block.Span, update func(*modelAddress)) {
	for offset := span.First; offset < span.End; offset++ {
		update(&r.addresses[offset])
	}
}

func (r *modelRun) findID(id string) int {
	return slices.IndexFunc(r.addresses[:], func(address modelAddress) bool { return address.holderID == id })
}

func (r *modelRun) beginQuarantine(address *modelAddress, keepsDelay bool) {
	address.wasReleased, address.holderID = address.holderID != "", ""
	address.isQuarantined, address.quarantinedScanCount, address.keepsDelay = true, r.scanCount, keepsDelay
}

// listCandidates returns the addresses that request may get.
func (r *modelRun) listCandidates(request Request) (candidates []int) {
	if existing := r.findID(request.ID); existing >= 0 {
		if request.IsClaim && existing != int(request.Offset) {
			return nil
		}
		return []int{existing}
	}
	if request.IsClaim {
		if r.addresses[request.Offset].permitsClaim(request) {
			return []int{int(request.Offset)}
		}
		return nil
	}
	bestRank, bestDelayEnd := hold.TierNever, time.Duration(0)
	for offset, address := range r.addresses {
		rank, delayEnd := address.getRank(r.now), max(address.delayEnd, r.now)
		isAllowed := request.Allowed == nil || request.Allowed.Contains(block.Offset(offset))
		isProtected := rank == hold.TierPinned && r.now < address.pinEnd
		if isProtected {
			// An expired pin precedes all others.
			delayEnd += PinLifetime
		}
		switch {
		case !isAllowed || rank == hold.TierNever || (isProtected && !request.AcceptsPinned):
		case rank < bestRank || (rank == bestRank && delayEnd < bestDelayEnd):
			candidates, bestRank, bestDelayEnd = []int{offset}, rank, delayEnd
		case rank == bestRank && delayEnd == bestDelayEnd:
			candidates = append(candidates, offset)
		}
	}
	return candidates
}

func (r *modelRun) checkAllocate(request Request) {
	candidates := r.listCandidates(request)
	allocation, err := r.Allocate(request)
	if len(candidates) == 0 {
		require.Error(r, err, "%+v", request)
		return
	}
	require.NoError(r, err, "%+v", request)
	require.Contains(r, candidates, int(allocation.Offset), "%+v", request)
	address := &r.addresses[allocation.Offset]
	require.Equal(r, address.holderID == "", allocation.IsNew)
	if allocation.IsNew {
		address.holderID, address.isQuarantined, address.isPinned, address.isDeferred, address.delayEnd = request.ID, false, false, false, 0
	}
	address.isPinned = address.isPinned || (request.IsStatic && address.isOwned)
}

func (r *modelRun) requestAddress(offset block.Offset, isRefused bool) {
	_, cancel := r.PinOnAdoption(offset)
	if address := &r.addresses[offset]; isRefused {
		cancel()
		address.requestedAt = 0
	} else if !address.isOwned {
		address.requestedAt = r.now
	}
}

func (r *modelRun) adoptSpan(span block.Span) {
	r.Adopt(span)
	hasUnrequested := false
	r.updateSpan(span, func(address *modelAddress) { hasUnrequested = hasUnrequested || address.requestedAt == 0 })
	r.updateSpan(span, func(address *modelAddress) {
		if address.requestedAt > 0 && (!hasUnrequested || r.now < address.requestedAt+PinLifetime) {
			address.isPinned, address.pinEnd = true, r.now+PinLifetime
			if address.holderID == "" {
				address.delayEnd = r.now + reuseDelay
			}
		}
		address.isOwned, address.requestedAt = true, 0
	})
}

func (r *modelRun) checkDisown(span block.Span, isForced bool) {
	isTransferable, hasOwned := true, false
	r.updateSpan(span, func(address *modelAddress) {
		isTransferable, hasOwned = isTransferable && address.isUnused(), hasOwned || address.isOwned
	})
	if isForced {
		r.Revoke(span)
	} else {
		require.Equal(r, isTransferable, r.Relinquish(span))
	}
	if isTransferable || (isForced && hasOwned) {
		r.updateSpan(span, func(address *modelAddress) {
			address.isOwned, address.isPinned, address.isDeferred, address.delayEnd = false, false, false, 0
		})
	}
}

// advanceScan begins a scan, or finishes the running one.
func (r *modelRun) advanceScan(configured *block.Set, isComplete bool) {
	if r.ticket == nil {
		r.ticket = new(r.Quarantine.BeginScan())
		r.scanCount++
		return
	}
	r.Quarantine.FinishScan(*r.ticket, configured, isComplete)
	r.ticket = nil
	// The addresses of ended reservations pass together, so the newest of them delays all.
	isLatestUnreservedOld := r.unreservedScanCount < r.scanCount
	for offset := range r.addresses {
		address := &r.addresses[offset]
		isFound := configured.Contains(block.Offset(offset)) && (!address.isReserved || (address.isQuarantined && address.wasReleased))
		switch {
		case address.holderID != "":
		case isFound && (!address.isQuarantined || address.keepsDelay):
			r.beginQuarantine(address, false)
		case isFound || !isComplete || !address.isQuarantined:
		case address.keepsDelay:
			address.isQuarantined = !isLatestUnreservedOld
		case address.quarantinedScanCount < r.scanCount && !address.hasCleanup:
			address.isQuarantined = false
			if address.isOwned {
				address.delayEnd = r.now + reuseDelay
			}
		}
	}
}

// updateExclusions runs update, which may end a reservation or a listing.
func (r *modelRun) updateExclusions(update func(offset block.Offset, address *modelAddress)) {
	for offset := range r.addresses {
		address := &r.addresses[offset]
		wasFree := address.isFree()
		update(block.Offset(offset), address)
		if !wasFree && address.isFree() {
			r.beginQuarantine(address, true)
			r.unreservedScanCount = r.scanCount
		}
	}
}

func (r *modelRun) applyPlan(plan *block.Plan) {
	r.SetPlan(plan)
	r.updateExclusions(func(offset block.Offset, address *modelAddress) {
		reservation, _ := plan.LookupReservation(offset)
		address.isReserved, address.isStatic, address.isShared = plan.IsReserved(offset), reservation.IsStatic, reservation.IsShared
	})
}

func (r *modelRun) changePlan() {
	prefix := netip.PrefixFrom(r.Plan().ToAddress(4+r.random.Uint32N(modelSize-4)), 32-r.random.IntN(3)).Masked()
	change := block.Change{Reserved: &block.Reservation{Prefix: prefix, IsStatic: r.drawBool()}}
	change.Reserved.IsShared = change.Reserved.IsStatic && prefix.IsSingleIP()
	if reservations := r.Plan().Reservations; len(reservations) > r.random.IntN(4) {
		change = block.Change{Unreserved: reservations[r.random.IntN(len(reservations))].Prefix}
	}
	if plan, err := r.Plan().Apply(change); err == nil && plan != nil {
		r.applyPlan(plan)
	}
}

// checkRestart replays the log and a snapshot. Both must keep each hold whose Storage is hold.Logged.
func (r *modelRun) checkRestart() {
	var snapshot fixture
	r.CaptureSnapshot(func() {}).EmitEntries(func(kind env.EntryKind, payload []byte) { snapshot.Append(kind, payload) })
	for _, entries := range [][]logEntry{r.entries, snapshot.entries} {
		restored := newFixture(r.T)
		restored.Quarantine.EnableGate(func(bool) {})
		restored.SetPlan(r.Plan())
		for _, entry := range entries {
			require.NoError(r, restored.Restore(entry.kind, entry.payload))
		}
		require.NoError(r, restored.CheckInvariants())
		for index, address := range r.addresses {
			offset := block.Offset(index)
			allocation, _ := restored.LookupOffset(offset)
			require.Equal(r, []any{address.holderID, address.isOwned}, []any{allocation.ID, restored.holds.IsOwned(offset)})
			require.Equal(r, address.requestedAt > 0, r.HasHold(hold.Requested, offset))
			for reason := range hold.ReasonCount {
				isRestored := restored.HasHold(reason, offset)
				switch storage := reason.GetRule().Storage; {
				case reason == hold.Quarantined:
					// A replay also quarantines the releases that have passed, and the first scan finds the other entries again.
					require.True(r, isRestored || !address.isQuarantined || !address.wasReleased, "offset %d", offset)
				case storage == hold.Logged:
					require.Equal(r, r.HasHold(reason, offset), isRestored, "%s at offset %d", reason, offset)
				case storage == hold.External:
					require.False(r, isRestored, "%s at offset %d", reason, offset)
				}
			}
		}
	}
}

func (r *modelRun) runOperation() {
	id, span := fmt.Sprint(r.random.IntN(16)), r.drawSpan()
	switch choice := r.random.IntN(100); {
	case choice < 15:
		r.checkAllocate(Request{ID: id, AcceptsPinned: r.drawBool()})
	case choice < 22:
		r.checkAllocate(Request{ID: id, AcceptsPinned: r.drawBool(), Allowed: block.NewSet(span, r.drawSpan())})
	case choice < 37:
		r.checkAllocate(Request{ID: id, IsClaim: true, Offset: span.First, IsStatic: r.drawBool(), IsConfigured: r.drawBool()})
	case choice < 57:
		offset := r.findID(id)
		_, isReleased := r.Release(id)
		require.Equal(r, offset >= 0, isReleased)
		if isReleased {
			r.addresses[offset].pinEnd = r.now + PinLifetime
			r.beginQuarantine(&r.addresses[offset], false)
		}
	case choice < 66:
		r.adoptSpan(span)
	case choice < 71:
		r.checkDisown(span, r.random.IntN(4) == 0)
	case choice < 74:
		r.requestAddress(span.First, r.random.IntN(3) == 0)
	case choice < 76:
		r.SetCleanupHolds(block.NewSet(block.NewSpan(span.First, span.First+1)))
		r.updateExclusions(func(offset block.Offset, address *modelAddress) { address.hasCleanup = offset == span.First })
	case choice < 90:
		r.advanceScan(block.NewSet(span), r.random.IntN(8) > 0)
	case choice < 94:
		r.changePlan()
	case choice < 96:
		r.SetListedHolders(map[block.Offset]string{span.First: "peer"})
		r.updateExclusions(func(offset block.Offset, address *modelAddress) { address.isListed = offset == span.First })
	case choice < 99:
		r.SetDeferred([]block.Span{span})
		r.updateExclusions(func(offset block.Offset, address *modelAddress) { address.isDeferred = span.Contains(offset) })
	default:
		r.checkRestart()
	}
}

func (r *modelRun) compareSpace() {
	require.NoError(r, r.CheckInvariants())
	space := r.CopySpace()
	onDemand, always := r.FilterTransferable(space.Owned, hold.TransferOnDemand), r.FilterTransferable(space.Owned, hold.TransferAlways)
	for index, address := range r.addresses {
		offset, freeSets := block.Offset(index), space.ListFreeSets()
		tier := slices.IndexFunc(freeSets[:], func(free *block.Set) bool { return free.Contains(offset) })
		staysLocal := address.isStatic || address.isPinned || address.isDeferred || address.delayEnd > r.now
		expected := [...]bool{address.isFree(), address.isQuarantined, address.isUnused(), address.isUnused() && !staysLocal}
		actual := [...]bool{tier >= 0, r.HasHold(hold.Quarantined, offset), onDemand.Contains(offset), always.Contains(offset)}
		if expected != actual || (tier >= 0 && hold.Tier(tier) != address.getRank(r.now)) {
			r.Fatalf("offset %d has tier %d and %v, expected %v for %+v", offset, tier, actual, expected, address)
		}
	}
}

func TestAllocatorAgreesWithAPerAddressModel(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := &modelRun{T: t, fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0))}
			r.Quarantine.EnableGate(func(bool) {})
			r.applyPlan(r.Plan())
			r.advanceScan(nil, true)
			r.advanceScan(block.NewSet(), true)
			for range 400 {
				r.now += time.Duration(1+r.random.IntN(2000)) * time.Millisecond
				if r.random.IntN(50) == 0 {
					r.now += PinLifetime
				}
				r.runOperation()
				r.compareSpace()
			}
		})
	}
}
