package gate

import (
	"errors"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/quarantine"
	"ringlet/internal/testing/simulator/clock"
)

const ownedOffset, foreignOffset block.Offset = 10, 20

var (
	hostNamespace, containerNamespace = allocator.Namespace{Inode: 1}, allocator.Namespace{Inode: 2}
	errIncomplete                     = errors.New("the test failed the scan")
)

// fixture is a host that owns ownedOffset. Its scans end when the test calls finishScan.
type fixture struct {
	*Gate
	scheduler  clock.Scheduler
	sequence   uint64
	finishScan func(Scan)
	claimed    []block.Offset
}

func (f *fixture) Append(env.EntryKind, []byte) uint64 {
	f.sequence++
	return f.sequence
}

// newFixture has released ownedOffset from containerNamespace. A scan has begun since.
func newFixture(t *testing.T) *fixture { return newStartingFixture(t, 0) }

// newStartingFixture is newFixture for a container that may configure its address within timeout of the release.
func newStartingFixture(t *testing.T, timeout time.Duration) *fixture {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	f := &fixture{}
	environment := &env.Environment{Loop: clock.NewLoop(&f.scheduler, 1, func() {}), Logger: slog.New(slog.DiscardHandler), Counters: env.Counters{}}
	f.Gate = New(environment, allocator.New(addresses, 0, environment.Loop, f), f.startScan, Host{Claim: f.refuseClaim, IsImporting: func() bool { return false }})
	f.local.SetMode(allocator.Open)
	f.local.Adopt(block.NewSpan(ownedOffset, ownedOffset+1))
	f.Start()
	f.finishScan(Scan{})
	allocation, err := f.local.Allocate(allocator.Request{ID: "web"})
	require.NoError(t, err)
	f.local.SetAttributes(allocation, allocator.Attributes{Namespace: containerNamespace})
	f.local.MarkStarting("web", timeout)
	f.local.Release("web")
	f.runFor(batchDelay)
	return f
}

func (f *fixture) startScan(_ quarantine.Ticket, done func(Scan)) { f.finishScan = done }

func (f *fixture) refuseClaim(offset block.Offset, done func(error)) {
	f.claimed = append(f.claimed, offset)
	done(allocator.ErrAddressInUse)
}

func (f *fixture) runFor(duration time.Duration) {
	deadline := f.scheduler.Now() + duration
	f.scheduler.AfterFunc(duration, func() {})
	for hasRun := true; hasRun; {
		hasRun = f.scheduler.RunNext(deadline)
	}
}

// finishNextScan waits until another scan has begun, and ends it with result.
func (f *fixture) finishNextScan(t *testing.T, result Scan) {
	f.finishScan = nil
	f.runFor(idleInterval)
	require.NotNil(t, f.finishScan)
	f.finishScan(result)
}

func (f *fixture) isGated() bool {
	_, isGated := f.local.Quarantine.LookupGated(ownedOffset)
	return isGated
}

func locateAddress(offset block.Offset, namespaces ...allocator.Namespace) map[block.Offset][]allocator.Namespace {
	return map[block.Offset][]allocator.Namespace{offset: namespaces}
}

func TestAddressPassesOnlyIfItIsProvedAbsent(t *testing.T) {
	offsets, moved := []block.Offset{ownedOffset}, locateAddress(ownedOffset, allocator.Namespace{Inode: 3})
	for name, test := range map[string]struct {
		scan                 Scan
		passesComplete       bool
		configurationTimeout time.Duration
	}{
		"not found":                              {passesComplete: true},
		"hidden in a sandbox":                    {scan: Scan{Attached: offsets}},
		"moved to a container":                   {scan: Scan{Configured: moved}},
		"in another container's private network": {scan: Scan{Private: moved}, passesComplete: true},
		"moved to the host":                      {scan: Scan{Host: hostNamespace, Configured: locateAddress(ownedOffset, hostNamespace)}},
		"not configured yet":                     {configurationTimeout: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			complete, incomplete := newStartingFixture(t, test.configurationTimeout), newStartingFixture(t, test.configurationTimeout)
			complete.finishScan(test.scan)
			test.scan.Err = errIncomplete
			incomplete.finishScan(test.scan)
			require.Equal(t, test.passesComplete, !complete.isGated())
			require.True(t, incomplete.isGated())
		})
	}
}

