package gate

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
)

var hostAddressScan = Scan{Host: hostNamespace, Configured: locateAddress(foreignOffset, hostNamespace), Addresses: []netip.Addr{netip.MustParseAddr("10.32.0.20")}}

func TestHostAddressIsClaimedFromItsOwner(t *testing.T) {
	f := newFixture(t)
	f.finishScan(hostAddressScan)
	require.Equal(t, []block.Offset{foreignOffset}, f.claimed)
	require.Equal(t, []Finding{{Offset: foreignOffset, Namespaces: []allocator.Namespace{hostNamespace}, IsUnallocated: true, ClaimErr: allocator.ErrAddressInUse}}, f.ListFindings())
}

func TestHostAddressNeedsNoProtectionWhileAnotherHostHasImportedIt(t *testing.T) {
	f, hasRunCommand := newFixture(t), false
	var finishClaim func(error)
	f.host.Claim = func(_ block.Offset, done func(error)) { finishClaim = done }
	f.finishScan(Scan{})
	f.local.AwaitScan(func() { hasRunCommand = true })
	f.finishNextScan(t, hostAddressScan)
	f.runFor(0)
	require.False(t, hasRunCommand, "the owner has not answered")
	finishClaim(&allocator.RemoteHolderError{ID: "interface/10.32.0.20"})
	f.finishNextScan(t, hostAddressScan)
	f.runFor(0)
	require.True(t, hasRunCommand)
	require.Empty(t, f.ListFindings())
	require.Zero(t, f.local.Counts().Gated)
	require.False(t, f.MayHaveUnprotectedAddress())

	finishClaim(&allocator.RemoteHolderError{ID: "web"})
	f.finishNextScan(t, hostAddressScan)
	require.Len(t, f.ListFindings(), 1)
}

func TestHostAddressStaysSharedWhileItsOwnerIsSilent(t *testing.T) {
	for _, hasRestarted := range []bool{false, true} {
		f, answer := newFixture(t), error(&allocator.RemoteHolderError{ID: "interface/10.32.0.20"})
		if hasRestarted {
			f.host.HasImported, answer = func() bool { return true }, allocator.ErrNotOwned
		}
		f.host.Claim = func(_ block.Offset, done func(error)) { done(answer) }
		f.finishScan(hostAddressScan)
		answer = allocator.ErrNotOwned
		for range 3 {
			f.finishNextScan(t, hostAddressScan)
			require.Empty(t, f.ListFindings())
			require.Empty(t, f.ListUnsharedAddresses())
			require.False(t, f.MayHaveUnprotectedAddress())
		}
		f.local.Adopt(block.NewSpan(foreignOffset, foreignOffset+1))
		_, err := f.local.Allocate(allocator.Request{ID: "web", IsClaim: true, Offset: foreignOffset})
		require.ErrorIs(t, err, allocator.ErrGated, "the host has taken over the owner's space")
	}
}

func TestHostAddressThatIsAddedAfterAnImportIsNotPresumedShared(t *testing.T) {
	f := newFixture(t)
	f.host.HasImported = func() bool { return true }
	f.finishScan(Scan{})
	f.finishNextScan(t, hostAddressScan)
	require.True(t, f.MayHaveUnprotectedAddress())
	require.Len(t, f.ListUnsharedAddresses(), 1)
}

func TestPrivateAddressHoldsOnlyAReleaseWithoutANamespace(t *testing.T) {
	f, scan := newFixture(t), Scan{Private: locateAddress(ownedOffset, allocator.Namespace{Inode: 3})}
	f.finishScan(scan)
	f.finishNextScan(t, scan)
	_, err := f.local.Allocate(allocator.Request{ID: "unlocated"})
	require.NoError(t, err)
	f.local.Release("unlocated")
	f.finishNextScan(t, scan)
	require.True(t, f.isGated())
	require.Empty(t, f.ListFindings())
}

func TestFailedScanIsRepeatedWithoutAGatedAddress(t *testing.T) {
	f := newFixture(t)
	f.finishScan(Scan{})
	f.finishNextScan(t, Scan{Err: errIncomplete})
	f.finishScan = nil
	f.runFor(batchDelay)
	require.NotNil(t, f.finishScan)
}
