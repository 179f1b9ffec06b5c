package replica

import (
	"maps"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// maxUnloggedWriteCount is the number of writes by which the logged vector may lag.
// A host pulls their records again after a restart.
const maxUnloggedWriteCount = 128

// vectorState is the ring's version vector. It is empty without FeatureVersionVectors.
type vectorState struct {
	vector ring.Vector
	// unlogged holds the entries that the log lacks, which cover unloggedWriteCount writes.
	unlogged           ring.Vector
	unloggedWriteCount uint32
	// lastSequence is that of this host's last write. It outlasts a reset of the vector.
	lastSequence uint32
}

// Vector returns the ring's version vector. The caller must not modify it.
func (r *Replica) Vector() ring.Vector { return r.vector }

// NumberRecords gives the records of one write by this host a Sequence that no vector covers.
// It logs that sequence, which becomes durable with the write.
func (r *Replica) NumberRecords(records ring.Records) {
	if len(records) == 0 || !r.Supports(FeatureVersionVectors) {
		return
	}
	author := records[0].Author
	r.lastSequence = max(r.lastSequence, r.vector[author], r.ring.GetMaxPosition(author), ring.UnnumberedPosition) + 1
	r.log.Append(entrySequence, codec.Encode(r.lastSequence))
	for index := range records {
		records[index].Sequence = r.lastSequence
	}
}

// PublishWrites raises the entry of author, which is this host. It stops below
// the pending records, which are numbered but not yet in the ring.
func (r *Replica) PublishWrites(author hostid.ID, pending ring.Records) {
	sequence := r.ring.GetMaxPosition(author)
	for _, record := range pending {
		sequence = min(sequence, record.GetPosition()-1)
	}
	if r.Supports(FeatureVersionVectors) && sequence > r.vector[author] {
		r.AdvanceVector(ring.Vector{author: sequence}, Local)
	}
}

// AdvanceVector joins entries into the vector. The ring must already include what they
// cover. Only the recorder sees the change.
func (r *Replica) AdvanceVector(entries ring.Vector, source env.LinkID) {
	if len(entries) == 0 || !r.Supports(FeatureVersionVectors) {
		return
	}
	entries = entries.SelectAbove(r.vector)
	if r.dropUnusedEntries(entries); len(entries) == 0 {
		return
	}
	for author, position := range entries {
		r.unloggedWriteCount += position - r.vector[author]
	}
	r.vector, r.unlogged = r.vector.Join(entries), r.unlogged.Join(entries)
	if r.unloggedWriteCount > maxUnloggedWriteCount {
		r.log.Append(entryVector, r.unlogged.Encode())
		r.unlogged, r.unloggedWriteCount = nil, 0
	}
	if record := r.dispatcher.record; record != nil {
		record(Change{Source: source, Vector: entries})
	}
}

// dropUnusedEntries removes the ended authors of no current record, so that the vector does not
// grow with every host that has ever joined. A member's entry stays: if its disk is restored,
// it learns from that entry which sequences it has used.
func (r *Replica) dropUnusedEntries(vector ring.Vector) {
	maps.DeleteFunc(vector, func(author hostid.ID, _ uint32) bool {
		if r.ring.GetMaxPosition(author) > 0 {
			return false
		}
		newest := r.Epoch(author.Domain)
		return newest != nil && newest.IsRetired(author)
	})
}

// resetVector runs when the ring has dropped records.
func (r *Replica) resetVector() { r.vectorState = vectorState{lastSequence: r.lastSequence} }

func (r *Replica) restoreVector(payload []byte) error {
	entries, err := ring.DecodeVector(payload)
	r.vector = r.vector.Join(entries)
	return err
}

// emitVector follows the records in a snapshot.
func (r *Replica) emitVector(emit env.Emit) {
	if r.Supports(FeatureVersionVectors) {
		emit(entryVector, r.vector.Encode())
		emit(entrySequence, codec.Encode(r.lastSequence))
	}
}
