package daemon

import (
	"context"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
)

const (
	// historyDelay batches the lines, keeps them out of a burst's way, and lets a request set its allocation's name first.
	historyDelay = 100 * time.Millisecond
	// historyBatchSize bounds how long a copy of events holds the allocator's mutex, and the lines of one write.
	historyBatchSize = 64
	// logDrainTimeout is how long a shutdown waits for a log destination that nobody may be reading.
	logDrainTimeout = 2 * time.Second
)

// startHistory logs one line for each allocation and release, whatever caused it.
// It must precede the first request.
func (i *instance) startHistory() {
	handler := i.config.HistoryHandler
	if handler == nil || !handler.Enabled(i.lifetime, slog.LevelInfo) {
		return
	}
	// The timer costs a request less than waking a goroutine would.
	isDue := make(chan struct{}, 1)
	timer := time.AfterFunc(historyDelay, func() {
		select {
		case isDue <- struct{}{}:
		default:
		}
	})
	held := i.node.Allocator.RecordEvents(func() { timer.Reset(historyDelay) })
	isWritten := make(chan struct{})
	i.goroutines.Go(func() {
		<-i.loop.Stopped()
		AwaitLogOutput(isWritten)
	})
	go func() {
		defer close(isWritten)
		defer timer.Stop()
		for batch := range slices.Chunk(held, historyBatchSize) {
			for _, allocation := range batch {
				i.logAllocation("held", time.Now(), allocation)
			}
			i.flushHistory(len(batch))
		}
		for {
			select {
			case <-isDue:
				if i.logEvents(i.loop.Now()-historyDelay) > 0 {
					timer.Reset(historyDelay)
				}
			case <-i.loop.Stopped():
				i.logEvents(i.loop.Now())
				return
			}
		}
	}()
}

// AwaitLogOutput returns once isWritten is closed, or after logDrainTimeout.
func AwaitLogOutput(isWritten <-chan struct{}) {
	select {
	case <-isWritten:
	case <-time.After(logDrainTimeout):
	}
}

// logEvents logs the events up to endTime, and returns the number of later ones.
func (i *instance) logEvents(endTime time.Duration) int {
	buffer := make([]allocator.Event, historyBatchSize)
	for {
		events, waitingCount, droppedCount := i.node.Allocator.TakeEvents(buffer, endTime)
		if droppedCount > 0 {
			i.metrics.droppedHistoryLines.Add(droppedCount)
			slog.New(i.config.HistoryHandler).Warn("dropped allocation lines because the log destination is too slow", "count", droppedCount)
		}
		for _, event := range events {
			i.logAllocation(string(event.Kind), time.Now().Add(event.Time-i.loop.Now()), event.Allocation)
		}
		i.flushHistory(len(events))
		if len(events) < len(buffer) {
			return waitingCount
		}
	}
}

// flushHistory writes a batch of lineCount lines. It then yields, because the
// requests that are queued on this processor would otherwise wait for all batches.
func (i *instance) flushHistory(lineCount int) {
	if flush := i.config.FlushHistory; flush != nil && flush() != nil {
		i.metrics.droppedHistoryLines.Add(lineCount)
	}
	runtime.Gosched()
}

func (i *instance) logAllocation(message string, eventTime time.Time, allocation allocator.Allocation) {
	record := slog.NewRecord(eventTime, slog.LevelInfo, message, 0)
	plan := i.node.Allocator.Plan()
	record.AddAttrs(slog.String("address", plan.ToAddress(allocation.Offset).String()), slog.String("name", allocation.Name), slog.String("id", allocation.ID))
	if plan.IPv6Prefix.IsValid() {
		record.AddAttrs(slog.String("ipv6_address", plan.ToIPv6Address(allocation.Offset).String()))
	}
	if i.config.HistoryHandler.Handle(context.Background(), record) != nil {
		i.metrics.droppedHistoryLines.Inc()
	}
}
