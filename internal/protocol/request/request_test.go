package request_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/request"
	"ringlet/internal/testing/simulator"
)

var errDisk = errors.New("the test failed the sync")

type pendingSync struct {
	sequence uint64
	deadline time.Duration
	done     func(error)
}

type pendingWait struct {
	deadline time.Duration
	done     func(error)
}

// fixture is a request.Driver whose syncs end when the test says so, for a simulated node.
type fixture struct {
	*request.Path
	cluster *simulator.Cluster
	hosts   []*simulator.Host
	node    *node.Node
	durable uint64
	syncs   []pendingSync
	// lateStarts, if not nil, collects the callbacks of a blocked event loop.
	lateStarts *[]func()
	// lateEnds, if not nil, collects the continuations of callers that are not scheduled yet.
	lateEnds *[]func()
	// isLoopBlocked makes Await only append to waits.
	isLoopBlocked bool
	waits         []pendingWait
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{cluster: simulator.NewForTest(t, simulator.Options{})}
	f.hosts = f.cluster.AddHosts("a", 3)
	f.cluster.Bootstrap()
	require.NoError(t, f.hosts[0].Allocate("existing").Wait().Err)
	f.attachNode()
	return f
}

func (f *fixture) attachNode() {
	f.node, f.durable = f.hosts[0].Node, f.hosts[0].Disk.LastSequence()
	f.Path = request.NewPath(f.node, f)
}

func (f *fixture) Now() time.Duration { return f.cluster.Now() }

func (f *fixture) CheckStorage() error { return nil }

func (f *fixture) Sync(sequence uint64, deadline time.Duration, done func(error)) {
	if sequence <= f.durable {
		done(nil)
	} else {
		f.syncs = append(f.syncs, pendingSync{sequence, deadline, done})
	}
}

func (f *fixture) Await(deadline time.Duration, start func(finish func()), done func(error)) {
	if f.isLoopBlocked {
		f.waits = append(f.waits, pendingWait{deadline, done})
		return
	}
	if f.lateEnds != nil {
		start(func() { *f.lateEnds = append(*f.lateEnds, func() { done(nil) }) })
		return
	}
	if f.lateStarts == nil {
		start(func() { done(nil) })
		return
	}
	*f.lateStarts = append(*f.lateStarts, func() { start(func() {}) })
	done(request.ErrLoopTimeout)
}

// endSync ends the oldest pending sync.
func (f *fixture) endSync(err error) {
	oldest := f.syncs[0]
	if f.syncs = f.syncs[1:]; err == nil {
		f.durable = max(f.durable, oldest.sequence)
	}
	oldest.done(err)
}

func (f *fixture) endAllSyncs() {
	for len(f.syncs) > 0 {
		f.endSync(nil)
	}
}

func (f *fixture) isAllocated(id string) bool {
	_, found := f.node.Allocator.LookupID(id)
	return found
}

// reply is the outcome of a request. IDs lists the allocations that it reported.
type reply struct {
	IsDone bool
	IDs    []string
	Err    error
}

func newSuccess(ids ...string) *reply { return &reply{IsDone: true, IDs: ids} }

func (f *fixture) startAllocation(allocation request.Allocation) *reply {
	outcome := new(reply)
	f.Allocate(allocation, func(result request.Result, err error) {
		if *outcome = (reply{IsDone: true, Err: err}); err == nil {
			outcome.IDs = []string{result.ID}
		}
	})
	return outcome
}

func (f *fixture) startPut(id string) *reply { return f.startAllocation(request.Allocation{ID: id}) }

func (f *fixture) startRelease(id string, origin request.Caller) *reply {
	outcome := new(reply)
	f.Release(id, origin, func(_ bool, err error) { *outcome = reply{IsDone: true, Err: err} })
	return outcome
}

