package oldallocator_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hold"
	"ringlet/internal/core/quarantine"
	old "ringlet/internal/testing/oldallocator"
)

var seedCount = flag.Uint64("seeds", 40, "the number of random histories")

const (
	offsetCount = 48
	// No sum of steps equals a timeout, and the clock reads of one operation take under a microsecond.
	timeStep   = 7003 * time.Microsecond
	reuseDelay = 30*time.Second + 500*time.Microsecond
)

type logEntry struct {
	kind    env.EntryKind
	payload string
}

// recorder is the loop and the log of one allocator. No two reads of its clock are equal, so no two delays are.
type recorder struct {
	env.Loop
	now     time.Duration
	entries []logEntry
	events  []string
}

func (r *recorder) Now() time.Duration   { r.now++; return r.now }
func (r *recorder) Post(callback func()) { callback() }

func (r *recorder) Append(kind env.EntryKind, payload []byte) uint64 {
	r.entries = append(r.entries, logEntry{kind, string(payload)})
	return uint64(len(r.entries))
}

func (r *recorder) newCallback(name string) func() {
	return func() { r.events = append(r.events, name) }
}

type comparison struct {
	*testing.T
	random         *rand.Rand
	now            time.Duration
	oldLog, newLog *recorder
	old            *old.Allocator
	new            *allocator.Allocator
	plan           *block.Plan
	boot           uint64
	hasGate        bool
	// pending holds the second halves of the running scan and search, and of a claim.
	finishScan, finishSearch, cancelPin func()
	outcomes                            map[string]int
}

var (
	durationPattern = regexp.MustCompile(`(RequestedAt|Since):[0-9hmµns.]+`)
	hostNamespace   = container.Namespace{Inode: 1}
)

func (c *comparison) requireSame(label string, oldValue, newValue any) {
	c.Helper()
	format := func(value any) string {
		return durationPattern.ReplaceAllStringFunc(fmt.Sprintf("%+v", value), func(field string) string {
			name := durationPattern.FindStringSubmatch(field)[1]
			duration, err := time.ParseDuration(field[len(name)+1:])
			require.NoError(c, err)
			return name + duration.Truncate(time.Microsecond).String()
		})
	}
	require.Equal(c, format(oldValue), format(newValue), label)
}

// restart replaces both allocators. Each replays the entries that the other has written.
func (c *comparison) restart(oldEntries, newEntries []logEntry) {
	c.oldLog, c.newLog = &recorder{now: c.now, entries: oldEntries}, &recorder{now: c.now, entries: newEntries}
	addresses := c.plan.Entries[0].Block
	c.old, c.new = old.New(addresses, reuseDelay, c.oldLog, c.oldLog), allocator.New(addresses, reuseDelay, c.newLog, c.newLog)
	if c.hasGate {
		c.old.EnableGate(func(isUrgent bool) { c.oldLog.newCallback(fmt.Sprint("scan ", isUrgent))() })
		c.new.EnableGate(func(isUrgent bool) { c.newLog.newCallback(fmt.Sprint("scan ", isUrgent))() })
		c.old.SetHostNamespace(old.Namespace(hostNamespace))
		c.new.SetHostNamespace(hostNamespace)
		c.old.SetPassSync(func(sequence uint64) { c.oldLog.newCallback(fmt.Sprint("sync ", sequence))() })
		c.new.SetPassSync(func(sequence uint64) { c.newLog.newCallback(fmt.Sprint("sync ", sequence))() })
	}
	c.old.SetPlan(c.plan)
	c.new.SetPlan(c.plan)
	for _, entry := range newEntries {
		if entry.kind&env.ComponentMask == env.AttributeEntries {
			require.NoError(c, c.old.RestoreAttributes(entry.kind, []byte(entry.payload)))
		} else {
			require.NoError(c, c.old.Restore(entry.kind, []byte(entry.payload)))
		}
	}
	for _, entry := range oldEntries {
		require.NoError(c, c.new.Restore(entry.kind, []byte(entry.payload)))
	}
	c.old.SetBoot(old.Boot(c.boot))
	c.new.SetBoot(container.Boot(c.boot))
	c.old.SaveAttributes()
	c.old.ResumeChangeCount()
	c.new.ResumeChangeCount()
	c.old.SetMode(old.Open)
	c.new.SetMode(allocator.Open)
	c.finishScan, c.finishSearch, c.cancelPin = nil, nil, func() {}
	// The order of a snapshot's entries fixes how often a replay asks for a scan.
	c.requireSame("last request for a scan", append([]string{""}, c.oldLog.events...)[len(c.oldLog.events)], append([]string{""}, c.newLog.events...)[len(c.newLog.events)])
	c.oldLog.events, c.newLog.events = nil, nil
}

