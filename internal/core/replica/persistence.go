package replica

import (
	"fmt"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/compact"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// Log entries. entryRecords holds encoded ring.Records, and the others CBOR.
const (
	entryGenesis = env.ReplicaEntries + iota
	entryRecords
	entryEpoch
	entryDelta
	entryFlags
	entryPlan
	entryClosures
	// entryVector is a version vector, which cluster versions 3 and 4 have logged. A replay skips it.
	entryVector
	entryWave
	// entryCompactRecords is a compact.Update, which refers to the newest epochs of the entries before it.
	entryCompactRecords
)

// minCompactRecordCount is the size from which a batch is logged as entryCompactRecords. In a large
// fleet, an entryRecords is three times as long, because it lists the identities of its hosts.
const minCompactRecordCount = 256

// emitRecords emits a batch after the entries of the epochs that findEpoch returns. If that is nil, it uses no epoch.
func emitRecords(batch ring.Records, findEpoch func(hostid.Domain) *epoch.Epoch, emit env.Emit) {
	if findEpoch != nil && len(batch) >= minCompactRecordCount {
		emit(entryCompactRecords, codec.Encode(compact.Encode(batch, findEpoch)))
	} else {
		emit(entryRecords, batch.Encode())
	}
}

// captureTables returns the findEpoch of emitRecords, which may run on any goroutine.
func (r *Replica) captureTables() func(hostid.Domain) *epoch.Epoch {
	if !r.Supports(FeatureWaves) {
		return nil
	}
	return (&Replica{epochs: r.epochs}).Epoch
}

// Restore replays one log entry. It notifies no observer.
func (r *Replica) Restore(kind env.EntryKind, payload []byte) error {
	switch kind {
	case entryGenesis:
		return r.restoreGenesis(payload)
	case entryRecords:
		return r.restoreRecords(payload)
	case entryEpoch:
		return r.restoreEpoch(payload)
	case entryDelta:
		return r.restoreDelta(payload)
	case entryFlags:
		return r.restoreFlags(payload)
	case entryPlan:
		return r.restorePlan(payload)
	case entryClosures:
		return r.restoreClosures(payload)
	case entryVector:
		return nil
	case entryWave:
		return r.restoreWave(payload)
	case entryCompactRecords:
		return r.restoreCompactRecords(payload)
	default:
		return fmt.Errorf("replica: unknown entry kind %#x", kind)
	}
}

func (r *Replica) restoreGenesis(payload []byte) error {
	var genesis *Genesis
	if err := codec.Decode(payload, &genesis); err != nil {
		return err
	}
	if err := r.CheckGenesis(genesis); err != nil {
		return err
	}
	r.setGenesis(genesis)
	return nil
}

func (r *Replica) restoreFlags(payload []byte) error {
	if err := codec.Decode(payload, &r.flags); err != nil {
		return err
	}
	return r.flags.checkVersion()
}

func (r *Replica) restoreRecords(payload []byte) error {
	var records ring.Records
	if err := records.UnmarshalBinary(payload); err != nil {
		return err
	}
	return r.loadRecords(records)
}

func (r *Replica) restoreCompactRecords(payload []byte) error {
	var update compact.Update
	if err := codec.Decode(payload, &update); err != nil {
		return err
	}
	records, err := update.Decode(make(ring.Records, 0, snapshotBatchSize), r.findNewestEpoch)
	if err != nil {
		return err
	}
	return r.loadRecords(records)
}

func (r *Replica) loadRecords(records ring.Records) error {
	if err := records.Validate(r.plan.Size()); err != nil {
		return err
	}
	r.ring.Load(records)
	r.history.addRecords(records, Local, r.ring.Digest())
	return nil
}

func (r *Replica) restoreEpoch(payload []byte) error {
	var next epoch.Epoch
	if err := codec.Decode(payload, &next); err != nil {
		return err
	}
	// In a snapshot, an epoch can be older than the plan, and have records of a dropped block.
	if err := next.Validate(block.MaxPlanSize); err != nil {
		return err
	}
	r.applyEpoch(&next, Local)
	return nil
}

func (r *Replica) restoreDelta(payload []byte) error {
	var delta epoch.Delta
	if err := codec.Decode(payload, &delta); err != nil {
		return err
	}
	previous := r.Epoch(delta.Domain)
	if previous == nil || previous.Number+1 != delta.Number {
		return fmt.Errorf("%w: domain %s, epoch %d", ErrMissingBase, delta.Domain, delta.Number)
	}
	next, err := previous.ApplyDelta(&delta, r.getOffsetLimit(delta.Domain))
	if err != nil {
		return err
	}
	r.applyEpoch(next, Local)
	return nil
}

// EmitSnapshot emits the replica's state.
func (r *Replica) EmitSnapshot(emit env.Emit) { r.CaptureSnapshot()(emit) }

// CaptureSnapshot copies the state cheaply. Its result encodes that copy, and may run on any goroutine.
func (r *Replica) CaptureSnapshot() (emitEntries func(env.Emit)) {
	var header, checkpoints env.EntryBuffer
	if r.genesis == nil {
		return header.EmitEntries
	}
	header.AddEntry(entryGenesis, codec.Encode(r.genesis))
	header.AddEntry(entryFlags, codec.Encode(r.flags))
	if r.closures != nil {
		header.AddEntry(entryClosures, codec.Encode(r.closures))
	}
	if r.plan.Revision > 0 {
		header.AddEntry(entryPlan, codec.Encode(r.plan))
	}
	r.emitCheckpoints(checkpoints.AddEntry)
	captured, findEpoch, epochs := r.ring.Clone(), r.captureTables(), make([]epoch.Epoch, len(r.epochs))
	for index, newest := range r.epochs {
		epochs[index] = *newest // The event loop may still cache a hash in the original.
	}
	return func(emit env.Emit) {
		header.EmitEntries(emit)
		for index := range epochs {
			emit(entryEpoch, codec.Encode(&epochs[index]))
		}
		var batch ring.Records
		for record := range captured.Ranges(captured.Span()) {
			if batch = append(batch, record); len(batch) == snapshotBatchSize {
				emitRecords(batch, findEpoch, emit)
				batch = batch[:0]
			}
		}
		emitRecords(batch, findEpoch, emit)
		// A checkpoint follows the records of its wave.
		checkpoints.EmitEntries(emit)
	}
}

// snapshotBatchSize is below ring.BatchSize, because peak memory during a
// snapshot and a restart matters more than the size of the file.
const snapshotBatchSize = 4096
