package refill

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// A site starts to import below importStartRatio of its target, and stops at importStopRatio.
	importStartRatio = 0.75
	importStopRatio  = 0.9
	importInterval   = 250 * time.Millisecond
	// An import covers the matchmaker's share of the deficit divided by importDivisor,
	// but at least minImportCount of that share.
	importDivisor  = 4
	minImportCount = 8
)

// importer moves space to a site ahead of its demand. Each matchmaker fetches its
// share to its own host, which then donates it.
type importer struct {
	host     *transfer.Host
	sender   *transfer.Sender
	sources  *sourceTables
	forward  func(*source, order, func(result) error)
	election election
	task     *env.Task
	isActive bool
	// busyUntil is when the import in flight, if any, times out.
	busyUntil time.Duration
}

func newImporter(host *transfer.Host, sender *transfer.Sender, sources *sourceTables, forward func(*source, order, func(result) error)) *importer {
	i := &importer{host: host, sender: sender, sources: sources, forward: forward}
	i.task = env.NewTask(host, i.importSpace)
	return i
}

// schedule must follow every change of a free count.
func (i *importer) schedule() {
	if i.election.isElected && len(i.sources.sites.sources) > 0 && !i.task.IsScheduled() {
		i.task.Reschedule(i.host.AddJitter(importInterval))
	}
}

func (i *importer) importSpace() {
	if i.host.Now() < i.busyUntil {
		i.schedule()
		return
	}
	sites := i.sources.buildOutlook()
	own, ratio := sites.find(i.election.domain), importStartRatio
	if i.isActive {
		ratio = importStopRatio
	}
	target := sites.computeTargetMean(own)
	// A matchmaker that knows few of its site's hosts cannot judge the site.
	i.isActive = own.computeMeanFree() < ratio*target && own.HostCount >= i.election.hostCount && i.sender.CanRequest()
	if !i.isActive || !i.election.isElected {
		return
	}
	countSurplus := func(site inventory) int {
		return min(site.SpareCount, int((site.computeMeanFree()-sites.computeTargetMean(site))*float64(site.HostCount))) / linkCount
	}
	selected := i.sources.sites.draw(countSurplus)
	if selected == nil {
		return
	}
	share := min(int((target-own.computeMeanFree())*float64(i.election.hostCount)), countSurplus(selected.inventory)) / len(i.election.matchmakers)
	if share >= minImportCount/2 {
		i.sendOrder(selected, max(share/importDivisor, min(share, minImportCount)))
	}
}

func (i *importer) sendOrder(selected *source, count int) {
	i.host.Counters.Increment("refill.imports_ordered")
	i.busyUntil = i.host.Now() + callLifetime/2
	self, _ := i.host.Owner.DescribeSelf()
	pendingCount := count
	i.forward(selected, order{Recipient: self, Count: count}, func(answer result) error {
		if pendingCount -= answer.SettledCount; pendingCount <= 0 {
			i.busyUntil = 0
		}
		return i.sender.Receive(answer.Donor, answer.Grant)
	})
}