func (c *comparison) drawOffset() block.Offset { return c.random.Uint32N(offsetCount) }

func (c *comparison) drawSpan() block.Span {
	first := c.drawOffset()
	return block.NewSpan(first, first+1+c.random.Uint32N(6))
}

func (c *comparison) drawSet() *block.Set {
	offsets := block.NewSet()
	for range c.random.IntN(3) {
		offsets.AddSpan(c.drawSpan())
	}
	return offsets
}

func (c *comparison) drawBool() bool { return c.random.IntN(2) == 0 }

func (c *comparison) drawID() string { return fmt.Sprint("id-", c.random.IntN(24)) }

// allocateOld is the former callers' choice among the five entry points.
func (c *comparison) allocateOld(request allocator.Request) (allocation old.Allocation, err error) {
	if request.IsConfigured {
		defer c.old.PermitClaim(request.ID, request.Offset)()
	}
	switch {
	case request.IsStatic:
		return c.old.ClaimAndPin(request.ID, request.Offset)
	case request.IsClaim:
		return c.old.Claim(request.ID, request.Offset)
	case request.AcceptsPinned:
		// The old sequence of two calls asked for a scan even if the second succeeded.
		if counts := c.old.Counts(); request.Allowed == nil && counts.Free == counts.Pinned+counts.Deferred && counts.Free > 0 {
			return c.old.AllocatePinned(request.ID, nil)
		}
		request.AcceptsPinned = false
		if allocation, err = c.allocateOld(request); err != nil {
			if pinned, pinnedErr := c.old.AllocatePinned(request.ID, request.Allowed); pinnedErr == nil {
				return pinned, nil
			}
		}
		return allocation, err
	case request.Allowed != nil:
		return c.old.AllocateIn(request.ID, request.Allowed)
	default:
		return c.old.Allocate(request.ID)
	}
}

func (c *comparison) compareAllocate(request allocator.Request) {
	oldAllocation, oldErr := c.allocateOld(request)
	newAllocation, newErr := c.new.Allocate(request)
	c.requireSame(fmt.Sprintf("%+v", request), []any{oldAllocation, oldErr}, []any{newAllocation, newErr})
	c.outcomes[regexp.MustCompile(`[0-9./]+`).ReplaceAllString(fmt.Sprint(request.IsClaim, " ", newErr), "N")]++
	if newErr != nil || c.drawBool() {
		return
	}
	namespace := container.Namespace{Inode: c.random.Uint64N(4)}
	kind := container.Kind(c.random.IntN(5))
	c.requireSame("attributes",
		c.old.SetAttributes(oldAllocation, old.Attributes{Namespace: old.Namespace(namespace), Kind: old.Kind(kind)}),
		c.new.SetAttributes(newAllocation, container.Attributes{Namespace: namespace, Kind: kind}))
}

