package gc

import (
	"context"
	"encoding/json"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/container"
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
	require.Equal(t, 1, f.countHeldAfterRuns(2*time.Hour))
	require.False(t, f.ReleaseIfGone(t.Context(), firstOffset, container.KindCNI))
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
		require.False(t, f.ReleaseIfGone(t.Context(), firstOffset, container.KindDocker), id)
		require.False(t, f.ReleaseIfGone(t.Context(), firstOffset+1, container.KindDocker), "the address is free")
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
		_, err := ListDockerNetworkIDs(t.Context(), filepath.Join(f.config.RunDirectory, "docker.sock"), netip.Prefix{}, nil)
		require.Equal(t, isListed, err == nil, "%s: %v", fields, err)
	}
}

func TestRecentDockerHolderIsReplacedOnlyIfItCannotBeStarting(t *testing.T) {
	f := newCollectorFixture(t, "docker/a")
	f.serveDocker(`{"Scope":"swarm","IPAM":{"Config":[{"Subnet":"10.32.0.0/24"}]},"Containers":{}}`)
	require.False(t, f.ReleaseIfGone(t.Context(), firstOffset, container.KindDocker), "the holder may be on another host of the Swarm")
	f.setAttributes("docker/a", allocator.Attributes{Namespace: sandbox})
	require.True(t, f.ReleaseIfGone(t.Context(), firstOffset, container.KindDocker), "the holder had started, and its namespace is gone")
}

// fakeSource is a runtime that covers every CNI attachment, and lists all or none.
type fakeSource struct {
	listsAll  bool
	err       error
	readCount int
}

func (*fakeSource) Covers(candidate Candidate) bool { return candidate.Kind == container.KindCNI }

func (s *fakeSource) ReadLiveSet(context.Context) (LiveSet, error) {
	s.readCount++
	return LiveSet{Contains: func(Candidate) bool { return s.listsAll }}, s.err
}

func TestObservedContainerIsLookedUpOnlyInItsRuntimeOncePerInterval(t *testing.T) {
	f, owner, other := newCollectorFixture(t), &fakeSource{listsAll: true}, &fakeSource{}
	f.sources = map[runtimeSocket]Source{"other": other, "owner": owner}
	require.NoError(t, f.collectAfter(0))
	f.host.MustAllocate(t, formatID(liveID))
	for range 2 {
		require.NoError(t, f.collectAfter(ObservationInterval))
		require.Equal(t, 1, owner.readCount)
	}
	require.NoError(t, f.collectAfter(time.Minute))
	require.Equal(t, []int{2, 1}, []int{owner.readCount, other.readCount})
}

func TestAbsenceRunsFromTheLastListingOfAStoppedRuntime(t *testing.T) {
	f, source := newCollectorFixture(t, formatID(liveID)), &fakeSource{listsAll: true}
	f.sources = map[runtimeSocket]Source{"owner": source}
	f.setAttributes(formatID(liveID), allocator.Attributes{Namespace: sandbox})
	require.Equal(t, 1, f.countHeldAfter(2*time.Hour))
	source.err = errDockerStopped
	require.Equal(t, 1, f.countHeldAfterRuns(59*time.Minute))
	require.Zero(t, f.countHeldAfter(time.Minute))
}

func TestNamedRuntimeReleasesOnlyWhatItCovers(t *testing.T) {
	f := newCollectorFixture(t, formatID(liveID), "docker/a")
	f.config.Named = &fakeSource{}
	f.restartDaemon()
	require.NoError(t, f.collectAfter(time.Hour))
	require.Equal(t, []string{"docker/a"}, f.host.ListIDs())
}

func TestEndpointsCountUnlessDockersOwnAllocatorAssignedThem(t *testing.T) {
	const endpoints = `"Containers":{"a":{"IPv4Address":"10.32.0.2/24"}}`
	for fields, count := range map[string]int{`"Scope":"swarm"`: 0, `"Scope":"swarm",` + endpoints: 1, `"IPAM":{"Driver":"default"},` + endpoints: 0} {
		var network dockerNetwork
		require.NoError(t, json.Unmarshal([]byte("{"+fields+"}"), &network))
		names := map[netip.Addr]string{}
		require.NoError(t, network.addAddresses(names))
		require.Len(t, names, count, fields)
	}
}
