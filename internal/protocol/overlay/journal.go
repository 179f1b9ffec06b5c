package overlay

import (
	"cmp"
	"slices"

	"ringlet/internal/core/env"
	"ringlet/internal/core/ring"
)

// journal holds the changes that some link has yet to push. Each has an index, which
// exceeds that of the previous change by its number of records, or by 1 if it has none.
type journal struct {
	changes  []queuedChange
	endIndex int
}

// queuedChange is one replica.Change. It shares that change's arrays.
type queuedChange struct {
	index   int
	delta   *epochUpdate
	records ring.Records
	vector  ring.Vector
	// source is the link whose peer has the change already.
	source env.LinkID
}

func (j *journal) addChange(change queuedChange) {
	change.index = j.endIndex
	j.changes, j.endIndex = append(j.changes, change), j.endIndex+max(1, len(change.records))
}

// listChanges returns the changes from index on.
func (j *journal) listChanges(index int) []queuedChange {
	first, _ := slices.BinarySearchFunc(j.changes, index, func(change queuedChange, index int) int { return cmp.Compare(change.index, index) })
	return j.changes[first:]
}

// discardBefore drops the changes before index.
func (j *journal) discardBefore(index int) {
	j.changes = slices.Delete(j.changes, 0, len(j.changes)-len(j.listChanges(index)))
}
