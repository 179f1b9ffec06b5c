package allocator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
)

type stoppedClock struct{ env.Loop }

func (stoppedClock) Now() time.Duration { return time.Second }

func TestEventsBeyondTheLimitAreCounted(t *testing.T) {
	local, notificationCount := &Allocator{loop: stoppedClock{}}, 0
	queue, _ := local.RecordEvents(func() { notificationCount++ })
	for range MaxEventCount + 3 {
		local.recordEvent(&Allocation{}, Allocated)
	}
	require.Equal(t, 1, notificationCount)
	events, waitingCount, droppedCount := queue.TakeEvents(make([]Event, 10), 0)
	require.Equal(t, []int{0, MaxEventCount, 3}, []int{len(events), waitingCount, droppedCount})
	events, waitingCount, droppedCount = queue.TakeEvents(make([]Event, 10), time.Second)
	require.Equal(t, []int{10, MaxEventCount - 10, 0}, []int{len(events), waitingCount, droppedCount})
}
