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

func TestHostAddressIsSharedOnlyThroughItsReservation(t *testing.T) {
	f := newFixture(t)
	f.host.Claim = func(offset block.Offset, done func(error)) {
		f.claimed = append(f.claimed, offset)
		done(&allocator.RemoteHolderError{ID: "interface/10.32.0.20"})
	}
	f.finishScan(hostAddressScan)
	require.Len(t, f.ListFindings(), 1)
	require.True(t, f.MayHaveUnprotectedAddress())

	reservation := block.Reservation{Prefix: netip.MustParsePrefix("10.32.0.20/32"), IsStatic: true, IsShared: true}
	plan, err := f.local.Plan().Apply(block.Change{Reserved: &reservation})
	require.NoError(t, err)
	f.local.SetPlan(plan)
	require.Empty(t, f.ListFindings())
	require.False(t, f.MayHaveUnprotectedAddress())
	f.claimConfigured()
	require.Len(t, f.claimed, 1)
	f.runFor(sharedClaimInterval)
	f.claimConfigured()
	require.Len(t, f.claimed, 2)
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