func (c *comparison) advanceScan() {
	if finish := c.finishScan; finish != nil {
		c.finishScan = nil
		finish()
		return
	}
	oldTicket, newTicket := c.old.BeginScan(), c.new.BeginScan()
	c.requireSame("ticket",
		[]any{oldTicket.Located, oldTicket.Attachable, oldTicket.Unlocated, oldTicket.Gated, oldTicket.Assigned, oldTicket.Unseen,
			oldTicket.IsAwaited, oldTicket.IsExhaustive, oldTicket.IsSearchAwaited, len(oldTicket.Commands)},
		[]any{newTicket.Located, newTicket.Attachable, newTicket.Unlocated, newTicket.Gated, newTicket.Assigned, newTicket.Unseen,
			newTicket.IsAwaited, newTicket.IsExhaustive, newTicket.IsSearchAwaited, len(newTicket.Commands)})
	c.finishScan = func() {
		configured, isComplete := c.drawSet(), c.random.IntN(8) > 0
		oldTicket.IsSearchPending = c.random.IntN(4) == 0
		newTicket.IsSearchPending = oldTicket.IsSearchPending
		c.requireSame("remaining", c.old.FinishScan(oldTicket, configured, isComplete), c.new.FinishScan(newTicket, configured, isComplete))
	}
}

func (c *comparison) changePlan() {
	prefix := netip.PrefixFrom(c.plan.ToAddress(c.drawOffset()), 32-c.random.IntN(3)).Masked()
	change := block.Change{Reserved: &block.Reservation{Prefix: prefix, IsStatic: c.drawBool()}}
	change.Reserved.IsShared = change.Reserved.IsStatic && prefix.IsSingleIP() && prefix.Addr() != c.plan.Entries[0].Block.Gateway && prefix.Addr() != c.plan.ToAddress(0)
	if reservations := c.plan.Reservations; len(reservations) > c.random.IntN(4) {
		change = block.Change{Unreserved: reservations[c.random.IntN(len(reservations))].Prefix}
	}
	if plan, err := c.plan.Apply(change); err == nil && plan != nil {
		c.plan = plan
		c.old.SetPlan(plan)
		c.new.SetPlan(plan)
	}
}

func (c *comparison) captureSnapshots() (oldEntries, newEntries []logEntry) {
	var oldSnapshot, newSnapshot recorder
	c.old.CaptureSnapshot(func() {}).EmitEntries(func(kind env.EntryKind, payload []byte) { oldSnapshot.Append(kind, payload) })
	c.new.CaptureSnapshot(func() {}).EmitEntries(func(kind env.EntryKind, payload []byte) { newSnapshot.Append(kind, payload) })
	require.Equal(c, oldSnapshot.entries, newSnapshot.entries, "snapshot")
	return oldSnapshot.entries, newSnapshot.entries
}