func (f *fixture) startLookup(selector request.Selector) *reply {
	outcome := new(reply)
	f.Lookup(selector, func(allocations []allocator.Allocation, err error) {
		*outcome = reply{IsDone: true, Err: err}
		for _, allocation := range allocations {
			outcome.IDs = append(outcome.IDs, allocation.ID)
		}
	})
	return outcome
}

// caller implements request.Caller.
type caller func() bool

func (c caller) IsDisconnected() bool { return c() }

func TestNoReplyPrecedesItsSync(t *testing.T) {
	f := newFixture(t)
	first := f.startPut("web")
	allocation, _ := f.node.Allocator.LookupID("web")
	replies := map[string]*reply{
		"first request":     first,
		"repeated request":  f.startPut("web"),
		"lookup of the ID":  f.startLookup(request.SelectID("web")),
		"lookup by address": f.startLookup(request.SelectOffset(allocation.Offset)),
		"list":              f.startLookup(request.SelectAll),
		"release":           f.startRelease("other", nil),
	}
	for name, outcome := range replies {
		require.False(t, outcome.IsDone, name)
	}
	f.endAllSyncs()
	for name, outcome := range replies {
		require.True(t, outcome.IsDone, name)
		require.NoError(t, outcome.Err, name)
	}
}

func TestRepeatedReleaseWaitsForTheFirst(t *testing.T) {
	f := newFixture(t)
	first, repeated := f.startRelease("existing", nil), f.startRelease("existing", nil)
	require.False(t, first.IsDone || repeated.IsDone)
	f.endAllSyncs()
	require.Equal(t, []*reply{newSuccess(), newSuccess()}, []*reply{first, repeated})
}

func TestFailedRequestsLeaveNoAllocation(t *testing.T) {
	f := newFixture(t)
	first, repeated := f.startPut("web"), f.startPut("web")
	f.endSync(errDisk)
	f.endSync(errDisk)
	f.endAllSyncs()
	require.Equal(t, f.hosts[0].Disk.LastSequence(), f.durable, "the rollback is not durable")
	require.ErrorIs(t, first.Err, errDisk)
	require.ErrorIs(t, repeated.Err, errDisk)
	require.False(t, f.isAllocated("web"))
}

func TestRollbackSparesAReportedAllocation(t *testing.T) {
	f := newFixture(t)
	f.startPut("web")
	repeated := f.startPut("web")
	f.syncs[0], f.syncs[1] = f.syncs[1], f.syncs[0]
	f.endSync(nil)
	require.Equal(t, newSuccess("web"), f.startLookup(request.SelectID("web")))
	f.endSync(errDisk)
	require.Equal(t, newSuccess("web"), repeated)
	require.True(t, f.isAllocated("web"))
}

func TestLookupNeitherReportsNorKeepsTheAllocationOfAFailingRequest(t *testing.T) {
	for _, selector := range []request.Selector{request.SelectAll, request.SelectID("web")} {
		f := newFixture(t)
		f.startPut("web")
		lookup := f.startLookup(selector)
		f.syncs[0], f.syncs[1] = f.syncs[1], f.syncs[0]
		f.endSync(nil)
		f.endSync(errDisk)
		require.True(t, lookup.IsDone)
		require.NotContains(t, lookup.IDs, "web")
		require.False(t, f.isAllocated("web"))
	}
}

// The first request records its attributes only after a repeated one was acknowledged.
func TestRollbackSparesAReportedAllocationWhoseAttributesChange(t *testing.T) {
	f := newFixture(t)
	f.lateEnds = new([]func())
	remote := f.hosts[1].Node.Allocator.CopySpace().Ready.Maximum()
	first := f.startAllocation(request.Allocation{ID: "web", IsClaim: true, Offset: remote, Attributes: allocator.Attributes{Name: "default/web"}})
	require.True(t, f.cluster.RunUntil(request.Timeout, func() bool { return len(*f.lateEnds) > 0 }))
	repeated := f.startPut("web")
	f.endAllSyncs()
	require.Equal(t, newSuccess("web"), repeated)
	(*f.lateEnds)[0]()
	f.endSync(errDisk)
	require.ErrorIs(t, first.Err, errDisk)
	require.True(t, f.isAllocated("web"))
}

