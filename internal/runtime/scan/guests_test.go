package scan

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/quarantine"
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
	prober.addGuestAddresses(&scan, quarantine.Ticket{Unlocated: []block.Offset{8}, Unseen: block.NewSet(block.NewSpan(8, 10))}, block.NewPlan(addresses))
	return scan.Configured[8] != nil, probed
}

func TestAddressThatAGuestHasAnsweredForPassesOnlyIfTheGuestIsCurrent(t *testing.T) {
	released, other := netip.MustParseAddr("10.32.0.8"), netip.MustParseAddr("10.32.0.9")
	var prober guestProber
	current := netns.Guest{IsReading: true, IsCurrent: true, Addresses: []netip.Addr{other}}
	for index, guest := range []netns.Guest{{Addresses: []netip.Addr{released, other}}, {}, {IsReading: true}, current} {
		isGated, probed := scanWithGuest(t, &prober, guest)
		require.Equal(t, !guest.IsCurrent, isGated, "scan %d", index)
		require.True(t, slices.Contains(probed, other), "scan %d", index)
	}
}

// QEMU reads the probes even while the guest's virtual processor does not run.
func TestAddressThatAGuestHasAnsweredForPassesOnlyAfterALongSilence(t *testing.T) {
	answering := netns.Guest{IsReading: true, IsCurrent: true, Addresses: []netip.Addr{netip.MustParseAddr("10.32.0.8")}}
	silent := netns.Guest{IsReading: true, IsCurrent: true}
	for interval, gatedScanCount := range map[time.Duration]int{time.Second: 20, time.Minute: 3} {
		synctest.Test(t, func(t *testing.T) {
			var prober guestProber
			for range 2 {
				scanWithGuest(t, &prober, answering)
				for index := range gatedScanCount {
					isGated, _ := scanWithGuest(t, &prober, silent)
					require.True(t, isGated, "scan %d, interval %s", index, interval)
					time.Sleep(interval)
				}
			}
			isGated, _ := scanWithGuest(t, &prober, silent)
			require.False(t, isGated, "interval %s", interval)
		})
	}
}

func TestAddressOfAGuestWhoseProcessorStallsInItsFirstScanStaysGated(t *testing.T) {
	var violation error
	if isGated, _ := scanWithGuest(t, &guestProber{}, netns.Guest{IsReading: true, IsCurrent: true}); !isGated {
		violation = errors.New("the address passes the gate")
	}
	knownbug.ExpectFailure(t, "N274", violation, "the address passes the gate")
}

func TestAddressOfAGuestThatHasHadAReceiveBacklogInEveryScanStaysGated(t *testing.T) {
	var violation error
	if isGated, _ := scanWithGuest(t, &guestProber{}, netns.Guest{IsReading: true}); !isGated {
		violation = errors.New("the address passes the gate")
	}
	knownbug.ExpectFailure(t, "N256", violation, "the address passes the gate")
}

func TestGuestThatMayHaveRunSinceItsPauseMayHaveALaterAddress(t *testing.T) {
	for name, test := range map[string]struct {
		earlier, later netns.Guest
		isGated        bool
	}{
		"paused throughout":          {netns.Guest{ReadCount: 5}, netns.Guest{ReadCount: 5}, false},
		"down throughout":            {netns.Guest{IsTapDown: true, ReadCount: 5}, netns.Guest{IsTapDown: true, ReadCount: 5}, false},
		"resumed in between":         {netns.Guest{ReadCount: 5}, netns.Guest{ReadCount: 8}, true},
		"behind a tap that was down": {netns.Guest{IsTapDown: true, ReadCount: 5}, netns.Guest{ReadCount: 5}, true},
	} {
		var prober guestProber
		prober.recordGuests(map[int]netns.Guest{1: test.earlier}, &block.Set{}, &block.Set{}, nil)
		isGated, _ := scanWithGuest(t, &prober, test.later)
		require.Equal(t, test.isGated, isGated, name)
	}
}

func TestTapThatIsDownGatesAddressesOnlyIfItHasCarriedAFrame(t *testing.T) {
	for readCount := range uint32(2) {
		isGated, _ := scanWithGuest(t, &guestProber{}, netns.Guest{IsTapDown: true, ReadCount: readCount})
		require.Equal(t, readCount > 0, isGated)
	}
}

func TestAddressOfAGuestWhoseTapHasNeverBeenUpStaysGated(t *testing.T) {
	var violation error
	if isGated, _ := scanWithGuest(t, &guestProber{}, netns.Guest{IsTapDown: true}); !isGated {
		violation = errors.New("the address passes the gate")
	}
	knownbug.ExpectFailure(t, "N310", violation, "the address passes the gate")
}

func TestAnswerOfABusyGuestDoesNotPassItsOtherAddress(t *testing.T) {
	var tap guestTap
	gated := block.NewSet(block.NewSpan(5, 6))
	tap.answered.Or(&gated.Bitmap)
	guest := netns.Guest{Addresses: []netip.Addr{netip.MustParseAddr("10.32.0.6")}, IsReading: true}
	tap.recordSilence(guest, gated)
	require.False(t, tap.answered.IsEmpty())
	guest.IsCurrent = true
	tap.recordSilence(guest, gated)
	require.True(t, tap.answered.IsEmpty())
}