func (c *comparison) runOperation() {
	id, offset, span := c.drawID(), c.drawOffset(), c.drawSpan()
	switch choice := c.random.IntN(100); {
	case choice < 20:
		request := allocator.Request{ID: id, AcceptsPinned: c.random.IntN(4) == 0}
		if c.random.IntN(3) == 0 {
			request.Allowed = c.drawSet()
		}
		c.compareAllocate(request)
	case choice < 32:
		// Without a gate, the old PermitClaim did nothing.
		c.compareAllocate(allocator.Request{ID: id, IsClaim: true, Offset: offset, IsStatic: c.drawBool(), IsConfigured: c.hasGate && c.random.IntN(4) == 0})
	case choice < 50:
		c.requireSame("release", fmt.Sprint(c.old.Release(id)), fmt.Sprint(c.new.Release(id)))
	case choice < 52:
		oldHolder, _ := c.old.LookupOffset(offset)
		newHolder, _ := c.new.LookupOffset(offset)
		c.requireSame("release for a claim", c.old.ReleaseForClaim(oldHolder, id), c.new.ReleaseForClaim(newHolder, id))
	case choice < 59:
		c.old.Adopt(span)
		c.new.Adopt(span)
	case choice < 62:
		c.requireSame("relinquish", c.old.Relinquish(span), c.new.Relinquish(span))
	case choice < 63:
		c.old.Revoke(span)
		c.new.Revoke(span)
	case choice < 77:
		if c.hasGate {
			c.advanceScan()
		}
	case choice < 79:
		if finish := c.finishSearch; finish != nil {
			c.finishSearch = nil
			finish()
		} else if c.hasGate {
			oldFinish, newFinish, needsScan := c.old.BeginSearch(), c.new.BeginSearch(), c.drawBool()
			c.finishSearch = func() { oldFinish(needsScan); newFinish(needsScan) }
		}
	case choice < 82:
		c.changePlan()
	case choice < 83:
		hostNames := map[block.Offset]string{}
		for _, listed := range c.drawSet().ToArray() {
			hostNames[listed] = "peer"
		}
		c.old.SetListedHolders(hostNames)
		c.new.SetListedHolders(hostNames)
	case choice < 85:
		spans, awaitsGrants := slices.Collect(c.drawSet().Spans()), c.random.IntN(3) == 0
		c.old.SetDeferred(spans)
		c.new.SetDeferred(spans)
		c.old.SetAwaitingGrants(awaitsGrants)
		c.new.SetAwaitingGrants(awaitsGrants)
	case choice < 88:
		if c.random.IntN(4) == 0 {
			c.cancelPin()
		}
		oldCancel, newCancel := c.old.PinOnAdoption(offset), c.new.PinOnAdoption(offset)
		c.cancelPin = func() { oldCancel(); newCancel() }
	case choice < 90:
		seconds, spans := c.random.Uint32N(40), []block.Span{block.NewSpan(offset, offset+1)}
		c.old.ResumeDelays([]old.Delay{{RemainingSeconds: 1 + seconds, Spans: spans}})
		c.new.ResumeDelays([]allocator.Delay{{RemainingSeconds: 1 + seconds, Spans: spans}})
	case choice < 91:
		c.old.MarkStarting(id, time.Second)
		c.new.MarkStarting(id, time.Second)
		c.requireSame("name", c.old.SetName(id, "name"), c.new.SetName(id, "name"))
	case choice < 92:
		c.old.InheritAllocation(old.Allocation{ID: id, Offset: offset, Boot: 1})
		c.new.InheritAllocation(allocator.Allocation{ID: id, Offset: offset, Boot: 1})
	case choice < 94:
		mode := min(2, c.random.IntN(8))
		c.old.SetMode(old.Mode(mode))
		c.new.SetMode(allocator.Mode(mode))
	case choice < 96:
		minFree := c.random.IntN(20)
		c.old.WatchFreeCount(minFree, minFree+10, c.oldLog.newCallback("watch"))
		c.new.WatchFreeCount(minFree, minFree+10, c.newLog.newCallback("watch"))
	case choice < 99:
		c.addWaiters()
	case c.drawBool():
		c.boot += c.random.Uint64N(2)
		c.restart(c.oldLog.entries, c.newLog.entries)
	default:
		c.restart(c.captureSnapshots())
	}
}

func (c *comparison) addWaiters() {
	switch offsets := c.drawSet(); c.random.IntN(4) {
	case 0:
		c.old.AwaitScan(c.oldLog.newCallback("command"))
		c.new.AwaitScan(c.newLog.newCallback("command"))
	case 1:
		c.old.AwaitFastScan(c.oldLog.newCallback("fast scan"))
		c.new.AwaitFastScan(c.newLog.newCallback("fast scan"))
	case 2:
		c.old.AwaitGate(offsets, c.oldLog.newCallback("gate"))
		c.new.AwaitGate(offsets, c.newLog.newCallback("gate"))
	default:
		c.old.PassShared(offsets, c.oldLog.newCallback("shared"))
		c.new.PassShared(offsets, c.newLog.newCallback("shared"))
	}
}

