// Package replica holds the state that gossip spreads to every host: the
// cluster's genesis, the ring, the newest epoch of each domain, the closures and the cluster
// flags. Every part only grows, so replicas converge whatever the order of updates.
//
// Each change is appended to the log without raising the barrier. A component
// that answers a poll or votes raises the barrier itself, which
// makes the whole replica durable with it.
package replica

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// The sources of a change that gossip did not deliver.
const (
	// Local is this host.
	Local env.LinkID = 0
	// Message is a peer that has put a part of its ring into a message.
	Message env.LinkID = math.MaxUint64
)

var (
	// ErrNoGenesis means that an update arrived before the genesis.
	ErrNoGenesis = errors.New("replica: the host belongs to no cluster yet")
	// ErrMissingBase means that a delta skips epochs that the replica lacks.
	ErrMissingBase = errors.New("replica: the delta's base epoch is missing")
)

// Flags is a set of cluster-wide conditions. A flag is never cleared.
type Flags uint32

// ImportComplete declares that all pre-existing allocations have been claimed.
const ImportComplete Flags = 1

// Change describes one update. Exactly one of Genesis, Closures, Plan, Epoch, Flags and
// MergeResult is set, except that an Epoch comes with the MergeResult of its records.
type Change struct {
	// Source is the link that delivered the update, or Local.
	Source   env.LinkID
	Genesis  *Genesis
	Closures *epoch.Closures
	Plan     *block.Plan
	// HasDroppedRecords means that Plan has replaced blocks of a closed domain's plan.
	// It is the only change after which the ring does not include its earlier states.
	HasDroppedRecords bool
	// Epoch replaced Previous, which is nil for a new domain. Delta is set if
	// their numbers are consecutive.
	Epoch, Previous *epoch.Epoch
	Delta           *epoch.Delta
	Flags           Flags
	ring.MergeResult
}

// Replica is one host's copy of the replicated state.
type Replica struct {
	plan    *block.Plan
	log     *env.Log
	genesis *Genesis
	ring    *ring.Ring
	epochs  []*epoch.Epoch
	flags   Flags
	// isPartial is local to this host.
	isPartial bool

	closures   *epoch.Closures
	openEpochs []*epoch.Epoch
	// openEpochsBySite is built on demand.
	openEpochsBySite map[string][]*epoch.Epoch
	vacateSpan       func(block.Span) error

	sequenceState
	history    *History
	dispatcher dispatcher
}

// New returns an empty replica for a host that is configured with addresses.
func New(addresses block.Block, log *env.Log) *Replica {
	return &Replica{plan: block.NewPlan(addresses), log: log, ring: ring.New(addresses.Size()), history: newHistory()}
}

// Block returns the configured block, which is the first of Plan and that of the genesis.
func (r *Replica) Block() block.Block { return r.plan.Entries[0].Block }

// Genesis returns the genesis, or nil if the host belongs to no cluster.
func (r *Replica) Genesis() *Genesis { return r.genesis }

// Ring returns the ring. The caller must not merge into it.
func (r *Replica) Ring() *ring.Ring { return r.ring }

// Flags returns the cluster flags.
func (r *Replica) Flags() Flags { return r.flags }

// HasImported reports whether the cluster has finished an import.
func (r *Replica) HasImported() bool {
	return r.genesis != nil && r.genesis.NeedsImport && !r.IsImporting()
}

// IsImporting reports whether the cluster still waits for ImportComplete.
func (r *Replica) IsImporting() bool {
	return r.genesis != nil && r.genesis.NeedsImport && r.flags&ImportComplete == 0
}

// Epochs returns the newest epoch of each open domain, sorted by domain. The result
// is immutable.
func (r *Replica) Epochs() []*epoch.Epoch { return r.openEpochs }

// ListSiteEpochs returns those of Epochs that belong to site. The result is immutable.
func (r *Replica) ListSiteEpochs(site string) []*epoch.Epoch {
	if r.openEpochsBySite == nil {
		r.openEpochsBySite = make(map[string][]*epoch.Epoch, len(r.openEpochs))
		for _, newest := range r.openEpochs {
			r.openEpochsBySite[newest.Site] = append(r.openEpochsBySite[newest.Site], newest)
		}
	}
	return r.openEpochsBySite[site]
}

// AllEpochs is Epochs with the closed domains, whose epochs still spread for their names and endpoints.
func (r *Replica) AllEpochs() []*epoch.Epoch { return r.epochs }

// CountMembers returns the number of members in the newest epochs of the open domains.
func (r *Replica) CountMembers() int {
	count := 0
	for _, newest := range r.openEpochs {
		count += len(newest.Members)
	}
	return count
}

// HasMember reports whether any open domain lists an identity of node.
func (r *Replica) HasMember(node hostid.Node) bool { return hasNodeRow(r.openEpochs, node) }

func hasNodeRow(epochs []*epoch.Epoch, node hostid.Node) bool {
	return slices.ContainsFunc(epochs, func(newest *epoch.Epoch) bool { return len(newest.ListNodeMembers(node)) > 0 })
}

// Epoch returns the newest epoch of domain, which may be closed, or nil.
func (r *Replica) Epoch(domain hostid.Domain) *epoch.Epoch {
	if index, found := r.findDomain(domain); found {
		return r.epochs[index]
	}
	return nil
}

func (r *Replica) findDomain(domain hostid.Domain) (int, bool) {
	return slices.BinarySearchFunc(r.epochs, domain, func(candidate *epoch.Epoch, domain hostid.Domain) int {
		return cmp.Compare(candidate.Domain, domain)
	})
}

