package overlay

import (
	"slices"

	"ringlet/internal/core/ring"
)

// linkSet is a set of gossip links, with one bit for each.
type linkSet uint64

// journal holds the changes that some link has yet to push. Each has an index,
// which rises by one from change to change.
type journal struct {
	changes    []queuedChange
	firstIndex int
	// indexes locates the records that may arrive again over another link.
	indexes map[ring.Record]int
}

// queuedChange is an epoch delta, entries of the version vector, or else a record.
type queuedChange struct {
	delta  *epochUpdate
	vector ring.Vector
	record ring.Record
	// holders are the links whose peer is known to have the change.
	holders linkSet
}

func (j *journal) getEndIndex() int { return j.firstIndex + len(j.changes) }

func (j *journal) addChanges(delta *epochUpdate, records ring.Records, holders linkSet, isIndexed bool) {
	j.changes = slices.Grow(j.changes, 1+len(records))
	if delta != nil {
		j.changes = append(j.changes, queuedChange{delta: delta, holders: holders})
	}
	if isIndexed && j.indexes == nil {
		j.indexes = make(map[ring.Record]int)
	}
	for _, record := range records {
		if isIndexed {
			j.indexes[record] = j.getEndIndex()
		}
		j.changes = append(j.changes, queuedChange{record: record, holders: holders})
	}
}

func (j *journal) addVector(vector ring.Vector, holders linkSet) {
	if vector != nil {
		j.changes = append(j.changes, queuedChange{vector: vector, holders: holders})
	}
}

// markHeld adds holder to the indexed ones of records, and returns the others in the same array.
func (j *journal) markHeld(records ring.Records, holder linkSet) ring.Records {
	if len(j.indexes) == 0 {
		return records
	}
	return slices.DeleteFunc(records, func(record ring.Record) bool {
		index, found := j.indexes[record]
		if found {
			j.changes[index-j.firstIndex].holders |= holder
		}
		return found
	})
}

// listChanges returns the changes from firstIndex on that holder lacks.
func (j *journal) listChanges(firstIndex int, holder linkSet) (deltas []epochUpdate, records ring.Records, vector ring.Vector) {
	changes := j.changes[firstIndex-j.firstIndex:]
	for index, change := range changes {
		switch {
		case change.holders&holder != 0:
		case change.delta != nil:
			deltas = append(deltas, *change.delta)
		case change.vector != nil:
			vector = append(vector, change.vector...)
		default:
			records = append(slices.Grow(records, len(changes)-index), change.record)
		}
	}
	return deltas, records, vector
}

// discardBefore drops the changes before index.
func (j *journal) discardBefore(index int) {
	count := index - j.firstIndex
	j.firstIndex = index
	if count == len(j.changes) {
		j.changes, j.indexes = nil, nil
		return
	}
	for _, change := range j.changes[:count] {
		if j.indexes != nil && j.indexes[change.record] < index {
			delete(j.indexes, change.record)
		}
	}
	j.changes = j.changes[count:]
}
