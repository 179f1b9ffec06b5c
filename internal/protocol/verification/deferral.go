package verification

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

// EntryDeferral holds a storedDeferral as CBOR.
const EntryDeferral = env.NodeEntries + 2

const (
	// MaxSplitDuration is how long a host whose endpoint has changed allows for an original behind a split.
	MaxSplitDuration = 6 * time.Hour
	// GrantWaitDuration is how long after its confirmation such a host, or one that may lack a record, queues requests for grants before it gives them deferred addresses.
	GrantWaitDuration = PeerTimeout
	// recordDelay lets the records of a host that has returned follow the epoch that shows it as
	// active. It also lets a quorum that has returned suspend the silent hosts.
	recordDelay = 10 * time.Second
)

type storedDeferral struct {
	// Spans holds the addresses that the host owned at its confirmation.
	Spans []block.Span `cbor:"1,keyasint,omitempty"`
	// Blockers lists the members that may be silent, and hold a grant that the disk lacks.
	Blockers []hostid.ID `cbor:"2,keyasint,omitempty"`
	// MayBeClone means that the host's previous endpoint was silent.
	MayBeClone bool `cbor:"3,keyasint,omitempty"`
	// ProofEpoch, unless 0, is the epoch of ProofDomain whose checkpoint the ring must include before any blocker is removed.
	ProofEpoch  uint32        `cbor:"4,keyasint,omitempty"`
	ProofDomain hostid.Domain `cbor:"5,keyasint,omitempty"`
	// HasAwaitedGrants means that a whole GrantWaitDuration has passed since the latest confirmation that set MayBeClone.
	HasAwaitedGrants bool `cbor:"6,keyasint,omitempty"`
}

// DeferralHost is what a Deferral needs from the other components.
type DeferralHost struct {
	// LacksQuorum reports whether the host's site seems to have no quorum.
	LacksQuorum        func() bool
	RequestRound       func(hostid.Domain)
	FetchVoterReplicas func(voters epoch.Voters, done func()) (cancel func())
}

// Deferral makes a confirmed host use the addresses on its disk last, while a silent host may be
// using them. The silent host may equally be dead, so no request waits for it.
type Deferral struct {
	environment *env.Environment
	state       *replica.Replica
	local       *allocator.Allocator
	host        DeferralHost
	stored      storedDeferral
	proofTask   *env.Task
	// cancelFetch is not nil after advanceProof has asked the voters.
	cancelFetch func()
	// removalTimes says when each resolved blocker is removed, if it stays resolved and the site keeps its quorum.
	removalTimes map[hostid.ID]time.Duration
	blockerTask  *env.Task
	cloneTask    *env.Task
	grantTask    *env.Task
}

// NewDeferral returns a deferral that is idle until Start.
func NewDeferral(environment *env.Environment, state *replica.Replica, local *allocator.Allocator, host DeferralHost) *Deferral {
	d := &Deferral{environment: environment, state: state, local: local, host: host}
	d.proofTask = env.NewTask(environment, d.advanceProof)
	d.blockerTask = env.NewTask(environment, d.checkBlockers)
	d.cloneTask = env.NewTask(environment, func() {
		d.stored.MayBeClone = false
		d.saveDeferral()
	})
	d.grantTask = env.NewTask(environment, d.finishGrantWait)
	return d
}

// Start continues the deferral in the log, if any.
func (d *Deferral) Start() {
	d.state.Subscribe(func(change replica.Change) {
		if change.Epoch != nil || change.Closures != nil {
			d.checkBlockers()
		}
	})
	d.applyDeferral()
	// The previous process may have ended before its first grant.
	if owned := d.local.CopySpace().Owned; d.stored.MayBeClone && !d.stored.HasAwaitedGrants &&
		owned.CopyIntersection(block.NewSet(d.stored.Spans...)).Count() == owned.Count() {
		d.awaitGrants()
	}
}

