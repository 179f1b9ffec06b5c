package audit

import (
	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

// maxCellCount is a power of two, so that it divides every larger block.
const maxCellCount = 512

// MeasureUsage asks every host for its allocated addresses, and calls done once.
func (a *Auditor) MeasureUsage(done func(api.Usage, error)) {
	if err := a.admitOperation(); err != nil {
		done(api.Usage{}, err)
		return
	}
	var held, claimed block.Set
	allocatedBySite := map[string]int{}
	a.pollFleet(pollRequest{NeedsSets: true}, a.listTargets(), func(_ hostid.Node, answer *report) {
		held.Or(&answer.held.Bitmap)
		claimed.Or(&answer.claimed.Bitmap)
		allocatedBySite[answer.Site] += answer.held.Count()
	}, func(unreached targetSet) {
		addresses := a.state.Plan()
		cellSize := max(1, addresses.Size()/maxCellCount)
		usage := api.Usage{CellSize: int(cellSize), AllocatedBySite: allocatedBySite, Unreached: unreached.listHosts()}
		for first := block.Offset(0); first < addresses.Size(); first += cellSize {
			cell := block.NewSpan(first, first+cellSize)
			usage.Cells = append(usage.Cells, api.UsageCell{
				First: addresses.ToAddress(first), Site: a.findLargestSite(cell),
				AllocatedCount: held.CountInSpan(cell), UnknownCount: cell.Count() - claimed.CountInSpan(cell),
			})
		}
		done(usage, nil)
	})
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