func TestLookupKeepsAnAllocationWhoseAttributesChange(t *testing.T) {
	f := newFixture(t)
	f.startPut("web")
	list := f.startLookup(request.SelectAll)
	f.startAllocation(request.Allocation{ID: "existing", Attributes: allocator.Attributes{Name: "default/existing"}})
	f.endAllSyncs()
	require.ElementsMatch(t, []string{"existing", "web"}, list.IDs)
}

func TestFailedRequestsWithDifferentAttributesLeaveNoAllocation(t *testing.T) {
	f := newFixture(t)
	f.startPut("web")
	f.startAllocation(request.Allocation{ID: "web", Attributes: allocator.Attributes{Name: "default/web"}})
	f.endSync(errDisk)
	f.endSync(errDisk)
	require.False(t, f.isAllocated("web"))
}

func TestLookupOmitsAnAllocationThatWasReplaced(t *testing.T) {
	f := newFixture(t)
	f.startPut("web")
	lookup := f.startLookup(request.SelectID("web"))
	f.endSync(errDisk)
	f.startPut("web")
	f.endSync(nil)
	require.False(t, lookup.IsDone, "the rollback is not durable")
	f.endAllSyncs()
	require.Equal(t, newSuccess(), lookup)
}

func TestRollbackWaitsForARepeatedRequest(t *testing.T) {
	f := newFixture(t)
	f.startPut("web")
	repeated := f.startPut("web")
	f.endSync(errDisk)
	f.endSync(nil)
	require.Equal(t, newSuccess("web"), repeated)
	require.True(t, f.isAllocated("web"))
}

func TestRollbackSparesAnAllocationThatItDidNotCreate(t *testing.T) {
	f := newFixture(t)
	f.durable = 0
	repeated := f.startPut("existing")
	f.endSync(errDisk)
	require.ErrorIs(t, repeated.Err, errDisk)
	require.True(t, f.isAllocated("existing"))
}

func TestLookupOmitsARolledBackAllocation(t *testing.T) {
	f := newFixture(t)
	f.startPut("web")
	list := f.startLookup(request.SelectAll)
	f.endSync(errDisk)
	f.endSync(nil)
	require.False(t, list.IsDone, "the rollback is not durable")
	f.endAllSyncs()
	require.Equal(t, newSuccess("existing"), list)
}

func TestAbandonedAllocationIsRolledBackDurably(t *testing.T) {
	f := newFixture(t)
	isDisconnected := false
	outcome := f.startAllocation(request.Allocation{ID: "web", Caller: caller(func() bool { return isDisconnected })})
	isDisconnected = true
	f.endAllSyncs()
	require.ErrorIs(t, outcome.Err, request.ErrDisconnected)
	require.False(t, f.isAllocated("web"))
	require.Equal(t, f.hosts[0].Disk.LastSequence(), f.durable)
}

func TestAbandonedRequestWritesNothing(t *testing.T) {
	f := newFixture(t)
	disconnected := caller(func() bool { return true })
	require.ErrorIs(t, f.startAllocation(request.Allocation{ID: "web", Caller: disconnected}).Err, request.ErrDisconnected)
	require.ErrorIs(t, f.startRelease("existing", disconnected).Err, request.ErrDisconnected)
	require.Equal(t, f.durable, f.hosts[0].Disk.LastSequence())
}

// The process is paused just after it has found the caller connected. The caller
// times out, and its next request is served first.
func TestAbandonedReleaseSparesTheCallersNextRequest(t *testing.T) {
	checkPausedRelease(t, 1)
	checkPausedRelease(t, 2)
}