func (c *comparison) compareStates() {
	require.NoError(c, c.new.CheckInvariants())
	require.Equal(c, c.oldLog.entries, c.newLog.entries, "log")
	require.Equal(c, c.oldLog.events, c.newLog.events, "callbacks")
	oldSpace, newSpace := c.old.CopySpace(), c.new.CopySpace()
	c.requireSame("space",
		[]*block.Set{oldSpace.Owned, oldSpace.Held, oldSpace.Gated, oldSpace.Ready, oldSpace.Delayed, oldSpace.Deferred, oldSpace.Pinned},
		[]*block.Set{newSpace.Owned, newSpace.Held, newSpace.Gated, newSpace.Ready, newSpace.Delayed, newSpace.Deferred, newSpace.Pinned})
	counts := c.old.Counts()
	require.Equal(c, allocator.Counts{
		Owned: counts.Owned, Free: counts.Free, Held: counts.Held, Ready: counts.Ready, Deferred: counts.Deferred, Pinned: counts.Pinned,
		HasDeferral: counts.HasDeferral, AwaitsGrants: counts.AwaitsGrants, Gated: counts.Gated, Unsearched: counts.Unsearched,
		IsUnscanned: counts.IsUnscanned, Created: counts.Created,
	}, c.new.Counts())
	unused := c.old.FilterUnused(oldSpace.Owned)
	c.requireSame("transferable", unused, c.new.FilterTransferable(newSpace.Owned, hold.TransferOnDemand))
	c.requireSame("delays", c.old.ListDelays(unused), c.new.ListDelays(unused))
	free := unused.Copy()
	for _, immovable := range []*block.Set{oldSpace.Delayed, oldSpace.Deferred, oldSpace.Pinned, oldSpace.Static} {
		free.Subtract(immovable)
	}
	reserved, _ := c.plan.ListUnavailable()
	movable := c.new.FilterTransferable(newSpace.Owned, hold.TransferAlways)
	// The old defragmenter ignored the other holds of a reserved or listed address.
	require.True(c, movable.CopyDifference(free).IsEmpty() && free.CopyDifference(movable).CopyIntersection(newSpace.Ready).IsEmpty(),
		"movable %s, expected %s with %s reserved", movable, free, reserved)
	reported, offset := c.drawSet(), c.drawOffset()
	c.requireSame("queries",
		[]any{c.old.CollectUnowned(reported), c.old.ListUnowned(), c.old.CountUnconfigured(), c.old.ListStarting(), c.old.HasStarted(offset),
			c.old.LookupNamespace(offset), c.old.IsPinned(offset), fmt.Sprint(c.old.LookupHolder(offset)), fmt.Sprint(c.old.GetChangeCount())},
		[]any{c.new.CollectUnowned(reported), c.new.ListUnowned(), c.new.CountUnconfigured(), c.new.ListStarting(), c.new.HasStarted(offset),
			c.new.LookupNamespace(offset), c.new.HasHold(hold.Pinned, offset), fmt.Sprint(c.new.LookupHolder(offset)), fmt.Sprint(c.new.GetChangeCount())})
	oldEntry, wasGated := c.old.LookupGated(offset)
	newEntry, isGated := c.new.LookupGated(offset)
	c.requireSame("entry", []any{quarantine.Entry{
		Offset: offset, ReleasedID: oldEntry.ReleasedID, Namespace: container.Namespace(oldEntry.Namespace), Since: oldEntry.Since, IsConfigured: oldEntry.IsConfigured,
	}, wasGated}, []any{newEntry, isGated})
	c.captureSnapshots()
}

func TestOldAndNewAllocatorsAgreeOnRandomOperations(t *testing.T) {
	addresses, err := block.New(netip.MustParsePrefix("10.0.0.0/26"), netip.Addr{}, nil)
	require.NoError(t, err)
	outcomes := map[string]int{}
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &comparison{T: t, random: rand.New(rand.NewPCG(seed, 0)), plan: block.NewPlan(addresses), boot: 1, hasGate: seed%4 > 0, outcomes: outcomes}
			c.restart(nil, nil)
			for range 500 {
				c.now += timeStep * time.Duration(1+c.random.IntN(300))
				c.oldLog.now, c.newLog.now = c.now, c.now
				c.runOperation()
				c.compareStates()
			}
		})
	}
	for outcome, count := range outcomes {
		t.Logf("%7d %s", count, outcome)
	}
}
