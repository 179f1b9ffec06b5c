package audit

import (
	"math/bits"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

// maxCellCount applies to the blocks that are larger than a cell.
const maxCellCount = 512

// MeasureUsage asks every host for its allocated addresses, and calls done once.
func (a *Auditor) MeasureUsage(done func(api.Usage, error)) {
	if err := a.checkRingComplete(); err != nil {
		done(api.Usage{}, err)
		return
	}
	var held, claimed block.Set
	allocatedBySite := map[string]int{}
	a.startFleetPoll(poll{request: pollRequest{NeedsSets: true}, receive: func(_ hostid.Node, answer *report) {
		held.Or(&answer.held.Bitmap)
		claimed.Or(&answer.claimed.Bitmap)
		allocatedBySite[answer.Site] += answer.held.Count()
	}, done: func(unreached hostSet) {
		addresses := a.state.Plan()
		// A power of two divides every larger block. A smaller block gets one cell.
		cellSize := uint32(1) << bits.Len32((addresses.Size()-1)/maxCellCount)
		usage := api.Usage{CellSize: int(cellSize), AllocatedBySite: allocatedBySite, Unreached: unreached.listHosts()}
		for first := block.Offset(0); first < addresses.Size(); {
			entry := addresses.FindEntry(first)
			cell := block.NewSpan(first, first+cellSize).Intersect(entry.Span())
			usage.Cells = append(usage.Cells, api.UsageCell{
				First: addresses.ToAddress(first), StartsAddedBlock: first > 0 && first == entry.Base, Site: a.findLargestSite(cell),
				AllocatedCount: held.CountInSpan(cell), UnknownCount: cell.Count() - claimed.CountInSpan(cell),
			})
			first = cell.End
		}
		done(usage, nil)
	}})
}

// findLargestSite returns the site that owns the most addresses of span.
func (a *Auditor) findLargestSite(span block.Span) string {
	countBySite, largest := map[string]int{}, ""
	for record := range a.state.Ring().Ranges(span) {
		if newest := a.state.Epoch(record.Owner.Domain); newest != nil {
			if countBySite[newest.Site] += record.Count(); countBySite[newest.Site] > countBySite[largest] {
				largest = newest.Site
			}
		}
	}
	return largest
}
