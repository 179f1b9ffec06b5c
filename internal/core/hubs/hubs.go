// Package hubs divides the sites into hubs and spokes, from the member tables alone.
// Every host is expected to reach every hub. A spoke, such as a depot, may have a thin
// link and no path to another spoke. No safety rule may depend on the division,
// because hosts with different epochs can disagree on it.
package hubs

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/epoch"
)

const (
	// MaxCount limits the number of hubs.
	MaxCount = 8
	// MaxSmallSiteSize is the member count up to which a site is small.
	MaxSmallSiteSize = 16
	// A site is a spoke if the largest site has at least this many times its members.
	// The middle ratio keeps a small site a spoke while it replaces hosts, or grows a little.
	smallSiteRatio  = 3
	middleSiteRatio = 8
	largeSiteRatio  = 32
)

// Layout is the division under one set of epochs. It is immutable.
type Layout struct {
	// Hubs and Spokes are sorted by name.
	Hubs, Spokes []string
	memberCounts map[string]int
}

// ComputeLayout divides the sites of epochs. Its cost does not depend on the number of members.
func ComputeLayout(epochs []*epoch.Epoch) *Layout {
	counts, peakCounts := make(map[string]int, len(epochs)), make(map[string]int, len(epochs))
	for _, newest := range epochs {
		if len(newest.Members) > 0 {
			counts[newest.Site] += len(newest.Members)
		}
		peakCounts[newest.Site] = max(peakCounts[newest.Site], counts[newest.Site], newest.GetPeakMemberCount())
	}
	layout := &Layout{memberCounts: counts, Spokes: slices.Sorted(maps.Keys(counts))}
	// A small site gains no path to the other spokes when its hubs shrink, so it must grow to become a hub.
	largestCount := findLargestCount(layout.Spokes, peakCounts)
	candidates := slices.DeleteFunc(slices.Clone(layout.Spokes), func(site string) bool {
		return layout.IsSmall(site) && isOutnumbered(peakCounts[site], largestCount)
	})
	largestCount = findLargestCount(candidates, counts)
	candidates = slices.DeleteFunc(candidates, func(site string) bool { return isOutnumbered(counts[site], largestCount) })
	slices.SortStableFunc(candidates, func(first, second string) int { return cmp.Compare(counts[second], counts[first]) })
	layout.Hubs = slices.Sorted(slices.Values(candidates[:min(len(candidates), MaxCount)]))
	layout.Spokes = slices.DeleteFunc(layout.Spokes, layout.IsHub)
	return layout
}

func findLargestCount(sites []string, counts map[string]int) (largestCount int) {
	for _, site := range sites {
		largestCount = max(largestCount, counts[site])
	}
	return largestCount
}

func isOutnumbered(memberCount, largestCount int) bool {
	return selectRatio(memberCount)*memberCount <= largestCount
}

func selectRatio(memberCount int) int {
	switch {
	case memberCount <= MaxSmallSiteSize:
		return smallSiteRatio
	case memberCount <= 2*MaxSmallSiteSize:
		return middleSiteRatio
	default:
		return largeSiteRatio
	}
}

// IsHub reports whether site is a hub. A site without members is none.
func (l *Layout) IsHub(site string) bool { return slices.Contains(l.Hubs, site) }

// IsSmall reports whether site has at most MaxSmallSiteSize members.
func (l *Layout) IsSmall(site string) bool { return l.memberCounts[site] <= MaxSmallSiteSize }

// ExpectsPath reports whether the hosts of two sites are expected to reach each other directly.
func (l *Layout) ExpectsPath(first, second string) bool {
	return first == second || l.IsHub(first) || l.IsHub(second)
}

// RankHubs returns the hubs other than site, in the order in which site prefers them. The
// order differs between sites, and a change of the hubs keeps the order of the remaining ones.
func (l *Layout) RankHubs(site string) []string {
	ranked := slices.DeleteFunc(slices.Clone(l.Hubs), func(hub string) bool { return hub == site })
	seed := xxh3.HashString(site)
	slices.SortFunc(ranked, func(first, second string) int {
		return cmp.Compare(xxh3.HashStringSeed(first, seed), xxh3.HashStringSeed(second, seed))
	})
	return ranked
}