func TestStartingAddressPassesAfterAScanThatBeginsAfterItsDeadline(t *testing.T) {
	f := newStartingFixture(t, batchDelay+time.Millisecond)
	f.runFor(time.Second)
	f.finishScan(Scan{})
	require.True(t, f.isGated())
	f.finishNextScan(t, Scan{})
	require.False(t, f.isGated())
}

func TestStartingAddressPassesOnceItHasBeenConfiguredAndRemoved(t *testing.T) {
	f := newStartingFixture(t, time.Hour)
	f.finishScan(Scan{Attached: []block.Offset{ownedOffset}})
	f.finishNextScan(t, Scan{})
	require.True(t, f.isGated(), "an interface without the address does not show that it was configured")
	f.finishNextScan(t, Scan{Configured: locateAddress(ownedOffset, containerNamespace)})
	f.finishNextScan(t, Scan{})
	require.False(t, f.isGated())
}

func TestOverdueScanPassesNothingAndIsReported(t *testing.T) {
	f := newFixture(t)
	f.runFor(time.Hour)
	require.True(t, f.isGated())
	require.ErrorContains(t, f.GetScanError(), "waited for the kernel")
	f.finishScan(Scan{Err: errIncomplete})
	require.ErrorIs(t, f.GetScanError(), errIncomplete)
	f.finishNextScan(t, Scan{})
	require.NoError(t, f.ExplainDelay())
}

func TestPrivateAddressIsNotClaimedFromAnotherHost(t *testing.T) {
	f := newFixture(t)
	f.finishScan(Scan{Host: hostNamespace, Private: locateAddress(foreignOffset, containerNamespace)})
	require.Empty(t, f.claimed)
	shared := locateAddress(foreignOffset, hostNamespace, containerNamespace)
	f.finishNextScan(t, Scan{Host: hostNamespace, Configured: shared})
	require.Equal(t, []block.Offset{foreignOffset}, f.claimed)
	require.Equal(t, []Finding{{Offset: foreignOffset, Namespaces: shared[foreignOffset], IsUnallocated: true, ClaimErr: allocator.ErrAddressInUse}}, f.ListFindings())
}

func TestReleasedAddressBecomesAFindingAfterTheTeardownTime(t *testing.T) {
	for isHidden, scan := range map[bool]Scan{false: {Configured: locateAddress(ownedOffset, containerNamespace)}, true: {Attached: []block.Offset{ownedOffset}}} {
		f := newFixture(t)
		f.runFor(teardownTime)
		f.finishScan(scan)
		require.Empty(t, f.ListFindings())
		f.finishNextScan(t, scan)
		expected := Finding{Offset: ownedOffset, Namespaces: []allocator.Namespace{containerNamespace}, IsHidden: isHidden, IsUnallocated: true, ReleasedID: "web"}
		require.Equal(t, []Finding{expected}, f.ListFindings())
	}
}

func TestImportDoesNotGateTheAddressOfABridgeOrOfAPrivateNetwork(t *testing.T) {
	for _, scan := range []Scan{{Host: hostNamespace, Configured: locateAddress(ownedOffset, hostNamespace)}, {Private: locateAddress(ownedOffset, containerNamespace)}} {
		f := newFixture(t)
		f.host.IsImporting = func() bool { return true }
		f.finishScan(scan)
		require.False(t, f.isGated())
	}
}

func TestAllocatedAddressIsAFindingOnlyInTwoNamespaces(t *testing.T) {
	f := newFixture(t)
	f.finishScan(Scan{})
	_, err := f.local.Allocate(allocator.Request{ID: "next"})
	require.NoError(t, err)
	f.finishNextScan(t, Scan{Configured: locateAddress(ownedOffset, containerNamespace)})
	require.Empty(t, f.ListFindings())
	duplicated := locateAddress(ownedOffset, containerNamespace, allocator.Namespace{Inode: 3})
	f.finishNextScan(t, Scan{Configured: duplicated})
	require.Equal(t, []Finding{{Offset: ownedOffset, Namespaces: duplicated[ownedOffset]}}, f.ListFindings())
}

