package request_test

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/protocol/request"
	"ringlet/internal/testing/knownbug"
)

const oldSandboxID, newSandboxID = "cni/pods/old/eth0", "cni/pods/new/eth0"

func newPodRequest(id string, inode uint64) request.Allocation {
	attributes := allocator.Attributes{Name: "shop/web", Kind: container.KindCNI, Namespace: allocator.Namespace{Inode: inode}}
	return request.Allocation{ID: id, Attributes: attributes}
}

// runRequest returns the offset that allocation gets within timeout.
func (f *fixture) runRequest(t *testing.T, allocation request.Allocation, timeout time.Duration) block.Offset {
	t.Helper()
	outcome := f.startAllocation(allocation)
	f.cluster.RunFor(timeout)
	f.endAllSyncs()
	require.Equal(t, newSuccess(allocation.ID), outcome)
	allocated, _ := f.node.Allocator.LookupID(allocation.ID)
	return allocated.Offset
}

func (f *fixture) releaseID(id string) {
	f.startRelease(id, nil)
	f.endAllSyncs()
}

// beginBoot makes every allocation one of an earlier boot, and waits for a scan.
func (f *fixture) beginBoot() {
	f.node.Allocator.SetBoot(f.node.Allocator.GetBoot() + 1)
	f.cluster.RunFor(2 * time.Minute)
}

func newBootedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.beginBoot()
	return f
}

func TestReturningContainerNeedsNoSecondScan(t *testing.T) {
	for name, test := range map[string]struct {
		id                  string
		isReleased, isClaim bool
	}{
		"repeated ADD":       {oldSandboxID, false, false},
		"DEL and ADD":        {newSandboxID, true, false},
		"DEL and static ADD": {newSandboxID, true, true},
		"replacement":        {newSandboxID, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newBootedFixture(t)
			expected := f.runRequest(t, newPodRequest(oldSandboxID, 7), 0)
			f.beginBoot()
			f.hosts[0].Kernel.ScanDuration = time.Minute
			if test.isReleased {
				f.releaseID(oldSandboxID)
			}
			returning := newPodRequest(test.id, 8)
			returning.IsClaim, returning.Offset = test.isClaim, expected
			require.Equal(t, expected, f.runRequest(t, returning, 0))
			require.Equal(t, test.id == oldSandboxID, f.isAllocated(oldSandboxID))
		})
	}
}

func TestReturningContainerDoesNotGetAnAddressThatMayBeInUse(t *testing.T) {
	for name, occupyAddress := range map[string]func(*fixture, block.Offset){
		"found by the first scan": func(f *fixture, offset block.Offset) {
			f.hosts[0].Kernel.Configured.Add(offset)
			f.beginBoot()
		},
		"found by a later scan": func(f *fixture, offset block.Offset) {
			f.beginBoot()
			f.hosts[0].Kernel.Configured.Add(offset)
			f.cluster.RunFor(2 * time.Minute)
		},
		"requested in this boot": func(f *fixture, _ block.Offset) {
			f.beginBoot()
			f.runRequest(t, newPodRequest(oldSandboxID, 9), 0)
			f.cluster.RunFor(2 * time.Minute)
		},
		"name of two containers": func(f *fixture, _ block.Offset) {
			f.runRequest(t, newPodRequest("cni/pods/twin/eth0", 9), 0)
			f.beginBoot()
		},
	} {
		f := newBootedFixture(t)
		former := f.runRequest(t, newPodRequest(oldSandboxID, 7), 0)
		occupyAddress(f, former)
		require.NotEqual(t, former, f.runRequest(t, newPodRequest(newSandboxID, 8), time.Second), name)
		require.True(t, f.isAllocated(oldSandboxID), name)
	}
}

func TestFailedStartsDoNotEndTheReturn(t *testing.T) {
	f := newBootedFixture(t)
	expected := f.runRequest(t, newPodRequest(oldSandboxID, 7), 0)
	f.beginBoot()
	// The first request repeats the allocation, and the second creates one.
	for range 2 {
		refused := f.startAllocation(newPodRequest(oldSandboxID, 8))
		f.cluster.RunFor(time.Second)
		f.endSync(errDisk)
		f.releaseID(oldSandboxID)
		require.ErrorIs(t, refused.Err, errDisk)
	}
	require.Equal(t, expected, f.runRequest(t, newPodRequest(oldSandboxID, 9), time.Second))

	f.cluster.RunFor(2 * time.Minute)
	f.releaseID(oldSandboxID)
	require.NotEqual(t, expected, f.runRequest(t, newPodRequest(oldSandboxID, 10), time.Second), "the container has run in this boot")
}

