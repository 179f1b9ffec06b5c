package gc

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
)

func TestLeakPolicyAtEachBoundary(t *testing.T) {
	policy := leakPolicy{minAge: time.Minute, minAbsence: time.Hour}
	old, gone := Candidate{Age: time.Minute}, Candidate{Age: time.Minute, isGone: true}
	for index, test := range []struct {
		candidate Candidate
		runtimes  verdict
		absence   time.Duration
		expected  Report
	}{
		{gone, listed, time.Hour, Report{LiveCount: 1}},
		{Candidate{Age: time.Hour, IsInUse: true}, omittedByOwner, time.Hour, Report{InUseCount: 1}},
		{Candidate{Age: time.Minute - 1, isGone: true}, omittedByOwner, time.Hour, Report{RecentCount: 1}},
		{old, omittedByOwner, 0, Report{Released: []Candidate{old}}},
		{old, omittedByDocker, time.Hour - 1, Report{SuspectedCount: 1}},
		{old, omittedByDocker, time.Hour, Report{Released: []Candidate{old}}},
		{gone, 0, time.Hour - 1, Report{SuspectedCount: 1}},
		{gone, 0, time.Hour, Report{Released: []Candidate{gone}}},
		{old, 0, time.Hour, Report{SuspectedCount: 1}},
	} {
		var report Report
		policy.judgeCandidate(&report, test.candidate, test.runtimes, test.absence)
		require.Equal(t, test.expected, report, "case %d", index)
	}
}

func TestDryRunsCountALeakAndReleaseNothing(t *testing.T) {
	f := newCollectorFixture(t, formatID("gone"))
	f.setAttributes(formatID("gone"), allocator.Attributes{Namespace: sandbox})
	f.config.IsDryRun = true
	require.Equal(t, 1, f.countHeldAfter(2*time.Hour))
	require.False(t, f.ReleaseIfGone(t.Context(), firstOffset, allocator.KindCNI))
	for _, heldCount := range []int{1, 0} {
		report, err := f.CollectNow(t.Context(), f.store, Options{MinAge: DefaultMinAge, DryRun: heldCount == 1})
		require.NoError(t, err)
		require.Len(t, report.Released, 1)
		require.Len(t, f.host.ListIDs(), heldCount)
		require.Equal(t, heldCount, f.CountSuspectedLeaks())
	}
}

func TestClaimReplacesNoHolderWithoutEvidence(t *testing.T) {
	for _, id := range []string{"vm", "docker/unanswered"} {
		f := newCollectorFixture(t, id)
		if id == "vm" {
			f.setAttributes(id, allocator.Attributes{Namespace: sandbox})
		}
		f.serveDocker("invalid")
		f.host.AdvanceClock(time.Hour)
		require.False(t, f.ReleaseIfGone(t.Context(), firstOffset, allocator.KindDocker), id)
		require.False(t, f.ReleaseIfGone(t.Context(), firstOffset+1, allocator.KindDocker), "the address is free")
	}
}

func TestOnlyASwarmNetworkWithARemoteAllocatorPreventsTheListing(t *testing.T) {
	f := newCollectorFixture(t)
	f.serveDocker("")
	for fields, isListed := range map[string]bool{
		`"Scope":"swarm","IPAM":{"Driver":"ringlet"}`: false, `"Scope":"swarm","IPAM":{"Driver":"default"}`: true,
		`"Scope":"local","IPAM":{"Driver":"ringlet"}`: true, `"Scope":"swarm"`: true,
	} {
		f.replaceSocket("docker.sock", `[{"Id":"n",`+fields+"}]")
		_, err := ListDockerNetworkIDs(t.Context(), filepath.Join(f.config.RunDirectory, "docker.sock"))
		require.Equal(t, isListed, err == nil, "%s: %v", fields, err)
	}
}

func TestRecentDockerHolderIsReplacedOnlyIfItCannotBeStarting(t *testing.T) {
	f := newCollectorFixture(t, "docker/a")
	f.serveDocker(`{"Scope":"swarm","IPAM":{"Config":[{"Subnet":"10.32.0.0/24"}]},"Containers":{}}`)
	require.False(t, f.ReleaseIfGone(t.Context(), firstOffset, allocator.KindDocker), "the holder may be on another host of the Swarm")
	f.setAttributes("docker/a", allocator.Attributes{Namespace: sandbox})
	require.True(t, f.ReleaseIfGone(t.Context(), firstOffset, allocator.KindDocker), "the holder had started, and its namespace is gone")
}
