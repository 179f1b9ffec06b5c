package replica

import (
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// maxUnloggedWriteCount is the number of writes by which the logged vector may lag.
// A host pulls their records again after a restart.
const maxUnloggedWriteCount = 128

// vectorState numbers this host's writes and logs the ring's version vector.
type vectorState struct {
	// unlogged holds the encoded entries that the log lacks, which cover unloggedWriteCount writes.
	unlogged           []byte
	unloggedWriteCount uint32
	// incarnation and lastSequence are those of this process. Neither is saved, so no
	// restored disk or clone can repeat a pair of them.
	incarnation, lastSequence uint32
}

// SetIncarnation must precede NumberRecords. incarnation is ring.FirstIncarnation, or else random and higher.
func (r *Replica) SetIncarnation(incarnation uint32) { r.incarnation = incarnation }

// NumberRecords gives the records of one write by this process a Sequence that no vector covers.
func (r *Replica) NumberRecords(records ring.Records) {
	if r.incarnation == 0 {
		panic("replica: NumberRecords precedes SetIncarnation")
	}
	r.lastSequence++
	for index := range records {
		records[index].Incarnation, records[index].Sequence = r.incarnation, r.lastSequence
	}
}

// PublishWrites raises the entries of author, which is this host, as far as its log shows each
// process's writes. It stops below the pending records, which are numbered but not yet in the ring.
func (r *Replica) PublishWrites(author hostid.ID, pending ring.Records) {
	for writer, position := range r.ring.MaxPositions(author) {
		for _, record := range pending {
			if record.GetWriter() == writer {
				position = min(position, record.GetPosition()-1)
			}
		}
		if position > r.ring.GetCoveredPosition(writer) {
			r.AdvanceVector(ring.Vector{{Writer: writer, Position: position}}, Local)
		}
	}
}

// AdvanceVector joins entries into the vector. The ring must already include what they
// cover. It takes ownership of entries. Only the recorder sees the change.
func (r *Replica) AdvanceVector(entries ring.Vector, source env.LinkID) {
	if len(entries) == 0 {
		return
	}
	raised, writeCount := r.ring.AdvanceVector(entries)
	if len(raised) == 0 {
		return
	}
	r.unlogged, r.unloggedWriteCount = raised.AppendTo(r.unlogged), r.unloggedWriteCount+writeCount
	if r.unloggedWriteCount > maxUnloggedWriteCount {
		r.log.Append(entryVector, r.unlogged)
		r.clearUnlogged()
	}
	if record := r.dispatcher.record; record != nil {
		record(Change{Source: source, Vector: raised})
	}
}

func (r *Replica) clearUnlogged() { r.unlogged, r.unloggedWriteCount = nil, 0 }

func (r *Replica) restoreVector(payload []byte) error {
	entries, err := ring.DecodeVector(payload)
	r.ring.AdvanceVector(entries)
	return err
}
