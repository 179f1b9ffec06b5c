// Package ownership enforces the rules for adopting and writing ring records. It
// is the only component that changes the allocator's adopted addresses, and it
// holds no policy: packages refill and claims decide what to transfer and when.
//
// The invariant is that every adopted address is one that the local ring gives
// to the current identity, or to a closed one of this host. The safety rules are in rules.go.
package ownership

import (
	"fmt"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

// Log entries.
const (
	// entryQuarantine holds one quarantine as CBOR.
	entryQuarantine = env.OwnershipEntries + iota
	// entryClearQuarantine is empty, and ends all quarantines.
	entryClearQuarantine
)

// Membership is the part of *membership.Membership that this package uses.
type Membership interface {
	Subscribe(observer func())
	Self() hostid.ID
	ListClosedIdentities() []hostid.ID
	EligibleEpoch() uint32
	IsEligible() bool
	StaleReason() string
	Export(records ring.Records, done func())
	PendingExports() ring.Records
}

// Ownership keeps the allocator's adopted addresses consistent with the ring.
type Ownership struct {
	environment *env.Environment
	state       *replica.Replica
	member      Membership
	local       *allocator.Allocator

	isStarted, isReadOnly bool
	// self is the identity under which adopted is held.
	self hostid.ID
	// adopted mirrors the allocator's set, so that gossip never takes its mutex.
	adopted        *block.Set
	quarantines    []quarantine
	disconnections map[block.Offset]disconnection
	remoteHolders  map[block.Offset]remoteHolder
	withdrawals    map[hostid.ID]*Withdrawal
	observers      []func()
	rewriteTask    *env.Task
	isRewriteDue   bool

	handleTransfer    func()
	transferObservers []func(ring.Records)
}

// New returns a component that is idle until Start.
func New(environment *env.Environment, state *replica.Replica, member Membership, local *allocator.Allocator) *Ownership {
	o := &Ownership{
		environment:   environment,
		state:         state,
		member:        member,
		local:         local,
		remoteHolders: make(map[block.Offset]remoteHolder),
		withdrawals:   make(map[hostid.ID]*Withdrawal),

		handleTransfer: func() {},
	}
	state.SubscribeAt(replica.StageOwnership, o.handleChange)
	o.rewriteTask = env.NewTask(environment, o.advanceRewrite)
	state.SetBlockGuard(o.vacateSpan)
	member.Subscribe(o.handleIdentityChange)
	return o
}

// Restore replays one log entry, before Start.
func (o *Ownership) Restore(kind env.EntryKind, payload []byte) error {
	switch kind {
	case entryQuarantine:
		var restored quarantine
		if err := codec.Decode(payload, &restored); err != nil {
			return err
		}
		o.quarantines = append(o.quarantines, restored)
		return restored.Span.Validate(block.MaxPlanSize) // The plan may have dropped its block.
	case entryClearQuarantine:
		o.quarantines = nil
		return nil
	default:
		return fmt.Errorf("ownership: unknown entry kind %#x", kind)
	}
}

// EmitSnapshot emits the durable state.
func (o *Ownership) EmitSnapshot(emit env.Emit) {
	for _, current := range o.quarantines {
		emit(entryQuarantine, codec.Encode(current))
	}
}

// Start reconciles the allocator with the restored ring and identity. A crash
// may have ended the log between any two entries of an adoption or a transfer.
func (o *Ownership) Start() {
	o.isStarted = true
	o.adopted = o.local.CopySpace().Owned
	o.reconcileAll()
}

// SetReadOnly stops or resumes every adoption and every write of a record.
func (o *Ownership) SetReadOnly(isReadOnly bool) {
	wasReadOnly := o.isReadOnly
	if o.isReadOnly = isReadOnly; o.isStarted && wasReadOnly && !isReadOnly {
		o.reconcileAll()
	}
}

// Subscribe registers an observer that runs synchronously after addresses have
// been adopted or revoked, or a rewrite has become due. It must not call Transfer or Coalesce.
func (o *Ownership) Subscribe(observer func()) { o.observers = append(o.observers, observer) }

// SubscribeToTransfers registers an observer that receives the records of each grant or export, after
// the allocator has given their addresses up and before any other component knows them.
func (o *Ownership) SubscribeToTransfers(observer func(ring.Records)) {
	o.transferObservers = append(o.transferObservers, observer)
}

// SetTransferHandler sets the function that runs in the event that has appended a transfer to the log.
func (o *Ownership) SetTransferHandler(handleTransfer func()) { o.handleTransfer = handleTransfer }

// ReceiveRecords merges the records that arrived in a message, and
// thereby adopts those that name the local host.
func (o *Ownership) ReceiveRecords(records ring.Records) error {
	if len(records) == 0 {
		return nil
	}
	return o.state.MergeRecords(records, replica.Local)
}

func (o *Ownership) notifyObservers() {
	for _, observer := range o.observers {
		observer()
	}
}