// BeginIfNeeded runs when a rebooted host with the identity self is confirmed, before its site admits it again.
func (d *Deferral) BeginIfNeeded(self hostid.ID, confirmation Confirmation) {
	newest := d.state.Epoch(self.Domain)
	if newest == nil {
		return
	}
	blockers, spans := newest.ListLinkedSuspended(self), d.stored.Spans
	if confirmation.LacksCheckpoint {
		blockers = append(blockers, listActiveMembers(newest)...)
	}
	// An earlier deferral keeps its addresses unless a host is known to be silent, so that their replacements still come first.
	if len(spans) == 0 || len(blockers) > 0 || confirmation.HasNewEndpoint || confirmation.MayLackRecord {
		// The host adopts the other ranges of its identity only after the confirmation.
		owned := d.local.CopySpace().Owned
		for _, record := range d.state.Ring().ListOwnedRanges(self) {
			owned.AddSpan(record.Span)
		}
		spans = slices.Collect(owned.Spans())
	}
	if newest.HasState(self, epoch.Active) && (confirmation.LacksVoterQuorum || confirmation.MayLackRecord) {
		// No known round has noticed the downtime, so the table does not show which members are silent or late.
		own := newest.GetInterval(newest.FindMember(self))
		for _, member := range newest.Members {
			if member.ID != self && member.State != epoch.Fenced && newest.GetInterval(member).Overlaps(own) {
				blockers = append(blockers, member.ID)
			}
		}
	}
	blockers = slices.DeleteFunc(blockers, func(id hostid.ID) bool { return slices.Contains(confirmation.Witnesses, id.Node) })
	if len(blockers) == 0 && !confirmation.HasNewEndpoint {
		return
	}
	d.environment.Counters.Increment("verification.space_deferred")
	d.environment.Logger.Info("the host uses its earlier free addresses last while other hosts may be silent", "new_endpoint", confirmation.HasNewEndpoint)
	blockers = append(blockers, d.stored.Blockers...)
	slices.SortFunc(blockers, hostid.ID.Compare)
	d.stored.Spans, d.stored.Blockers, d.stored.MayBeClone = spans, slices.Compact(blockers), d.stored.MayBeClone || confirmation.HasNewEndpoint
	d.stored.HasAwaitedGrants = d.stored.HasAwaitedGrants && !confirmation.HasNewEndpoint
	if confirmation.MayLackRecord && len(blockers) > 0 {
		d.stored.ProofEpoch, d.stored.ProofDomain = newest.Number+proofRoundCount, newest.Domain
	} else if confirmation.LacksCheckpoint && (d.stored.ProofEpoch < newest.Number || d.stored.ProofDomain != newest.Domain) {
		d.stored.ProofEpoch, d.stored.ProofDomain = newest.Number, newest.Domain
	}
	d.saveDeferral()
	d.applyDeferral()
	if confirmation.HasNewEndpoint || confirmation.MayLackRecord || confirmation.LacksCheckpoint || d.grantTask.IsScheduled() {
		d.awaitGrants()
	}
}

// awaitGrants covers the starts of a boot, which arrive before any replacement of the deferred addresses.
func (d *Deferral) awaitGrants() {
	d.local.SetAwaitingGrants(true)
	d.grantTask.Reschedule(GrantWaitDuration)
}

// finishGrantWait records the end of the wait. The host uses deferred addresses from now on, so a restart need not repeat it.
func (d *Deferral) finishGrantWait() {
	d.local.SetAwaitingGrants(false)
	if d.stored.MayBeClone && !d.stored.HasAwaitedGrants {
		d.stored.HasAwaitedGrants = true
		d.saveDeferral()
	}
}

func (d *Deferral) applyDeferral() {
	d.local.SetDeferred(d.stored.Spans)
	d.removalTimes = nil
	if d.stored.ProofEpoch != 0 {
		d.proofTask.Reschedule(proofInterval)
	}
	if d.checkBlockers(); d.stored.MayBeClone {
		d.cloneTask.Reschedule(MaxSplitDuration)
	}
}

// checkBlockers trusts the table only while the site has a quorum to update it.
func (d *Deferral) checkBlockers() {
	previous := d.removalTimes
	d.removalTimes = nil
	if d.stored.ProofEpoch != 0 || !slices.ContainsFunc(d.stored.Blockers, d.isResolved) {
		return
	}
	if d.host.LacksQuorum() {
		d.blockerTask.ScheduleWithin(recordDelay)
		return
	}
	now, blockerCount := d.environment.Now(), len(d.stored.Blockers)
	d.removalTimes = map[hostid.ID]time.Duration{}
	d.stored.Blockers = slices.DeleteFunc(d.stored.Blockers, func(blocker hostid.ID) bool {
		if !d.isResolved(blocker) {
			return false
		}
		removalTime := cmp.Or(previous[blocker], now+recordDelay)
		if removalTime > now {
			d.removalTimes[blocker] = removalTime
			d.blockerTask.ScheduleWithin(removalTime - now)
		}
		return removalTime <= now
	})
	if len(d.stored.Blockers) < blockerCount {
		d.saveDeferral()
	}
}

// isResolved reports whether blocker has answered a round, and so shown its grants, or is gone for good.
func (d *Deferral) isResolved(blocker hostid.ID) bool {
	if d.state.IsClosed(blocker.Domain) {
		return !d.state.HasUnreleasedClosure()
	}
	newest := d.state.Epoch(blocker.Domain)
	return newest == nil || !newest.HasState(blocker, epoch.Suspended)
}

func (d *Deferral) saveDeferral() {
	if len(d.stored.Blockers) == 0 && !d.stored.MayBeClone {
		d.stored.Spans = nil
		d.local.SetDeferred(nil)
	}
	d.environment.Log.AppendDurable(EntryDeferral, codec.Encode(d.stored))
}

// Restore replays an EntryDeferral.
func (d *Deferral) Restore(payload []byte) error {
	d.stored = storedDeferral{}
	if err := codec.Decode(payload, &d.stored); err != nil {
		return err
	}
	for _, span := range d.stored.Spans {
		if err := span.Validate(block.MaxPlanSize); err != nil {
			return fmt.Errorf("deferred addresses: %w", err)
		}
	}
	return nil
}

// EmitSnapshot emits the durable state.
func (d *Deferral) EmitSnapshot(emit env.Emit) {
	if len(d.stored.Spans) > 0 {
		emit(EntryDeferral, codec.Encode(d.stored))
	}
}
