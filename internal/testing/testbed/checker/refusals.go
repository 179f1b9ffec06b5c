package checker

import (
	"fmt"
	"strings"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
)

const refusalDeadline = 2 * history.Second

// RefusalCounts classify the refused allocations, warm-up included.
type RefusalCounts struct {
	// Needless: an address that the request accepts was free, on a running and mutually
	// reachable host, throughout the preceding 2 s, or throughout a request for that address.
	Needless int `json:"needless"`
	// WithoutQuorum: such a host existed only in another site, which was itself
	// split or mostly down, so that it may have been unable to export space.
	WithoutQuorum int `json:"without_quorum"`
	// WithoutDonor: the history shows no such address.
	WithoutDonor int `json:"without_donor"`
	// Unadmitted: the host had not yet joined, had just restarted, or was
	// suspended and cut off from its site's voters.
	Unadmitted int `json:"unadmitted"`
	// Claims asked for a specific address that was held, or whose owner may have been out of reach.
	Claims int `json:"claims"`
	// WithoutFault counts, among all classes, those of hosts that no fault hit during the run.
	WithoutFault int `json:"without_fault"`
	// ServedLate starts were not refused, but got their address after 2 s, when a CNI plugin has given up.
	ServedLate int `json:"served_late"`
	// StorageFailed: the daemon could not write to its disk.
	StorageFailed int          `json:"storage_failed"`
	Milliseconds  Distribution `json:"duration_ms"`
	// FreeAddresses has, for each refusal of any class beside free addresses in reach, their number.
	FreeAddresses Distribution `json:"free_addresses"`
}

// checkRefusals checks that each refusal was prompt and necessary, and that no
// address was invented.
func (r *run) checkRefusals(counts *RefusalCounts, allowsSlowRefusals bool) *Verdict {
	verdict := newVerdict(Refusal)
	donors := newDonorFinder(r)
	var durations, freeCounts []float64
	for _, h := range r.hosts {
		for _, allocation := range h.requests {
			if allocation.isRelease {
				continue
			}
			if allocation.Outcome == localapi.OK {
				r.checkAddress(verdict, h, allocation)
				r.checkPool(verdict, h, allocation)
				if h.measureRunningTime(allocation.Interval) > refusalDeadline {
					counts.ServedLate++
				}
			}
			isRefused := isRefusal(allocation.Outcome)
			if !isRefused && (allocation.Outcome != localapi.Timeout || h.wasDown(allocation.Interval)) {
				continue
			}
			duration := h.measureRunningTime(allocation.Interval)
			if isAllowed := isRefused && allowsSlowRefusals; duration > refusalDeadline && !isAllowed {
				verdict.addViolation("slow: container %q on %q got %s after %v, at %v", allocation.container, h.Name, allocation.Outcome, duration, allocation.Until)
			}
			if isRefused {
				durations = append(durations, duration.Milliseconds())
				if freeCount := classifyRefusal(verdict, counts, donors, h, allocation); freeCount > 0 {
					freeCounts = append(freeCounts, float64(freeCount))
				}
				if !h.hasHadFault() {
					counts.WithoutFault++
				}
			}
		}
	}
	r.checkOwnership(verdict)
	counts.Milliseconds, counts.FreeAddresses = summarizeValues(durations), summarizeValues(freeCounts)
	verdict.Summary = fmt.Sprintf("%d refusals, %d beside free addresses, %d needless, slowest %.0f ms (limit %v)",
		len(durations), len(freeCounts), counts.Needless, counts.Milliseconds.Max, refusalDeadline)
	return verdict
}

func isRefusal(outcome localapi.Outcome) bool {
	return outcome == localapi.NoSpace || outcome == localapi.NotReady || outcome == localapi.AddressInUse || outcome == localapi.StorageFailed
}

// classifyRefusal returns the number of free addresses that were in reach.
func classifyRefusal(verdict *Verdict, counts *RefusalCounts, donors *donorFinder, h *host, refused request) int {
	found := donors.findSupply(h, refused)
	switch {
	case refused.Outcome == localapi.StorageFailed:
		counts.StorageFailed++
	case h.starting.overlapsInterval(refused.Interval) || cannotBeReadmitted(donors, h, refused):
		counts.Unadmitted++
	case found.freeCount > 0:
		counts.Needless++
		verdict.addViolation("needless: container %q on %q got %s at %v, while at least %d suitable addresses were free on reachable hosts: %q",
			refused.container, h.Name, refused.Outcome, refused.Until, found.freeCount, refused.Message)
	case refused.claimed.IsValid():
		counts.Claims++
	case found.withoutQuorumCount > 0:
		counts.WithoutQuorum++
	default:
		counts.WithoutDonor++
	}
	return found.freeCount
}

// cannotBeReadmitted reports whether h refused because it is suspended, and the
// history confirms that it may have had no majority of its site's voters.
func cannotBeReadmitted(donors *donorFinder, h *host, refused request) bool {
	return strings.Contains(refused.Message, "admitted") && !donors.run.hadQuorum(h, Interval{refused.Until - needlessWindow, refused.Until})
}

// checkAddress rejects addresses outside the block, reserved ones, and a claim
// that returned another address.
func (r *run) checkAddress(verdict *Verdict, h *host, granted request) {
	address := granted.Address
	if !r.isUsable(address, granted.Until) {
		verdict.addViolation("invented: container %q on %q got %s, which is not a usable address of any block", granted.container, h.Name, address)
	} else if r.isReserved(granted) {
		verdict.addViolation("reserved: container %q on %q got %s at %v, after `reserve` had succeeded", granted.container, h.Name, address, granted.Until)
	} else if granted.claimed.IsValid() && granted.claimed != address && !granted.isRepeat {
		verdict.addViolation("invented: container %q on %q claimed %s and got %s", granted.container, h.Name, granted.claimed, address)
	}
}

// checkOwnership verifies that each host finally owns the addresses that it holds.
func (r *run) checkOwnership(verdict *Verdict) {
	for _, h := range r.hosts {
		listing, exists := h.findFinalListing()
		ranges := r.findFinalRanges(h)
		if !exists || ranges == nil {
			continue
		}
		for _, allocation := range listing.Allocations {
			if owner := findOwner(ranges, allocation.Address); owner != h.getIdentity() {
				verdict.addViolation("unowned: %q (%s) holds %s for container %q, but its ring gives that address to %s",
					h.Name, h.getIdentity(), allocation.Address, allocation.ID, owner)
			}
		}
	}
}
