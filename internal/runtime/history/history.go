// Package history logs and stores each allocation, release and refused or late start.
package history

import (
	"context"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/platform/eventloop"
	"ringlet/internal/platform/wakeup"
)

const (
	// batchDelay batches the lines, keeps them out of a burst's way, and lets a request set its allocation's name first.
	batchDelay = 100 * time.Millisecond
	// batchSize bounds how long a copy of events holds the allocator's mutex, and the lines of one write.
	batchSize = 64
	// logDrainTimeout is how long a shutdown waits for a log destination that nobody may be reading.
	logDrainTimeout = 2 * time.Second
)

// computeWriteDelay returns the time until the daemon's first tick that is at least batchDelay away.
func computeWriteDelay() time.Duration {
	delay := wakeup.ComputeTickDelay(wakeup.TickInterval)
	if delay < batchDelay {
		delay += wakeup.TickInterval
	}
	return delay
}

// Writer logs one line for each allocation and release, whatever caused it.
type Writer struct {
	// Handler may block.
	Handler slog.Handler
	// Flush, unless nil, writes the records that Handler has buffered.
	Flush        func() error
	Allocator    *allocator.Allocator
	Loop         *eventloop.Loop
	CountDropped func(lineCount int)

	events *allocator.EventQueue
}

// Start must precede the first request. Its result is closed once Loop has stopped and the last line is written.
func (w *Writer) Start() <-chan struct{} {
	// The timer costs a request less than waking a goroutine would.
	isDue := make(chan struct{}, 1)
	timer := wakeup.AfterFunc(batchDelay, func() {
		wakeup.SendSignal(isDue)
	})
	var held []allocator.Allocation
	w.events, held = w.Allocator.RecordEvents(func() { timer.Reset(computeWriteDelay()) })
	isWritten := make(chan struct{})
	go func() {
		defer close(isWritten)
		defer timer.Stop()
		for batch := range slices.Chunk(held, batchSize) {
			for _, allocation := range batch {
				w.logAllocation("held", time.Now(), allocation)
			}
			w.flushBatch(len(batch))
		}
		for {
			select {
			case <-isDue:
				if w.logEvents(w.Loop.Now()-batchDelay) > 0 {
					timer.Reset(computeWriteDelay())
				}
			case <-w.Loop.Stopped():
				w.logEvents(w.Loop.Now())
				return
			}
		}
	}()
	return isWritten
}

// AwaitLogOutput returns once isWritten is closed, or after logDrainTimeout.
func AwaitLogOutput(isWritten <-chan struct{}) {
	select {
	case <-isWritten:
	case <-time.After(logDrainTimeout):
	}
}

// logEvents logs the events up to endTime, and returns the number of later ones.
func (w *Writer) logEvents(endTime time.Duration) int {
	buffer := make([]allocator.Event, batchSize)
	for {
		events, waitingCount, droppedCount := w.events.TakeEvents(buffer, endTime)
		if droppedCount > 0 {
			w.CountDropped(droppedCount)
			slog.New(w.Handler).Warn("dropped allocation lines because the log destination is too slow", "count", droppedCount)
		}
		for _, event := range events {
			w.logAllocation(string(event.Kind), time.Now().Add(event.Time-w.Loop.Now()), event.Allocation)
		}
		w.flushBatch(len(events))
		if len(events) < len(buffer) {
			return waitingCount
		}
	}
}

// flushBatch writes a batch of lineCount lines. It then yields, because the
// requests that are queued on this processor would otherwise wait for all batches.
func (w *Writer) flushBatch(lineCount int) {
	if w.Flush != nil && w.Flush() != nil {
		w.CountDropped(lineCount)
	}
	runtime.Gosched()
}

func (w *Writer) logAllocation(message string, eventTime time.Time, allocation allocator.Allocation) {
	record := slog.NewRecord(eventTime, slog.LevelInfo, message, 0)
	plan := w.Allocator.Plan()
	record.AddAttrs(slog.String("address", plan.ToAddress(allocation.Offset).String()), slog.String("name", allocation.Name), slog.String("id", allocation.ID))
	if plan.IPv6Prefix.IsValid() {
		record.AddAttrs(slog.String("ipv6_address", plan.ToIPv6Address(allocation.Offset).String()))
	}
	if w.Handler.Handle(context.Background(), record) != nil {
		w.CountDropped(1)
	}
}
