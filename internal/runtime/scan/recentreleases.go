package scan

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/quarantine"
)

// releaseRetention exceeds the time for which a neighbor trusts an ARP entry, by default at most 45 s.
const releaseRetention = time.Minute

// RecentReleases holds the addresses that other containers may still have in their ARP caches. It is safe for concurrent use.
type RecentReleases struct {
	mutex     sync.Mutex
	scannedAt map[netip.Addr]time.Time
	prunedAt  time.Time
}

// recordScan takes the released addresses of ticket. None can leave the host before such a scan.
func (r *RecentReleases) recordScan(ticket quarantine.Ticket, plan *block.Plan) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if r.scannedAt == nil {
		r.scannedAt = map[netip.Addr]time.Time{}
	}
	if now.Sub(r.prunedAt) > releaseRetention {
		maps.DeleteFunc(r.scannedAt, func(_ netip.Addr, scannedAt time.Time) bool { return now.Sub(scannedAt) > releaseRetention })
		r.prunedAt = now
	}
	for _, offset := range ticket.Gated.CopyIntersection(ticket.Assigned).ToArray() {
		r.scannedAt[plan.ToAddress(offset)] = now
	}
}

// ListAddresses returns the addresses in no particular order.
func (r *RecentReleases) ListAddresses() []netip.Addr {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.scannedAt))
}
