package allocator

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
)

func TestAllocationComparesABoundedNumberOfRanges(t *testing.T) {
	const allocationCount, promisedLatency = 300, 10 * time.Millisecond
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/13"), netip.Addr{}, nil)
	require.NoError(t, err)
	f := &fixture{}
	f.Allocator = New(addresses, reuseDelay, f, f)
	f.SetMode(Open)
	for offset := block.Offset(2); offset < addresses.Size(); offset += 2 {
		f.holds.GetOwned().Add(offset)
	}
	// This indexes all of them at once.
	f.holds.RemoveHolds(hold.Deferred, f.holds.GetOwned())
	startTime := time.Now()
	f.allocateOffsets(t, allocationCount)
	require.Less(t, time.Since(startTime), allocationCount*promisedLatency)
}
