package scan

import (
	"errors"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/quarantine"
	"ringlet/internal/platform/eventloop"
	"ringlet/internal/platform/netns"
	"ringlet/internal/protocol/gate"
)

func TestConvertedScanKeepsEveryHolderAndItsIncompleteness(t *testing.T) {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	inside, outside := netip.MustParseAddr("10.32.0.9"), netip.MustParseAddr("10.33.0.7")
	scan := netns.Scan{Err: errors.New("a namespace is unreadable"), Restriction: "no capability", Attached: []netip.Addr{outside, inside}, Namespaces: []netns.Namespace{
		{Reference: netns.Reference{Inode: 1}, Addresses: []netip.Addr{outside, inside}},
		{Reference: netns.Reference{Inode: 2}, Addresses: []netip.Addr{inside, inside}, PrivateAddresses: []netip.Addr{inside.Next()}, IsSandbox: true},
	}}
	namespaces := []allocator.Namespace{{Inode: 1}, {Inode: 2}}
	require.Equal(t, gate.Scan{
		Configured: map[block.Offset][]allocator.Namespace{9: namespaces},
		Private:    map[block.Offset][]allocator.Namespace{10: namespaces[1:]},
		Sandboxes:  namespaces[1:],
		Addresses:  []netip.Addr{outside, inside, inside, inside},
		Namespaces: namespaces, Host: namespaces[0], Err: scan.Err, Restriction: scan.Restriction, Attached: []block.Offset{9},
	}, convertScan(scan, block.NewPlan(addresses)))
}

type noCleanup struct{}

func (noCleanup) BeginScan(quarantine.Ticket, time.Duration) bool { return false }

func (noCleanup) RunScan(_ quarantine.Ticket, readNamespaces func() gate.Scan) gate.Scan {
	return readNamespaces()
}

// The node opens its allocator once the scanner has returned.
func TestFirstScanEndsBeforeTheScannerReturns(t *testing.T) {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	loop := eventloop.Start()
	defer loop.Stop()
	local := allocator.New(addresses, 0, loop, nil)
	scanner := Start(t.Context(), Config{Mode: Peers, Loop: loop, Logger: slog.New(slog.DiscardHandler), Allocator: local, Cleanup: noCleanup{}})
	results := make(chan bool)
	loop.Post(func() {
		hasEnded := false
		scanner.StartScan(local.Quarantine.BeginScan(), func(gate.Scan) { hasEnded = true })
		results <- hasEnded
	})
	require.True(t, <-results)
}

func TestUnknownScanModeIsRefused(t *testing.T) {
	_, err := ParseMode("peer")
	require.ErrorContains(t, err, "expected all, peers or off")
}
