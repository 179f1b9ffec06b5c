// Package gc releases the allocations whose containers are
// gone. Runtimes lose releases, most of all across a reboot, and the
// standard CNI plugins do not forward GC.
package gc

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"ringlet/internal/core/container"
)

// DefaultMinAge exceeds the 4 minutes that the kubelet allows for starting a
// sandbox, during which a runtime may not list it yet.
const DefaultMinAge = 5 * time.Minute

// DefaultInterval is the time between periodic collections.
const DefaultInterval = time.Minute

// Candidate is an allocation as it was before the live set was read.
type Candidate struct {
	ID          string         `json:"id"`
	Kind        container.Kind `json:"kind"`
	Address     netip.Addr     `json:"address"`
	IPv6Address netip.Addr     `json:"ipv6_address,omitzero"`
	Revision    uint64         `json:"revision"`
	// Age is the time since the latest request for the ID, or since the daemon started.
	Age time.Duration `json:"age_ns"`
	// IsInUse means that the address is on an interface, or that its container's namespace exists.
	IsInUse bool `json:"in_use,omitempty"`
	// IsDetached means that a Docker container's namespace exists without the address, as after `docker network disconnect`.
	IsDetached bool `json:"detached,omitempty"`
	// hasOtherEngine means that the Docker engine whose API the daemon knows would never list it.
	hasOtherEngine bool
	// isGone means that the kernel shows the container to be gone.
	isGone bool
}

// Batch is a list of candidates.
type Batch struct {
	// Instance identifies the allocator whose revisions the candidates have.
	Instance   string      `json:"instance"`
	Candidates []Candidate `json:"candidates"`
}

// Store is the allocations of one host.
type Store interface {
	// ListCandidates returns all allocations.
	ListCandidates(ctx context.Context) (Batch, error)
	// ReleaseUnchanged durably releases the candidates that have not been
	// requested again since they were listed, and returns them.
	ReleaseUnchanged(ctx context.Context, batch Batch) (Batch, error)
}

// Source is a runtime's view of its containers.
type Source interface {
	// Covers reports whether the source would list the container of candidate if it existed.
	Covers(candidate Candidate) bool
	// ReadLiveSet returns the complete set, or an error.
	ReadLiveSet(ctx context.Context) (LiveSet, error)
}

// LiveSet is the containers that a source knew at one time.
type LiveSet struct {
	Contains func(candidate Candidate) bool
	// Names has the container's name for some addresses.
	Names map[netip.Addr]string
	// Age is how long ago the set was taken, if that was before ReadLiveSet was called.
	Age time.Duration
	// countNetworks, for Docker, counts the networks that can have the address of a candidate.
	countNetworks func(candidate Candidate) int
	// RequiresMatch rejects the set as the wrong list unless it contains a candidate.
	RequiresMatch bool
}

// Options are the settings of one run.
type Options struct {
	// MinAge protects the allocations requested less than this long before the live set was taken.
	MinAge time.Duration `json:"min_age_ns"`
	DryRun bool          `json:"dry_run"`
}

// Report is the result of one run.
type Report struct {
	DryRun bool `json:"dry_run"`
	// Released holds what was released, or in a dry run what would be.
	Released  []Candidate `json:"released"`
	LiveCount int         `json:"live_count"`
	// InUseCount counts the unlisted allocations that the kernel shows to be in use.
	InUseCount int `json:"in_use_count"`
	// RecentCount counts the unlisted allocations that were too recent to release.
	RecentCount int `json:"recent_count"`
	// SuspectedCount counts the others that nothing shows to be either in use or gone.
	SuspectedCount int `json:"suspected_count,omitempty"`
	// OtherCount counts the allocations that the source does not cover.
	OtherCount int `json:"other_count"`
}

// CollectGarbage releases the allocations that source covers and does not list, unless they are in use.
// It lists the allocations first, so one that is made or repeated while it runs
// is never released.
func CollectGarbage(ctx context.Context, store Store, source Source, options Options) (Report, error) {
	batch, err := store.ListCandidates(ctx)
	if err != nil {
		return Report{}, err
	}
	live, err := source.ReadLiveSet(ctx)
	if err != nil {
		return Report{}, fmt.Errorf("nothing was released: %w", err)
	}
	report := Report{DryRun: options.DryRun, Released: []Candidate{}}
	policy := leakPolicy{minAge: options.MinAge + live.Age}
	for _, candidate := range batch.Candidates {
		switch {
		case !source.Covers(candidate):
			report.OtherCount++
		case live.Contains(candidate):
			policy.judgeCandidate(&report, candidate, listed, 0)
		default:
			policy.judgeCandidate(&report, candidate, omittedByOwner, 0)
		}
	}
	if len(report.Released) > 0 && live.RequiresMatch && report.LiveCount == 0 {
		return Report{}, fmt.Errorf("nothing was released: the list names none of the %d allocations, such as %q; if all their containers are gone, pass --allow-all",
			len(report.Released)+report.RecentCount, report.Released[0].ID)
	}
	return releaseLeaks(ctx, store, batch.Instance, report)
}

// releaseLeaks releases report.Released unless report.DryRun, and returns what has happened.
func releaseLeaks(ctx context.Context, store Store, instance string, report Report) (Report, error) {
	if len(report.Released) == 0 || report.DryRun {
		return report, nil
	}
	released, err := store.ReleaseUnchanged(ctx, Batch{Instance: instance, Candidates: report.Released})
	if err != nil {
		return Report{}, err
	}
	report.RecentCount += len(report.Released) - len(released.Candidates)
	report.Released = released.Candidates
	return report, nil
}
