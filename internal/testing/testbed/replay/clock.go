package replay

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"ringlet/internal/testing/testbed/history"
)

// clock measures offsets from the start of the trace on the monotonic clock.
type clock struct{ origin time.Time }

func newClock(untilOrigin time.Duration) clock { return clock{time.Now().Add(untilOrigin)} }

func (c clock) getElapsed() history.Microseconds { return history.ToMicroseconds(time.Since(c.origin)) }

func (c clock) toOffset(instant time.Time) history.Microseconds {
	return history.ToMicroseconds(instant.Sub(c.origin))
}

// sleepUntil returns false if ctx has ended.
func (c clock) sleepUntil(ctx context.Context, offset history.Microseconds) bool {
	return sleepFor(ctx, (offset - c.getElapsed()).Duration())
}

// sleepFor returns false if ctx has ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// saveOrigin stores in run what restoreClock needs.
func (c clock) saveOrigin(run *history.Run) error {
	bootID, sinceBoot, err := readBootClock()
	run.Origin, run.BootID, run.BootOrigin = c.origin, bootID, sinceBoot+time.Until(c.origin)
	return err
}

// restoreClock uses the wall clock only if the machine has rebooted.
func restoreClock(run *history.Run) (clock, error) {
	bootID, sinceBoot, err := readBootClock()
	if bootID != run.BootID {
		return newClock(time.Until(run.Origin)), err
	}
	return newClock(run.BootOrigin - sinceBoot), err
}

func readBootClock() (bootID string, sinceBoot time.Duration, err error) {
	text, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", 0, err
	}
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		return "", 0, fmt.Errorf("read CLOCK_MONOTONIC: %w", err)
	}
	return strings.TrimSpace(string(text)), time.Duration(now.Nano()), nil
}