// MergeRecords validates records and joins them into the ring.
func (r *Replica) MergeRecords(records ring.Records, source env.LinkID) error {
	return r.mergeRecords(records, source, r.log.Append)
}

// WriteRecords is MergeRecords for records that this host authors. It raises the
// barrier before any observer runs, so no frame reveals them before their fsync.
func (r *Replica) WriteRecords(records ring.Records) error {
	return r.mergeRecords(records, Local, r.log.AppendDurable)
}

func (r *Replica) mergeRecords(records ring.Records, source env.LinkID, appendEntry env.Emit) error {
	if err := r.checkRecords(records); err != nil {
		return err
	}
	result := r.ring.Merge(records...)
	r.history.addRecords(result.Changed, source, r.ring.Digest())
	r.appendRecords(result.Changed, appendEntry)
	r.reportMerge(result, source)
	return nil
}

func (r *Replica) checkRecords(records ring.Records) error {
	if r.genesis == nil {
		return ErrNoGenesis
	}
	return records.Validate(r.plan.Size())
}

func (r *Replica) appendRecords(records ring.Records, appendEntry env.Emit) {
	for batch := range slices.Chunk(records, ring.BatchSize) {
		emitRecords(batch, r.captureTables(), appendEntry)
	}
}

func (r *Replica) reportMerge(result ring.MergeResult, source env.LinkID) {
	if len(result.Changed) > 0 || len(result.Conflicts) > 0 {
		r.notifyObservers(Change{Source: source, MergeResult: result})
	}
}

// StoreEpoch stores a decided epoch, unless the replica has one at least as new.
// One log entry holds both the epoch and its records.
func (r *Replica) StoreEpoch(next *epoch.Epoch, source env.LinkID) error {
	return r.StoreDecodedEpoch(next, nil, source)
}

// StoreDecodedEpoch is StoreEpoch that logs encoded, from which next was decoded, unless that is nil.
func (r *Replica) StoreDecodedEpoch(next *epoch.Epoch, encoded []byte, source env.LinkID) error {
	if r.genesis == nil {
		return ErrNoGenesis
	}
	previous := r.Epoch(next.Domain)
	if previous != nil && previous.Number >= next.Number {
		return nil
	}
	if err := next.Validate(r.getOffsetLimit(next.Domain)); err != nil {
		return err
	}
	change := Change{Source: source, Epoch: next, Previous: previous}
	if previous != nil && previous.Number+1 == next.Number {
		change.Delta = previous.ComputeDelta(next)
	}
	return r.commitEpoch(change, encoded)
}

// StoreDelta is StoreEpoch for the epoch that delta produces.
func (r *Replica) StoreDelta(delta *epoch.Delta, source env.LinkID) error {
	previous := r.Epoch(delta.Domain)
	if previous != nil && previous.Number >= delta.Number {
		return nil
	}
	if previous == nil || previous.Number+1 != delta.Number {
		return fmt.Errorf("%w: domain %s, epoch %d", ErrMissingBase, delta.Domain, delta.Number)
	}
	next, err := previous.ApplyDelta(delta, r.getOffsetLimit(delta.Domain))
	if err != nil {
		return err
	}
	return r.commitEpoch(Change{Source: source, Epoch: next, Previous: previous, Delta: delta}, nil)
}

// getOffsetLimit returns the number of offsets that the records in an epoch of domain
// may cover. A closed domain may have divided a block that the plan has since dropped.
func (r *Replica) getOffsetLimit(domain hostid.Domain) uint32 {
	if r.IsClosed(domain) {
		return block.MaxPlanSize
	}
	return r.plan.Size()
}

func (r *Replica) commitEpoch(change Change, encodedEpoch []byte) error {
	// The plan of a closed domain counts only if its sender still has it, and so in the link's preamble.
	if !r.IsClosed(change.Epoch.Domain) {
		if err := r.StorePlan(change.Epoch.Plan, change.Source); err != nil {
			return err
		}
	}
	switch {
	case change.Delta != nil:
		r.log.Append(entryDelta, codec.Encode(change.Delta))
	case encodedEpoch != nil:
		r.log.Append(entryEpoch, encodedEpoch)
	default:
		r.log.Append(entryEpoch, codec.Encode(change.Epoch))
	}
	if change.Source == Local {
		// No voter holds a domain's first epoch, so it must be durable before anything sends it.
		r.log.RaiseBarrier()
	}
	change.MergeResult = r.applyEpoch(change.Epoch, change.Source)
	r.notifyObservers(change)
	return nil
}

func (r *Replica) applyEpoch(next *epoch.Epoch, source env.LinkID) ring.MergeResult {
	index, found := r.findDomain(next.Domain)
	r.epochs = slices.Clone(r.epochs)
	if found {
		r.epochs[index] = next
	} else {
		r.epochs = slices.Insert(r.epochs, index, next)
	}
	r.selectOpenEpochs()
	if next.Records.Validate(r.plan.Size()) != nil {
		return ring.MergeResult{}
	}
	result := r.ring.Merge(next.Records...)
	r.history.addRecords(result.Changed, source, r.ring.Digest())
	return result
}

// SetFlags adds flags to the cluster flags.
func (r *Replica) SetFlags(flags Flags, source env.LinkID) error {
	if r.genesis == nil {
		return ErrNoGenesis
	}
	if err := flags.checkVersion(); err != nil {
		return err
	}
	if flags&^r.flags != 0 {
		r.flags |= flags
		r.log.AppendDurable(entryFlags, codec.Encode(r.flags))
		r.notifyObservers(Change{Source: source, Flags: r.flags})
	}
	return nil
}
