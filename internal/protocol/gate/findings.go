package gate

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
)

// teardownTime is how long a released address may stay on its interface without a
// finding. The ptp and macvlan plugins release first.
const teardownTime = 2 * time.Second

// Finding is an address on which the kernel and the allocations disagree.
type Finding struct {
	Offset     block.Offset
	Namespaces []allocator.Namespace
	// IsHidden means that the namespace shows no address on an interface that may have this one.
	IsHidden bool
	// IsUnallocated means that no ID of this host holds the address. ReleasedID may name the last that did.
	IsUnallocated bool
	ReleasedID    string
	// ClaimErr says why the host has not obtained an unallocated address from its owner.
	ClaimErr error
}

// IsDuplicate reports whether several namespaces have the address.
func (f Finding) IsDuplicate() bool { return len(f.Namespaces) > 1 }

// ListFindings compares the latest scan with the allocations. The result is sorted by offset.
func (g *Gate) ListFindings() (findings []Finding) {
	for _, offset := range g.latest.Attached {
		if entry, isGated := g.local.Quarantine.LookupGated(offset); isGated && g.latest.Configured[offset] == nil && g.scannedAt-entry.Since >= teardownTime {
			findings = append(findings, Finding{Offset: offset, Namespaces: []allocator.Namespace{entry.Namespace}, IsHidden: true, IsUnallocated: true, ReleasedID: entry.ReleasedID})
		}
	}
	for offset, namespaces := range g.latest.Configured {
		finding := Finding{Offset: offset, Namespaces: namespaces}
		if entry, isGated := g.local.Quarantine.LookupGated(offset); isGated && entry.IsConfigured && !g.isShared(offset) {
			finding.IsUnallocated = entry.ReleasedID == "" || g.scannedAt-entry.Since >= teardownTime
			finding.ReleasedID = entry.ReleasedID
			if !g.isOwned(offset) {
				finding.ClaimErr = cmp.Or(g.claimErrors[offset], allocator.ErrNotOwned)
			}
		}
		if (finding.IsUnallocated || finding.IsDuplicate()) && !g.local.Plan().IsReserved(offset) {
			findings = append(findings, finding)
		}
	}
	slices.SortFunc(findings, func(left, right Finding) int { return cmp.Compare(left.Offset, right.Offset) })
	return findings
}

// selectConfigured returns the addresses that reach the host's network. During an import
// it omits the host's own. A private address only keeps an address gated
// whose last holder has no recorded namespace, and so may be that container.
func (g *Gate) selectConfigured(scan Scan) *block.Set {
	var configured block.Set
	configured.AddMany(scan.Broadcasts)
	for offset := range scan.Configured {
		if !g.host.IsImporting() || !scan.isOnlyOnHost(offset) {
			configured.Add(offset)
		}
	}
	for offset := range scan.Private {
		if entry, isGated := g.local.Quarantine.LookupGated(offset); isGated && !entry.Namespace.IsKnown() && g.isOwned(offset) && !g.host.IsImporting() {
			configured.Add(offset)
		}
	}
	return &configured
}
