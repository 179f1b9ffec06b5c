package replica

import (
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/compact"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/ring"
)

// maxLoggedSpanCount limits the uncovered spans in the log entry of a wave. A snapshot has no limit.
const maxLoggedSpanCount = 256

// Wave holds the records by which the ring ID exceeds the ring Base.
type Wave struct {
	Base, ID WaveID
	Records  ring.Records
	// Encoded is Records, as the root of the tree has encoded them.
	Encoded compact.Update
	// CoveredEnd, unless 0, is an index of the History at which the ring ID included the local ring.
	CoveredEnd uint64
}

// loggedWave is the payload of entryWave: a checkpoint, after the records of Encoded.
type loggedWave struct {
	ID        WaveID         `cbor:"1,keyasint"`
	IsBounded bool           `cbor:"2,keyasint,omitempty"`
	Uncovered []block.Span   `cbor:"5,keyasint,omitempty"`
	Encoded   compact.Update `cbor:"6,keyasint,omitzero"`
}

// History returns the ring's recent changes and checkpoints.
func (r *Replica) History() *History { return r.history }

// ListRecords returns the ring's records in spans, sorted. It modifies spans.
func (r *Replica) ListRecords(spans []block.Span) ring.Records {
	records := make(ring.Records, 0, len(spans))
	for _, span := range JoinSpans(spans) {
		records = slices.AppendSeq(records, r.ring.Ranges(span))
	}
	return records
}

// MergeWave is MergeRecords for a wave whose Base the ring includes. It logs the wave's own encoding.
func (r *Replica) MergeWave(wave Wave, source env.LinkID) error {
	if err := r.checkRecords(wave.Records); err != nil {
		return err
	}
	base, _ := r.history.FindCheckpoint(wave.Base)
	checkpoint := Checkpoint{ID: wave.ID, base: wave.Base, coveredEnd: max(base.coveredEnd, wave.CoveredEnd), chain: r.history.selectChain(base)}
	result := r.ring.Merge(wave.Records...)
	r.history.addRecords(result.Changed, source, checkpoint.chain, r.ring.Digest())
	// A replay of the log has only the newest member tables.
	if !r.Supports(FeatureWaves) || len(result.Changed) < len(wave.Records)/2 || !wave.Encoded.IsDecodable(r.findNewestEpoch) {
		r.appendRecords(result.Changed, r.log.Append)
		wave.Encoded = compact.Update{}
	}
	r.storeCheckpoint(checkpoint, wave.Encoded)
	r.reportMerge(result, source)
	return nil
}

// RecordOwnWave stores the checkpoint of a wave whose records the ring has already.
func (r *Replica) RecordOwnWave(wave Wave) {
	base, _ := r.history.FindCheckpoint(wave.Base)
	r.storeCheckpoint(Checkpoint{ID: wave.ID, base: wave.Base, coveredEnd: wave.CoveredEnd, chain: r.history.selectChain(base)}, compact.Update{})
}

// MergePulledRecords is MergeRecords for records that, outside the spans uncovered, are in the wave
// of a later RecordPulledWave with chain. Those spans precede the records in the History, so that no
// checkpoint covers the records before it covers the spans.
func (r *Replica) MergePulledRecords(records ring.Records, uncovered []block.Span, source env.LinkID, chain uint32) error {
	r.history.addSpans(uncovered, source, 0)
	return r.mergeRecords(records, chain, source, r.log.Append)
}

// RecordPulledWave stores the checkpoint of the wave id, which the ring includes, and which includes base.
func (r *Replica) RecordPulledWave(id WaveID, base Checkpoint, chain uint32) {
	r.storeCheckpoint(Checkpoint{ID: id, base: base.ID, coveredEnd: base.coveredEnd, chain: chain}, compact.Update{})
}

// RecordIncludedWave stores that the ring includes the wave id.
func (r *Replica) RecordIncludedWave(id WaveID) {
	known, _ := r.history.FindCheckpoint(id)
	isStored, isNewlyExact := known.chainEnd != 0, id == r.ring.Digest() && known.coveredEnd != r.history.End()
	if id != 0 && (!isStored || isNewlyExact) {
		r.storeCheckpoint(Checkpoint{ID: id}, compact.Update{})
	}
}

func (r *Replica) storeCheckpoint(checkpoint Checkpoint, encoded compact.Update) {
	checkpoint = r.history.addCheckpoint(checkpoint, r.ring.Digest())
	if r.Supports(FeatureWaves) {
		r.log.Append(entryWave, r.encodeCheckpoint(checkpoint, encoded, maxLoggedSpanCount))
	}
}

func (r *Replica) encodeCheckpoint(checkpoint Checkpoint, encoded compact.Update, maxSpanCount int) []byte {
	uncovered, isBounded := r.history.ListUncovered(checkpoint, maxSpanCount)
	return codec.Encode(loggedWave{checkpoint.ID, isBounded, uncovered, encoded})
}

func (r *Replica) findNewestEpoch(name compact.Table) *epoch.Epoch {
	if newest := r.Epoch(name.Domain); newest != nil && newest.Number == name.Number {
		return newest
	}
	return nil
}

func (r *Replica) restoreWave(payload []byte) error {
	var wave loggedWave
	if err := codec.Decode(payload, &wave); err != nil {
		return err
	}
	records, err := wave.Encoded.Decode(nil, r.findNewestEpoch)
	if err != nil {
		return err
	}
	if err := r.loadRecords(records); err != nil {
		return err
	}
	checkpoint := Checkpoint{ID: wave.ID}
	if wave.IsBounded {
		checkpoint.coveredEnd = r.history.End()
		r.history.addSpans(wave.Uncovered, Local, 0)
	}
	r.history.addCheckpoint(checkpoint, r.ring.Digest())
	return nil
}

// emitCheckpoints emits a sample of the checkpoints, and the uncovered spans of the newest bounded one.
func (r *Replica) emitCheckpoints(emit env.Emit) {
	if !r.Supports(FeatureWaves) {
		return
	}
	sample := r.history.SampleCheckpoints()
	boundedIndex := slices.IndexFunc(sample, r.history.IsBounded)
	for index, checkpoint := range slices.Backward(sample) {
		switch {
		case checkpoint.ID == 0:
		case index == boundedIndex:
			emit(entryWave, r.encodeCheckpoint(checkpoint, compact.Update{}, ring.BatchSize))
		default:
			emit(entryWave, codec.Encode(loggedWave{ID: checkpoint.ID}))
		}
	}
}