func checkPausedRelease(t *testing.T, pausedCheckNumber int) {
	f := newFixture(t)
	var next *reply
	checkCount := 0
	outcome := f.startRelease("existing", caller(func() bool {
		if checkCount++; checkCount == pausedCheckNumber {
			next = f.startPut("existing")
		}
		return checkCount > pausedCheckNumber
	}))
	f.endAllSyncs()
	require.Equal(t, newSuccess("existing"), next)
	require.ErrorIs(t, outcome.Err, request.ErrDisconnected)
	require.True(t, f.isAllocated("existing"))
}

func TestCollectionSparesAnAllocationThatWasRequestedAgain(t *testing.T) {
	f := newFixture(t)
	f.startPut("leaked")
	candidates, _ := f.node.Allocator.ListAllocations()
	f.startPut("existing")
	f.endAllSyncs()
	var released []allocator.Allocation
	f.ReleaseUnchanged(candidates, func(allocations []allocator.Allocation, err error) {
		require.NoError(t, err)
		released = allocations
	})
	require.Empty(t, released, "the reply precedes its sync")
	f.endAllSyncs()
	require.Len(t, released, 1)
	require.True(t, f.isAllocated("existing"))
	require.False(t, f.isAllocated("leaked"))
}

func TestAttachmentOfAnotherNamespaceReleasesNothing(t *testing.T) {
	f := newFixture(t)
	for inode, isKept := range map[uint64]bool{0: false, 6: true, 7: false, 8: true} {
		id := fmt.Sprint("web-", inode)
		f.startAllocation(request.Allocation{ID: id, Attributes: allocator.Attributes{Namespace: allocator.Namespace{Inode: 7}}})
		f.endAllSyncs()
		request.Attachment{ID: id, Namespace: allocator.Namespace{Inode: inode}}.Apply(f.node.Allocator)
		require.Equal(t, isKept, f.isAllocated(id), id)
	}
}

func TestSpaceThatArrivesAfterTheDeadlineIsNotKept(t *testing.T) {
	f := newFixture(t)
	remote := f.hosts[1].Node.Allocator.CopySpace().Ready.Maximum()
	f.lateStarts = new([]func())
	outcome := f.startAllocation(request.Allocation{ID: "web", IsClaim: true, Offset: remote})
	require.ErrorIs(t, outcome.Err, request.ErrLoopTimeout)
	f.hosts[0].RunOnLoop("late request", (*f.lateStarts)[0])
	require.True(t, f.cluster.RunUntil(request.Timeout, func() bool { return f.node.Replica.Ring().Lookup(remote).Owner == f.hosts[0].ID() }))
	f.cluster.RunFor(request.Timeout)
	require.False(t, f.isAllocated("web"))
}

func TestOtherNamespaceGetsAnAddressOnlyAfterACompleteScanWithoutIt(t *testing.T) {
	f := newFixture(t)
	existing, _ := f.node.Allocator.LookupID("existing")
	kernel := &f.hosts[0].Kernel
	repeatRequest := func() error {
		outcome := f.startAllocation(request.Allocation{ID: "existing", Attributes: allocator.Attributes{Namespace: allocator.Namespace{Inode: 1 << 40}}})
		f.cluster.RunFor(request.Timeout)
		f.endAllSyncs()
		require.True(t, outcome.IsDone)
		return outcome.Err
	}
	kernel.Configured.Add(existing.Offset)
	require.ErrorIs(t, repeatRequest(), allocator.ErrAddressInUse)
	kernel.FailsScans = true
	require.ErrorIs(t, repeatRequest(), allocator.ErrNotReady)
	kernel.FailsScans = false
	kernel.Configured.Clear()
	require.NoError(t, repeatRequest())
}

func TestPermissionToClaimAConfiguredAddressEndsWithItsRequest(t *testing.T) {
	f := newFixture(t)
	claim := request.Allocation{ID: "web", IsClaim: true, Offset: f.node.Allocator.CopySpace().Ready.Maximum(), IsConfigured: true}
	f.hosts[0].Kernel.Configured.Add(claim.Offset)
	f.startAllocation(claim)
	f.endSync(errDisk)
	claim.IsConfigured = false
	outcome := f.startAllocation(claim)
	f.cluster.RunFor(request.Timeout)
	f.endAllSyncs()
	require.ErrorIs(t, outcome.Err, allocator.ErrAddressInUse)
}

