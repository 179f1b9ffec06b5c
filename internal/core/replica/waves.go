package replica

import (
	"slices"
	"sort"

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
	Base      WaveID         `cbor:"7,keyasint,omitempty"`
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
	result := r.ring.Merge(wave.Records...)
	merged := r.history.addRecords(result.Changed, source, r.ring.Digest())
	// A replay of the log has only the newest member tables.
	if !r.Supports(FeatureWaves) || len(result.Changed) < len(wave.Records)/2 || !wave.Encoded.IsDecodable(r.findNewestEpoch) {
		r.appendRecords(result.Changed, r.log.Append)
		wave.Encoded = compact.Update{}
	}
	r.storeCheckpoint(WaveLink{Base: wave.Base, ID: wave.ID}, merged.Unite(CoverBefore(wave.CoveredEnd)), wave.Encoded)
	r.reportMerge(result, source)
	return nil
}

// RecordOwnWave stores the checkpoint of a wave whose records the ring has already.
func (r *Replica) RecordOwnWave(wave Wave) {
	r.storeCheckpoint(WaveLink{Base: wave.Base, ID: wave.ID}, CoverBefore(wave.CoveredEnd), compact.Update{})
}

// MergePulledRecords is MergeRecords for records that, outside the spans uncovered, are in some wave.
// It returns what that wave covers. It modifies uncovered. page is the encoding of records, or zero.
func (r *Replica) MergePulledRecords(records ring.Records, page compact.Update, uncovered []block.Span, source env.LinkID) (Coverage, error) {
	if err := r.checkRecords(records); err != nil {
		return Coverage{}, err
	}
	result := r.ring.Merge(records...)
	uncovered = JoinSpans(uncovered)
	inWave, beyondWave := make(ring.Records, 0, len(result.Changed)), ring.Records(nil)
	for _, changed := range result.Changed {
		index := sort.Search(len(uncovered), func(index int) bool { return uncovered[index].End > changed.First })
		if index < len(uncovered) && uncovered[index].First < changed.End {
			beyondWave = append(beyondWave, changed)
		} else {
			inWave = append(inWave, changed)
		}
	}
	covered := r.history.addRecords(inWave, source, r.ring.Digest())
	r.history.addRecords(beyondWave, source, r.ring.Digest())
	if page.Batch != nil && r.Supports(FeatureWaves) && len(result.Changed) >= len(records)/2 && page.IsDecodable(r.findNewestEpoch) {
		r.log.Append(entryCompactRecords, codec.Encode(page))
	} else {
		r.appendRecords(result.Changed, r.log.Append)
	}
	r.reportMerge(result, source)
	return covered, nil
}

// RecordPulledWave stores the checkpoints of the wave head, which the ring includes and which covers pulled,
// and of the earlier waves of lineage.
func (r *Replica) RecordPulledWave(head WaveID, lineage []WaveLink, pulled Coverage) {
	newest := WaveLink{ID: head}
	for _, link := range lineage {
		if link.ID == head {
			base, _ := r.history.FindCheckpoint(link.Base)
			newest, pulled = link, pulled.Unite(base.Coverage)
		} else {
			r.storeCheckpoint(link, Coverage{}, compact.Update{})
		}
	}
	r.storeCheckpoint(newest, pulled, compact.Update{})
}

// RecordIncludedWave stores that the ring includes the wave id.
func (r *Replica) RecordIncludedWave(id WaveID) {
	known, _ := r.history.FindCheckpoint(id)
	_, isStored := r.history.checkpointIndexes[id]
	if id != 0 && (!isStored || (id == r.ring.Digest() && known.CoveredEnd() != r.history.End())) {
		r.storeCheckpoint(WaveLink{ID: id}, Coverage{}, compact.Update{})
	}
}

func (r *Replica) storeCheckpoint(link WaveLink, coverage Coverage, encoded compact.Update) {
	checkpoint := r.history.addCheckpoint(link, coverage, r.ring.Digest())
	if r.Supports(FeatureWaves) {
		r.log.Append(entryWave, r.encodeCheckpoint(checkpoint, encoded, maxLoggedSpanCount))
	}
}

func (r *Replica) encodeCheckpoint(checkpoint Checkpoint, encoded compact.Update, maxSpanCount int) []byte {
	uncovered, isBounded := r.history.ListUncovered(checkpoint.Coverage, maxSpanCount)
	return codec.Encode(loggedWave{checkpoint.ID, isBounded, uncovered, encoded, checkpoint.Base})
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
	firstIndex := r.history.End()
	if err := r.loadRecords(records); err != nil {
		return err
	}
	coverage := coverRange(firstIndex, r.history.End())
	if wave.IsBounded {
		coverage = CoverBefore(r.history.End())
		r.history.addSpans(wave.Uncovered, Local)
	}
	r.history.addCheckpoint(WaveLink{Base: wave.Base, ID: wave.ID}, coverage, r.ring.Digest())
	return nil
}

// emitCheckpoints emits a sample of the checkpoints, and the uncovered spans of the newest bounded one.
func (r *Replica) emitCheckpoints(emit env.Emit) {
	if !r.Supports(FeatureWaves) {
		return
	}
	sample := r.history.SampleCheckpoints()
	boundedIndex := slices.IndexFunc(sample, func(sampled Checkpoint) bool { return r.history.IsBounded(sampled.Coverage) })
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
