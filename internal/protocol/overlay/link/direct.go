package link

import (
	"cmp"
	"slices"
	"time"
)

const (
	// The limits on direct links. A further link evicts the least recently used.
	MaxOutboundDirectCount = 64
	MaxInboundDirectCount  = 128
	DirectIdleTimeout      = 15 * time.Second
)

// AddDirectLink adds l to the direct links, and evicts one if their limit is reached.
func (t *Table) AddDirectLink(l *Link) {
	limit := MaxOutboundDirectCount
	if l.IsInbound {
		limit = MaxInboundDirectCount
	}
	if pool := Filter(t.Direct, func(other *Link) bool { return other.IsInbound == l.IsInbound }); len(pool) >= limit {
		t.CountEvent("overlay.direct_links_evicted")
		t.ReleaseLink(slices.MinFunc(pool, func(a, b *Link) int { return cmp.Compare(a.UsedAt, b.UsedAt) }))
	}
	t.Direct = append(slices.Clone(t.Direct), l)
}
