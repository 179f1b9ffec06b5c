package replica

import "ringlet/internal/core/ring"

// sequenceState numbers this process's writes. Neither field is saved, so no restored disk or clone can repeat a pair.
type sequenceState struct {
	incarnation, lastSequence uint32
}

// SetIncarnation must precede NumberRecords. incarnation is ring.FirstIncarnation, or else random and higher.
func (r *Replica) SetIncarnation(incarnation uint32) { r.incarnation = incarnation }

// NumberRecords gives the records of one write a Sequence that no version vector covers.
// Only daemons without FeatureWaves keep such vectors.
func (r *Replica) NumberRecords(records ring.Records) {
	if r.incarnation == 0 {
		panic("replica: NumberRecords precedes SetIncarnation")
	}
	if r.Supports(FeatureWaves) {
		return
	}
	r.lastSequence++
	for index := range records {
		records[index].Incarnation, records[index].Sequence = r.incarnation, r.lastSequence
	}
}
