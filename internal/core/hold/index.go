package hold

import (
	"cmp"
	"fmt"
	"slices"

	"ringlet/internal/core/block"
)

// Index holds the owned addresses of one pool by tier. Each change of its Table updates it.
type Index struct {
	// offsets has the addresses of the pool, whoever owns them. It is nil for the only index of a table.
	offsets *block.Set
	free    [TierNever]block.Set
	// freeCounts has the size of each set of free, which every request reads.
	freeCounts [TierNever]int
}

// indexedSpan is one range of a pool other than block.DefaultPool.
type indexedSpan struct {
	block.Span
	index *Index
}

// GetFree returns the owned addresses of tier, which must be below TierNever.
func (x *Index) GetFree(tier Tier) *block.Set { return &x.free[tier] }

// CountFree returns the number of owned addresses in the tiers up to and including lastTier.
func (x *Index) CountFree(lastTier Tier) (count int) {
	for tier := range lastTier + 1 {
		count += x.freeCounts[tier]
	}
	return count
}

// CopyMembers returns those of offsets that are in the pool.
func (x *Index) CopyMembers(offsets *block.Set) *block.Set {
	if x.offsets == nil {
		return offsets.Copy()
	}
	return offsets.CopyIntersection(x.offsets)
}

// CountMembers returns how many of offsets are in the pool.
func (x *Index) CountMembers(offsets *block.Set) int {
	if x.offsets == nil {
		return offsets.Count()
	}
	return int(offsets.AndCardinality(&x.offsets.Bitmap))
}

// addFree does nothing for TierNever, which has no set.
func (x *Index) addFree(tier Tier, offset block.Offset) {
	if tier != TierNever {
		x.free[tier].Add(offset)
		x.freeCounts[tier]++
	}
}

func (x *Index) removeFree(tier Tier, offset block.Offset) (wasInTier bool) {
	wasInTier = tier != TierNever && x.freeCounts[tier] > 0 && x.free[tier].CheckedRemove(offset)
	if wasInTier {
		x.freeCounts[tier]--
	}
	return wasInTier
}

func (x *Index) removeSpan(span block.Span) {
	for tier := range x.free {
		x.freeCounts[tier] -= x.free[tier].CountInSpan(span)
		x.free[tier].RemoveSpan(span)
	}
}

// indexOffsets puts each of owned that is in the pool into the tier of its holds.
func (x *Index) indexOffsets(owned *block.Set, held *[ReasonCount]block.Set) {
	if x.offsets != nil && !x.offsets.Intersects(&owned.Bitmap) {
		return
	}
	remaining := x.CopyMembers(owned)
	for tier := range x.free {
		x.free[tier].Subtract(remaining)
	}
	for reason := range ReasonCount {
		if held[reason].IsEmpty() || !remaining.Intersects(&held[reason].Bitmap) {
			continue
		}
		if tier := rules[reason].Tier; tier != TierNever {
			x.free[tier].Or(&remaining.CopyIntersection(&held[reason]).Bitmap)
		}
		remaining.AndNot(&held[reason].Bitmap)
	}
	x.free[TierReady].Or(&remaining.Bitmap)
	for tier := range x.free {
		x.freeCounts[tier] = x.free[tier].Count()
	}
}

// checkInvariants returns an error if x differs from an index that is built from owned and held.
func (x *Index) checkInvariants(owned *block.Set, held *[ReasonCount]block.Set) error {
	expected := Index{offsets: x.offsets}
	expected.indexOffsets(owned, held)
	for tier := range x.free {
		actual := &x.free[tier]
		// Bitmap.Equals visits each offset of containers that differ in their representation.
		commonCount := int(actual.AndCardinality(&expected.free[tier].Bitmap))
		isEqual := actual.Count() == commonCount && expected.freeCounts[tier] == commonCount
		if !isEqual || x.freeCounts[tier] != commonCount {
			return fmt.Errorf("hold: tier %d counts %d offsets and has %.200s, expected %.200s",
				tier, x.freeCounts[tier], actual, &expected.free[tier])
		}
	}
	return nil
}

// SetPools divides the free addresses among the pools of plan. The Index of a name stays the same object
// while every plan has that pool, and is empty afterwards.
func (t *Table) SetPools(plan *block.Plan) {
	previous := t.indexesByPool
	for _, index := range t.indexes {
		*index = Index{offsets: block.NewSet()}
	}
	t.indexes, t.indexedSpans = t.indexes[:1], nil
	t.indexesByPool = map[string]*Index{block.DefaultPool: t.indexes[0]}
	for _, pool := range plan.Pools {
		index := cmp.Or(previous[pool.Name], &Index{})
		index.offsets = plan.CollectPoolOffsets(pool.Name)
		t.indexes, t.indexesByPool[pool.Name] = append(t.indexes, index), index
		for span := range index.offsets.Spans() {
			t.indexedSpans = append(t.indexedSpans, indexedSpan{span, index})
		}
	}
	slices.SortFunc(t.indexedSpans, func(left, right indexedSpan) int { return cmp.Compare(left.First, right.First) })
	t.indexes[0].offsets = nil
	if len(plan.Pools) > 0 {
		t.indexes[0].offsets = plan.CollectPoolOffsets(block.DefaultPool)
	}
	t.indexOffsets(&t.owned)
}

// GetIndex returns the index of the pool with name, which may be block.DefaultPool. It is nil for an unknown pool.
func (t *Table) GetIndex(name string) *Index { return t.indexesByPool[name] }

// FindIndex returns the index of the pool that offset is in.
func (t *Table) FindIndex(offset block.Offset) *Index {
	low, high := 0, len(t.indexedSpans)
	for low < high {
		switch middle := (low + high) / 2; {
		case offset < t.indexedSpans[middle].First:
			high = middle
		case offset >= t.indexedSpans[middle].End:
			low = middle + 1
		default:
			return t.indexedSpans[middle].index
		}
	}
	return t.indexes[0]
}

// CopyFree returns the owned addresses of tier in all pools.
func (t *Table) CopyFree(tier Tier) *block.Set {
	var free block.Set
	for _, index := range t.indexes {
		free.Or(&index.free[tier].Bitmap)
	}
	return &free
}

// CountFree is Index.CountFree for all pools.
func (t *Table) CountFree(lastTier Tier) (count int) {
	for _, index := range t.indexes {
		count += index.CountFree(lastTier)
	}
	return count
}

// indexOffsets updates the indexes for a set of any size, such as a reservation of half a block.
func (t *Table) indexOffsets(offsets *block.Set) {
	owned := offsets.CopyIntersection(&t.owned)
	if owned.IsEmpty() {
		return
	}
	for _, index := range t.indexes {
		index.indexOffsets(owned, &t.held)
	}
}
