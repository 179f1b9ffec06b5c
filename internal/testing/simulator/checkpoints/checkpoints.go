// Package checkpoints checks what a replica's checkpoints state about the rings of waves.
package checkpoints

import (
	"fmt"
	"math"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

// Oracle holds the records of every ring that it has seen, by digest.
type Oracle map[uint64]ring.Records

// RecordRing remembers the current records of local.
func (o Oracle) RecordRing(local *ring.Ring) {
	if _, found := o[local.Digest()]; !found {
		o[local.Digest()] = slices.Collect(local.Ranges(local.Span()))
	}
}

// CheckReplica records the ring of state, and checks its newest checkpoint if it has seen the ring of that wave.
func (o Oracle) CheckReplica(state *replica.Replica) error {
	local, history := state.Ring(), state.History()
	o.RecordRing(local)
	checkpoint := history.GetNewestCheckpoint()
	records, found := o[checkpoint.ID]
	if !found || checkpoint.ID == local.Digest() {
		return nil
	}
	if records.Validate(local.Span().End) != nil {
		return fmt.Errorf("the checkpoint of wave %016x has outlasted dropped records", checkpoint.ID)
	}
	if missing := local.Clone().Merge(records...).Changed; len(missing) > 0 {
		return fmt.Errorf("the ring lacks %v of wave %016x", missing[0], checkpoint.ID)
	}
	spans, isBounded := history.ListUncovered(checkpoint, math.MaxInt)
	if !isBounded {
		return nil
	}
	wave, uncovered := ring.New(local.Span().End), block.NewSet(spans...)
	wave.Load(records)
	for _, extra := range wave.Merge(o[local.Digest()]...).Changed {
		if uncovered.CountInSpan(extra.Span) != extra.Count() {
			return fmt.Errorf("the checkpoint of wave %016x covers %v, which that wave lacks", checkpoint.ID, extra)
		}
	}
	return nil
}
