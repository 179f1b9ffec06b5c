package gate

import (
	"time"

	"ringlet/internal/core/block"
)

// ExpectConfiguration makes offset count as configured until a scan finds it, or begins
// after deadline. It must precede the release of an address that a runtime may be about
// to put on an interface.
func (g *Gate) ExpectConfiguration(offset block.Offset, deadline time.Duration) {
	g.startDeadlines[offset] = deadline
}

// restoreStarting repeats the ExpectConfiguration of each replayed release. The log holds no times, so its timeout begins again.
func (g *Gate) restoreStarting() {
	for offset, timeout := range g.local.ListStarting() {
		g.ExpectConfiguration(offset, g.environment.Now()+timeout)
	}
}

// addStarting adds the addresses of ExpectConfiguration to configured, the result of the latest scan.
func (g *Gate) addStarting(configured *block.Set) {
	for offset, deadline := range g.startDeadlines {
		if configured.Contains(offset) || g.scannedAt >= deadline {
			delete(g.startDeadlines, offset)
		} else {
			configured.Add(offset)
		}
	}
}