func TestReturningContainerGetsItsPinnedAddress(t *testing.T) {
	f := newBootedFixture(t)
	reload := newPodRequest(oldSandboxID, 7)
	reload.IsClaim, reload.Offset = true, f.runRequest(t, reload, 0)
	f.releaseID(oldSandboxID)
	f.runRequest(t, reload, time.Second)
	f.releaseID(oldSandboxID)
	f.beginBoot()
	require.Equal(t, reload.Offset, f.runRequest(t, newPodRequest(oldSandboxID, 8), 0))
}

func TestRestrictedScanDoesNotShowThatANamespaceIsGone(t *testing.T) {
	f := newBootedFixture(t)
	f.hosts[0].Kernel.Restriction = "restricted"
	expected := f.runRequest(t, newPodRequest(oldSandboxID, 7), 0)
	moved := newPodRequest(oldSandboxID, 8)
	for _, moved.VacatedNamespace.Inode = range []uint64{0, 9} {
		outcome := f.startAllocation(moved)
		f.cluster.RunFor(time.Second)
		require.ErrorIs(t, outcome.Err, allocator.ErrAddressInUse)
	}
	moved.VacatedNamespace.Inode = 7
	require.Equal(t, expected, f.runRequest(t, moved, time.Second))
}

func TestOnlyATimelyReloadTakesAReservedAddressBack(t *testing.T) {
	f := newBootedFixture(t)
	reload := newPodRequest(oldSandboxID, 7)
	reload.IsClaim, reload.Offset = true, f.runRequest(t, reload, 0)
	reservation := block.Reservation{Prefix: netip.PrefixFrom(f.node.Allocator.Plan().ToAddress(reload.Offset), 32)}
	require.NoError(t, f.hosts[0].ChangePlan(block.Change{Reserved: &reservation}).Wait().Err)
	f.releaseID(oldSandboxID)
	f.runRequest(t, reload, time.Second)

	f.releaseID(oldSandboxID)
	otherID, otherNamespace := reload, reload
	otherID.ID, otherNamespace.Namespace.Inode = newSandboxID, 8
	require.ErrorIs(t, f.startAllocation(otherID).Err, allocator.ErrReserved)
	require.ErrorIs(t, f.startAllocation(otherNamespace).Err, allocator.ErrReserved)
	_, isListed := f.node.Allocator.LookupOffsetOrReload(reload.Offset)
	require.True(t, isListed)

	f.cluster.RunFor(allocator.ReloadTimeout)
	_, isListed = f.node.Allocator.LookupOffsetOrReload(reload.Offset)
	require.False(t, isListed)
	require.ErrorIs(t, f.startAllocation(reload).Err, allocator.ErrReserved)
}

// checkReplacementWithFailedScan returns an error if a claim with the given container name ends the allocation of an
// earlier boot without getting its address, if each scan fails after the one that shows the holder to be gone.
func checkReplacementWithFailedScan(t *testing.T, name string) error {
	f := newBootedFixture(t)
	claim := newPodRequest(newSandboxID, 8)
	claim.Name, claim.IsClaim, claim.Offset = name, true, f.runRequest(t, newPodRequest(oldSandboxID, 7), 0)
	f.beginBoot()
	claim.Replacer = mockReplacer(func() bool {
		f.hosts[0].Kernel.FailsScans = true
		return true
	})
	outcome := f.startAllocation(claim)
	f.cluster.RunFor(request.Timeout)
	f.endAllSyncs()
	require.True(t, outcome.IsDone)
	if outcome.Err != nil && !f.isAllocated(oldSandboxID) {
		return errors.New("the refused claim has released the holder")
	}
	return nil
}

func TestReplacementByTheSameContainerSurvivesAFailedScan(t *testing.T) {
	require.NoError(t, checkReplacementWithFailedScan(t, "shop/web"))
}

func TestReplacementByAnotherContainerSurvivesAFailedScan(t *testing.T) {
	knownbug.ExpectFailure(t, "N115", checkReplacementWithFailedScan(t, "shop/other"), "the refused claim has released the holder")
}

// N611: each short run passed the preference on, so every later restart waited for a scan.
func TestShortRunsDoNotProlongTheReturn(t *testing.T) {
	f := newBootedFixture(t)
	former := f.runRequest(t, newPodRequest(oldSandboxID, 7), 0)
	f.beginBoot()
	for _, inode := range []uint64{8, 9} {
		require.Equal(t, former, f.runRequest(t, newPodRequest(oldSandboxID, inode), time.Second))
		f.cluster.RunFor(61 * time.Second)
		f.releaseID(oldSandboxID)
	}
	require.NotEqual(t, former, f.runRequest(t, newPodRequest(oldSandboxID, 10), time.Second))
}