func TestScansClaimNoAddressThatIsOwnedOrBeingClaimed(t *testing.T) {
	f := newFixture(t)
	f.host.Claim = func(offset block.Offset, _ func(error)) { f.claimed = append(f.claimed, offset) }
	scan := Scan{Configured: map[block.Offset][]allocator.Namespace{ownedOffset: {containerNamespace}, foreignOffset: {containerNamespace}}}
	f.finishScan(scan)
	f.finishNextScan(t, scan)
	require.Equal(t, []block.Offset{foreignOffset}, f.claimed)
}

func TestSlowScanExplainsADelayOnlyWhileAnAddressWaitsForTheNext(t *testing.T) {
	for _, duration := range []time.Duration{slowScanTime - time.Millisecond, slowScanTime} {
		for _, hasLaterRelease := range []bool{false, true} {
			f := newFixture(t)
			f.local.Adopt(block.NewSpan(ownedOffset+1, ownedOffset+2))
			f.finishScan(Scan{})
			f.finishNextScan(t, Scan{})
			_, err := f.local.Allocate(allocator.Request{ID: "web"})
			require.NoError(t, err)
			f.beginScan()
			if f.runFor(duration); hasLaterRelease {
				f.local.Release("web")
			}
			f.finishScan(Scan{})
			require.Equal(t, duration == slowScanTime && hasLaterRelease, f.ExplainDelay() != nil)
		}
	}
}

func TestAwaitClaimsWaitsForTheLastClaim(t *testing.T) {
	f, isDone := newFixture(t), false
	var pending []func(error)
	f.host.Claim = func(_ block.Offset, done func(error)) { pending = append(pending, done) }
	f.finishScan(Scan{Configured: map[block.Offset][]allocator.Namespace{foreignOffset: {containerNamespace}, foreignOffset + 1: {containerNamespace}}})
	f.AwaitClaims(func() { isDone = true })
	require.Len(t, pending, 2)
	for index, finishClaim := range pending {
		finishClaim(allocator.ErrGated)
		f.runFor(time.Millisecond)
		require.Equal(t, index == 1, isDone)
	}
	require.Empty(t, f.claimErrors, "ErrGated means that the ownership has moved")
}

func TestAwaitTeardownEndsWhenTheAddressIsUsableOrAtItsDeadline(t *testing.T) {
	attached := Scan{Attached: []block.Offset{ownedOffset}}
	for name, test := range map[string]struct {
		scan               Scan
		duration           time.Duration
		isUsable, expected bool
	}{
		"passed": {expected: true}, "attached": {scan: attached}, "usable": {scan: attached, isUsable: true, expected: true},
		"overdue": {scan: attached, duration: teardownTime / 4, expected: true},
	} {
		f, isDone := newFixture(t), false
		f.finishScan(attached)
		f.runFor(slowScanTime)
		f.AwaitTeardown(ownedOffset, func() bool { return test.isUsable }, func() { isDone = true })
		f.runFor(test.duration + time.Millisecond)
		require.NoError(t, f.GetScanError(), "the scan is not overdue")
		f.finishScan(test.scan)
		f.runFor(time.Millisecond)
		require.Equal(t, test.expected, isDone, name)
	}
}

func TestWaiterOfAGatedAddressAwaitsAScanThatBeginsAfterIt(t *testing.T) {
	f, isNotified := newFixture(t), false
	f.local.Quarantine.AwaitGate(block.NewSet(block.NewSpan(ownedOffset, ownedOffset+1)), func() { isNotified = true })
	scan := Scan{Configured: locateAddress(ownedOffset, containerNamespace)}
	f.finishScan(scan)
	f.runFor(0)
	require.False(t, isNotified, "the scan began before AwaitGate")
	f.finishNextScan(t, scan)
	f.runFor(0)
	require.True(t, isNotified)
	require.True(t, f.isGated())
}

// A host without a data directory scans before it learns of the added blocks.
func TestScanUnderASmallerPlanMayHaveMissedAnUnprotectedAddress(t *testing.T) {
	f := newFixture(t)
	added, err := block.New(netip.MustParsePrefix("10.48.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	extended, err := f.local.Plan().Apply(block.Change{AddedBlock: &added})
	require.NoError(t, err)
	f.local.SetPlan(extended)
	f.finishScan(Scan{})
	require.True(t, f.MayHaveUnprotectedAddress())
	f.runFor(idleInterval)
	f.finishScan(Scan{})
	require.False(t, f.MayHaveUnprotectedAddress())
}
