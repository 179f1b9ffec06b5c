package compatibility_test

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"

	"ringlet/internal/core/env"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/protocol/membership"
)

// version6State is what a host saves only from cluster version 6, and the local API does not report.
// The host's own drain and its delegated votes are in the identity entry of replayedState.
type version6State struct {
	// PinnedAddresses lists the ranges of the ring whose records are pinned.
	PinnedAddresses []string `json:"pinned_addresses"`
	// IdentityHash covers the ID and the Identity of each allocation.
	IdentityHash string   `json:"identity_hash"`
	ReturningIDs []string `json:"returning_ids"`
	// DrainedHosts and SpareVoters hold host names.
	DrainedHosts   []string       `json:"drained_hosts"`
	SpareVoters    []string       `json:"spare_voters"`
	ReversedRanges []netip.Prefix `json:"reversed_ranges"`
	// PeakMemberCounts is by open domain.
	PeakMemberCounts map[string]int `json:"peak_member_counts"`
	// MachineArchive holds the entries of that kind in a new snapshot, in hexadecimal.
	MachineArchive []string `json:"machine_archive"`
	// WithheldExports has one element for each record of such an export.
	WithheldExports []string `json:"withheld_exports"`
}

// readVersion6State reads the log of a stopped host.
func readVersion6State(t *testing.T, host *daemontest.Host) *version6State {
	restored, state := restoreNode(t, host), &version6State{PeakMemberCounts: map[string]int{}}
	plan, ring := restored.Replica.Plan(), restored.Replica.Ring()
	for record := range ring.Ranges(ring.Span()) {
		if record.IsPinned {
			state.PinnedAddresses = append(state.PinnedAddresses, fmt.Sprintf("%s-%s", plan.ToAddress(record.First), plan.ToAddress(record.End-1)))
		}
	}
	allocations, _ := restored.Allocator.ListAllocations()
	identities, hash := map[string]uint64{}, sha256.New()
	for _, allocation := range allocations {
		identities[allocation.ID] = allocation.Identity
		if allocation.IsReturning {
			state.ReturningIDs = append(state.ReturningIDs, allocation.ID)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(identities)) {
		_, _ = fmt.Fprintln(hash, id, identities[id])
	}
	state.IdentityHash = fmt.Sprintf("%.8x", hash.Sum(nil))
	slices.Sort(state.ReturningIDs)
	for _, newest := range restored.Replica.Epochs() {
		state.PeakMemberCounts[newest.Domain.String()] = newest.GetPeakMemberCount()
		for _, member := range newest.Members {
			if newest.ListDrainedNodes().Contains(member.ID.Node) {
				state.DrainedHosts = append(state.DrainedHosts, member.Name)
			}
			if newest.IsSpareVoter(member.ID.Node) {
				state.SpareVoters = append(state.SpareVoters, member.Name)
			}
		}
		for _, export := range newest.ListWithheldExports() {
			for _, record := range export.Records {
				state.WithheldExports = append(state.WithheldExports, fmt.Sprint(export.Token, record.First, record.End, record.Author, record.Owner))
			}
		}
	}
	for _, pool := range plan.Pools {
		for _, listed := range pool.Ranges {
			if listed.IsReversed {
				state.ReversedRanges = append(state.ReversedRanges, listed.Prefix)
			}
		}
	}
	restored.EmitSnapshot(func() {}, func(kind env.EntryKind, payload []byte) {
		if kind == membership.EntryFormerMachines {
			state.MachineArchive = append(state.MachineArchive, hex.EncodeToString(payload))
		}
	})
	return state
}