// restoreStaleImage boots the fixture's host from a disk on which "existing" holds an
// address that has since gone to another host.
func (f *fixture) restoreStaleImage(t *testing.T) {
	image := f.hosts[0].Disk.CopyImage()
	allocation, _ := f.node.Allocator.LookupID("existing")
	require.NoError(t, f.hosts[0].Release("existing").Wait().Err)
	require.NoError(t, f.hosts[1].Claim(allocation.Offset).Wait().Err)
	f.cluster.RunFor(5 * time.Second)
	f.hosts[0].RestoreDisk(image)
	f.attachNode()
}

func TestUnverifiedStateReportsNoAllocation(t *testing.T) {
	f := newFixture(t)
	f.restoreStaleImage(t)
	require.False(t, f.startPut("existing").IsDone, "repeated request")
	require.False(t, f.startLookup(request.SelectID("existing")).IsDone, "lookup")
}

func TestWaitingRequestsAreServedAfterVerification(t *testing.T) {
	f := newFixture(t)
	f.hosts[0].Reboot()
	f.attachNode()
	repeated, lookup := f.startPut("existing"), f.startLookup(request.SelectAll)
	require.True(t, f.cluster.RunUntil(request.Timeout, func() bool { return repeated.IsDone && lookup.IsDone }))
	require.Equal(t, []*reply{newSuccess("existing"), newSuccess("existing")}, []*reply{repeated, lookup})
}

func TestReleaseSupersedesARequestThatWaitsForVerification(t *testing.T) {
	f := newFixture(t)
	f.hosts[0].Reboot()
	f.attachNode()
	earlier, release, later := f.startPut("web"), f.startRelease("web", nil), f.startPut("other")
	require.True(t, f.cluster.RunUntil(request.Timeout, func() bool { return f.isAllocated("other") }))
	f.endAllSyncs()
	require.Equal(t, []*reply{newSuccess(), newSuccess("other")}, []*reply{release, later})
	require.ErrorIs(t, earlier.Err, request.ErrSuperseded)
	require.False(t, f.isAllocated("web"))
}

func TestReleaseSupersedesOnlyEarlierRequestsThatWaitForSpace(t *testing.T) {
	for _, hasLaterRequest := range []bool{false, true} {
		f := newFixture(t)
		claim := request.Allocation{ID: "web", IsClaim: true, Offset: f.hosts[1].Node.Allocator.CopySpace().Ready.Maximum()}
		earlier, later := f.startAllocation(claim), newSuccess("web")
		f.startRelease("web", nil)
		if hasLaterRequest {
			later = f.startAllocation(claim)
		}
		f.cluster.RunFor(request.Timeout)
		f.endAllSyncs()
		require.ErrorIs(t, earlier.Err, request.ErrSuperseded)
		require.Equal(t, newSuccess("web"), later)
		require.Equal(t, hasLaterRequest, f.isAllocated("web"))
	}
}

func TestStaleStateAnswersNoRequest(t *testing.T) {
	f := newFixture(t)
	f.restoreStaleImage(t)
	require.True(t, f.cluster.RunUntil(time.Minute, f.node.IsStale))
	allocation, _ := f.node.Allocator.LookupID("existing")
	replies := map[string]*reply{"repeated request": f.startPut("existing"), "lookup": f.startLookup(request.SelectAll)}
	collection, change := new(reply), new(reply)
	f.ReleaseUnchanged([]allocator.Allocation{allocation}, func(_ []allocator.Allocation, err error) { collection.Err = err })
	f.Commit(func(*allocator.Allocator) (uint64, error) { return 0, nil }, func(err error) { change.Err = err })
	replies["collection"], replies["change by a runtime"], replies["release"] = collection, change, f.startRelease("existing", nil)
	f.endAllSyncs()
	for name, outcome := range replies {
		require.ErrorIs(t, outcome.Err, request.ErrStale, name)
	}
}

