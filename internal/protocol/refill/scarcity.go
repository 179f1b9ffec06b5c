package refill

import "ringlet/internal/core/block"

// While a site has few free addresses per host, each goes where the next start is most likely: one to each busy host,
// and a few to each matchmaker, whose stock serves the other hosts' starts in one round trip. See journal/order-to-grant.md.

const (
	// Below scarceReserveMean free addresses per host, only the hosts with many containers keep a reserve: those with
	// at least 1/(busyHostFactor * mean) of the containers of their site's average host.
	scarceReserveMean = 1.5
	busyHostFactor    = 2.5
	// Below fullActiveReserveMean, an active reserve needs proportionally more recent starts.
	fullActiveReserveMean = 3
	// minSurplusMean is the mean up to which no host keeps a margin above its reserve.
	minSurplusMean = 2.5
	// A matchmaker's stock is at most maxStockCount, and the free count of its hosts divided by stockDivisor.
	maxStockCount = 4
	stockDivisor  = 4
	// minBackupMean is the mean below which a backup order would take an address from another waiting request.
	minBackupMean = 0.25
)

// computeIdleReserve returns the low watermark of a host without recent starts, in a site with mean free addresses per host.
func (d *demand) computeIdleReserve(mean float64) float64 {
	reserve := min(max(mean/6, 1), maxReserve)
	if d.pool != nil {
		// With under two free addresses per host, a reserve would only move them around.
		return min(reserve, mean/2)
	}
	own := d.sites.findInventory(d.host.Member.Self().Domain)
	if mean < scarceReserveMean && busyHostFactor*mean*float64(d.heldCount*own.HostCount) <= float64(own.HeldCount) {
		reserve = 0
	}
	return max(reserve, float64(d.computeStockCount()))
}

// computeActiveReserve returns the least low watermark of a host with recent starts.
func (d *demand) computeActiveReserve(mean float64) float64 {
	recentCount := d.rates.sustained * sustainedWindow.Seconds()
	if d.pool != nil {
		return min(recentCount, maxActiveReserve, 4*mean)
	}
	return min(recentCount*min(1, mean/fullActiveReserveMean), maxActiveReserve)
}

// estimateSurplusMean is estimateMeanFree for the margins above a reserve. It is lower below twice minSurplusMean.
func (d *demand) estimateSurplusMean() float64 {
	mean := d.estimateMeanFree()
	if d.pool != nil {
		return mean
	}
	return max(0, min(mean, 2*(mean-minSurplusMean)))
}

// computeStockCount returns how many free addresses the host keeps as a matchmaker of the default pool.
func (d *demand) computeStockCount() int {
	if d.pool != nil || d.election.role == roleNone {
		return 0
	}
	hostCount := float64(d.election.countActive(d.election.domain)) / float64(len(d.election.matchmakers))
	return int(min(d.estimateMeanFree()*(hostCount-1)/stockDivisor, maxStockCount))
}

// selectOwnStock returns the source of the matchmaker's own host if its stock can serve the requests that wait for requested.
func (m *matching) selectOwnStock(requested order) *source {
	if !requested.HasWaiters || requested.UrgentCount == 0 || requested.UrgentCount > m.local.demand.computeStockCount() || m.partCount > 0 {
		return nil
	}
	own := m.sources.hosts.findSource(m.host.Member.Self().Node)
	isGrant := len(requested.Spans) == 0 && !m.host.Owner.NeedsExport(requested.Recipient)
	if own == m.excluded[0] || !isGrant || m.host.ViewSpace().Counts().Deferred > 0 ||
		m.local.buildOffer(requested).AvailableCount < requested.UrgentCount {
		return nil
	}
	return own
}

// refillStock follows a host's report of spare addresses, on which the stock has the first claim.
func (r *requester) refillStock() {
	if r.needsEvent && r.lastFreeCount < r.demand.computeStockCount() {
		r.retryAt = 0
		r.retryRequests()
	}
}

// recordOrder follows each order that the host matches or fills.
func (d *demand) recordOrder(received order) {
	if received.MaxPartSize > 0 {
		d.suspectsCutUntil = d.host.Now() + RequestTimeout
	}
}

// CountRetained keeps all addresses from being returned while donors are silent. The totals do not show a fresh cut yet.
func (p returnPolicy) CountRetained() int {
	if p.host.Now() < p.suspectsCutUntil {
		return p.host.ViewSpace().Counts().Free
	}
	return p.demand.CountRetained()
}

// isSmallChange is inventory.isCloseTo. But with one free address per host of the default pool,
// the last spare one decides whether another host gets its reserve.
func (p *publisher) isSmallChange(current, sent inventory) bool {
	isScarce := p.host.Pool == block.DefaultPool && min(current.FreeCount, sent.FreeCount) <= current.HostCount
	return current.isCloseTo(sent) && (!isScarce || (current.Spare[0] == 0) == (sent.Spare[0] == 0))
}
