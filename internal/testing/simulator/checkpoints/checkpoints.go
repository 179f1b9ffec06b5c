// Package checkpoints checks what a replica's checkpoints state about the rings of waves.
package checkpoints

import (
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

// Oracle holds the ring of every wave. Its zero value is ready for use.
type Oracle struct {
	rings map[replica.WaveID]ring.Records
	// progress has an entry for each process.
	progress map[*replica.History]*checkProgress
}

type checkProgress struct {
	// newest is the last checkpoint that has been checked.
	newest     replica.Checkpoint
	checkCount int
}

// RecordRing remembers the ring of state, and that of a partial wave which it has just started.
// It must follow each event of a root.
func (o *Oracle) RecordRing(state *replica.Replica) {
	if o.rings == nil {
		o.rings, o.progress = map[replica.WaveID]ring.Records{0: nil}, map[*replica.History]*checkProgress{}
	}
	local, history := state.Ring(), state.History()
	if _, found := o.rings[local.Digest()]; !found {
		o.rings[local.Digest()] = listRecords(local)
	}
	newest := history.GetNewestCheckpoint()
	if _, found := o.rings[newest.ID]; found {
		return
	}
	base, _ := history.FindCheckpoint(newest.Base)
	if !history.IsBounded(base.Coverage) {
		return
	}
	var spans []block.Span
	for index, entry := range history.IterateUncovered(base.Coverage) {
		if index < newest.CoveredEnd() {
			spans = append(spans, entry.Spans...)
		}
	}
	// The ID of a partial wave is a hash of its records, which proves that these are they.
	if records := state.ListRecords(spans); xxh3.HashSeed(records.Encode(), base.ID) == newest.ID {
		wave := ring.New(local.Span().End)
		wave.Load(o.rings[base.ID])
		wave.Merge(records...)
		o.rings[newest.ID] = listRecords(wave)
	}
}

func listRecords(listed *ring.Ring) ring.Records { return slices.Collect(listed.Ranges(listed.Span())) }

// CheckReplica calls RecordRing. It then checks the newest checkpoint of state, all that
// it has not checked in this process, and one of the others in turn.
func (o *Oracle) CheckReplica(state *replica.Replica) error {
	o.RecordRing(state)
	history := state.History()
	all := history.ListCheckpoints()
	if len(all) == 0 {
		return nil
	}
	progress := o.progress[history]
	if progress == nil {
		progress = &checkProgress{}
		o.progress[history] = progress
	}
	isChecked := func(stored replica.Checkpoint) bool { return reflect.DeepEqual(stored, progress.newest) }
	firstIndex := min(slices.IndexFunc(all, isChecked)+1, len(all)-1)
	selected := slices.Clone(all[firstIndex:])
	if firstIndex > 0 {
		selected = append(selected, all[progress.checkCount%firstIndex])
	}
	progress.newest, progress.checkCount = all[len(all)-1], progress.checkCount+1
	for _, checkpoint := range selected {
		if err := o.checkCheckpoint(state, checkpoint); err != nil {
			return err
		}
	}
	return nil
}

func (o *Oracle) checkCheckpoint(state *replica.Replica, checkpoint replica.Checkpoint) error {
	local := state.Ring()
	records, found := o.rings[checkpoint.ID]
	switch {
	case !found:
		return fmt.Errorf("no host has started wave %016x of a checkpoint", checkpoint.ID)
	case checkpoint.ID == local.Digest():
		return nil
	case records.Validate(local.Span().End) != nil:
		return fmt.Errorf("the checkpoint of wave %016x has outlasted dropped records", checkpoint.ID)
	}
	if missing := local.Clone().Merge(records...).Changed; len(missing) > 0 {
		return fmt.Errorf("the ring lacks %v of wave %016x", missing[0], checkpoint.ID)
	}
	spans, isBounded := state.History().ListUncovered(checkpoint.Coverage, math.MaxInt)
	if !isBounded {
		return nil
	}
	wave, uncovered := ring.New(local.Span().End), block.NewSet(spans...)
	wave.Load(records)
	for _, extra := range wave.Merge(o.rings[local.Digest()]...).Changed {
		if uncovered.CountInSpan(extra.Span) != extra.Count() {
			return fmt.Errorf("the checkpoint of wave %016x covers %v, which that wave lacks", checkpoint.ID, extra)
		}
	}
	return nil
}
