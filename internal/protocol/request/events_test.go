package request_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/request"
)

// N521: the history listed a refused start as the holder of an address.
func TestOnlyAReportedAllocationHasEvents(t *testing.T) {
	f := newFixture(t)
	queue, _ := f.node.Allocator.RecordEvents(func() {})
	f.startAllocation(request.Allocation{ID: "refused"})
	_, held := f.node.Allocator.RecordEvents(func() {})
	require.Len(t, held, 1, "the allocation of a running request is listed")
	f.endSync(errDisk)
	for id, isSent := range map[string]bool{"undelivered": false, "delivered": true} {
		f.startAllocation(request.Allocation{ID: id, AwaitDelivery: func(deliver func(func() bool)) { deliver(func() bool { return isSent }) }})
		f.endAllSyncs()
	}
	f.startAllocation(request.Allocation{ID: "delivered"})
	f.endAllSyncs()
	f.startRelease("delivered", nil)
	f.endAllSyncs()

	events, _, _ := queue.TakeEvents(make([]allocator.Event, 10), math.MaxInt64)
	var descriptions []string
	for _, event := range events {
		descriptions = append(descriptions, event.ID+" "+string(event.Kind))
	}
	require.Equal(t, []string{"delivered allocated", "delivered released"}, descriptions)
}
