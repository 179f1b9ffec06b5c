package view

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// No CIDR, old or new, crosses an edge of the scope, because the owner changes there.
func TestScopeEndsAtOwnerBoundariesOfBothRings(t *testing.T) {
	const size = 512
	rapid.Check(t, func(t *rapid.T) {
		current, version := ring.New(size), uint32(0)
		assign := func(span block.Span) {
			version++
			owner := hostid.ID{Domain: 1, Node: hostid.Node(rapid.IntRange(1, 3).Draw(t, "owner"))}
			current.Merge(ring.Record{Span: span, Register: ring.Register{Version: ring.Version{Generation: 1, Counter: version}, Owner: owner, Author: owner}})
		}
		assignRandomSpans := func() (changed *block.Set) {
			changed = block.NewSet()
			for range rapid.IntRange(1, 12).Draw(t, "count") {
				first := rapid.Uint32Range(0, size-1).Draw(t, "first")
				span := block.NewSpan(first, min(size, first+rapid.Uint32Range(1, 40).Draw(t, "length")))
				assign(span)
				changed.AddSpan(span)
			}
			return changed
		}
		assign(current.Span())
		assignRandomSpans()
		previous := current.Clone()
		changed := assignRandomSpans()

		scope := extendToOwnerBoundaries(current, changed)
		require.Equal(t, changed.GetCardinality(), scope.AndCardinality(&changed.Bitmap))
		for span := range scope.Spans() {
			for _, edge := range []block.Offset{span.First, span.End} {
				for _, ownership := range []*ring.Ring{previous, current} {
					require.True(t, edge == 0 || edge == size || ownership.Lookup(edge-1).Owner != ownership.Lookup(edge).Owner, "edge %d", edge)
				}
			}
		}
	})
}
