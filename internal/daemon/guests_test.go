package daemon

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/platform/netns"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/testing/knownbug"
)

// scanWithGuest reports whether a scan keeps the released offset 8 gated, while offset 9 is allocated.
func scanWithGuest(t *testing.T, prober *guestProber, guest netns.Guest) (isGated bool, probed []netip.Addr) {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	prober.findAddresses = func(requested []netip.Addr) (map[int]netns.Guest, error) {
		probed = requested
		return map[int]netns.Guest{1: guest}, nil
	}
	scan := gate.Scan{Configured: map[block.Offset][]allocator.Namespace{}}
	prober.addGuestAddresses(&scan, allocator.ScanTicket{Unlocated: []block.Offset{8}, Unseen: block.NewSet(block.NewSpan(8, 10))}, block.NewPlan(addresses))
	return scan.Configured[8] != nil, probed
}

func TestAddressThatAGuestHasAnsweredForPassesOnlyIfTheGuestIsCurrent(t *testing.T) {
	released, other := netip.MustParseAddr("10.32.0.8"), netip.MustParseAddr("10.32.0.9")
	var prober guestProber
	for index, guest := range []netns.Guest{{Addresses: []netip.Addr{released, other}}, {}, {IsReading: true}, {IsReading: true, IsCurrent: true}} {
		isGated, probed := scanWithGuest(t, &prober, guest)
		require.Equal(t, !guest.IsCurrent, isGated, "scan %d", index)
		require.True(t, slices.Contains(probed, other), "scan %d", index)
	}
}

func TestAddressOfAGuestThatHasHadAReceiveBacklogInEveryScanStaysGated(t *testing.T) {
	var violation error
	if isGated, _ := scanWithGuest(t, &guestProber{}, netns.Guest{IsReading: true}); !isGated {
		violation = errors.New("the address passes the gate")
	}
	knownbug.ExpectFailure(t, "N256", violation)
}
