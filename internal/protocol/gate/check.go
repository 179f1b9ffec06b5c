package gate

import (
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
)

// checkState schedules the checks that run while a scan is slow. A check passes only
// addresses with a recorded namespace, and no mount can delay it.
type checkState struct {
	task *env.Task
	// isRepeated means that another check became due during the running one.
	isRunning, isRepeated bool
}

// scheduleCheck runs a check after delay, but not before the running scan has had checkDelay.
func (g *Gate) scheduleCheck(delay time.Duration) {
	g.check.task.ScheduleWithin(max(delay, g.beganAt+checkDelay-g.environment.Now()))
}

func (g *Gate) beginCheck() {
	if g.check.isRepeated = g.check.isRunning; g.check.isRunning {
		return
	}
	ticket := g.local.BeginCheck()
	if len(ticket.Located) == 0 {
		return
	}
	g.check.isRunning = true
	g.scanner(Request{ScanTicket: ticket, IsCheck: true}, func(scan Scan) {
		g.environment.Counters.Increment("gate.checks")
		g.check.isRunning = false
		passedCount := g.passDetached(ticket, scan)
		switch {
		case !g.isScanning:
		case g.check.isRepeated:
			g.scheduleCheck(0)
		case passedCount < len(ticket.Located):
			g.scheduleCheck(checkDelay)
		}
	})
}

// passDetached frees the addresses that an incomplete scan has proved to be gone from
// their recorded namespace, and has found in no other.
func (g *Gate) passDetached(ticket allocator.ScanTicket, scan Scan) (passedCount int) {
	passed := slices.DeleteFunc(slices.Clone(scan.Detached), func(offset block.Offset) bool {
		return scan.Configured[offset] != nil || scan.Private[offset] != nil || g.isStarting(offset, ticket.BeganAt)
	})
	g.local.PassGated(ticket, passed)
	return len(passed)
}