func TestOnlyItsOwnNamespaceClaimsTheReleasedAddressOfASandbox(t *testing.T) {
	const sandboxInode, otherInode = 1 << 40, 1 << 41
	f := newFixture(t)
	offset := f.node.Allocator.CopySpace().Ready.Minimum()
	claimAddress := func(id string, inode uint64) error {
		outcome := f.startAllocation(request.Allocation{ID: id, IsClaim: true, Offset: offset, Attributes: allocator.Attributes{Namespace: allocator.Namespace{Inode: inode}}})
		f.cluster.RunFor(request.Timeout)
		f.endAllSyncs()
		require.True(t, outcome.IsDone)
		return outcome.Err
	}
	require.NoError(t, claimAddress("sandbox", sandboxInode))
	f.hosts[0].Kernel.Hidden.Add(offset)
	f.startRelease("sandbox", nil)
	require.ErrorIs(t, claimAddress("other", otherInode), allocator.ErrGated)
	require.ErrorIs(t, claimAddress("other", 0), allocator.ErrGated)

	f.hosts[0].Kernel.FailsScans = true
	require.ErrorIs(t, claimAddress("sandbox", sandboxInode), allocator.ErrGated)
	f.hosts[0].Kernel.FailsScans = false
	f.hosts[0].Kernel.Configured.Add(offset)
	require.ErrorIs(t, claimAddress("sandbox", sandboxInode), allocator.ErrAddressInUse, "another namespace has the address")
	f.hosts[0].Kernel.Configured.Clear()
	require.NoError(t, claimAddress("sandbox", sandboxInode))
}

func TestOtherNamespaceDoesNotGetTheAddressOfASandboxOfThisBoot(t *testing.T) {
	f, sandbox := newFixture(t), allocator.Namespace{Inode: 7}
	requestFrom := func(namespace allocator.Namespace) error {
		outcome := f.startAllocation(request.Allocation{ID: "web", Attributes: allocator.Attributes{Namespace: namespace}})
		f.cluster.RunFor(request.Timeout)
		f.endAllSyncs()
		require.True(t, outcome.IsDone)
		return outcome.Err
	}
	f.node.Allocator.SetBoot(1)
	require.NoError(t, requestFrom(sandbox))
	f.hosts[0].Kernel.Sandboxes = []allocator.Namespace{sandbox}
	require.ErrorIs(t, requestFrom(allocator.Namespace{Inode: 8}), allocator.ErrAddressInUse)
	f.node.Allocator.SetBoot(2)
	require.NoError(t, requestFrom(allocator.Namespace{Inode: 8}), "the inode is that of an earlier boot")
	require.NoError(t, requestFrom(allocator.Namespace{Inode: 9}), "the sandbox is not the allocation's namespace")
}

func TestAbandonedRequestDoesNotKeepItsIDFromAnotherAddress(t *testing.T) {
	for _, isAbandoned := range []bool{false, true} {
		f := newFixture(t)
		isDisconnected := false
		first := f.startAllocation(request.Allocation{ID: "web", Caller: caller(func() bool { return isDisconnected })})
		isDisconnected = isAbandoned
		offset := f.node.Allocator.CopySpace().Ready.Maximum()
		second := f.startAllocation(request.Allocation{ID: "web", IsClaim: true, Offset: offset})
		f.endAllSyncs()
		allocation, _ := f.node.Allocator.LookupID("web")
		if require.Equal(t, isAbandoned, allocation.Offset == offset); isAbandoned {
			require.Equal(t, newSuccess("web"), second)
		} else {
			require.Equal(t, newSuccess("web"), first)
			require.ErrorIs(t, second.Err, allocator.ErrIDInUse)
		}
	}
}
