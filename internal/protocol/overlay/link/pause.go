package link

import (
	"time"

	"ringlet/internal/core/env"
)

// ResumeDuration covers the deadlines of the starts that arrived during a pause.
const ResumeDuration = 2500 * time.Millisecond

// IsResuming reports whether a pause of this process has ended within ResumeDuration.
func (h *Host) IsResuming() bool { return h.Environment.Now() < h.ResumeEnd }

// HandleLocalPause implements env.DialHandler.
func (t *Table) HandleLocalPause(duration time.Duration) {
	t.CountEvent("overlay.local_pauses")
	t.Environment.Logger.Warn("this process was paused or got no processor time", "duration", duration.Round(time.Second))
	t.ResumeEnd = t.Environment.Now() + ResumeDuration
	for _, l := range t.ListAll() {
		l.wasPaused = true
		// The peer has closed such a link, and one pull replaces the frames that it still holds.
		if duration >= env.IdleTimeout || (!l.IsInbound && !l.IsUp) {
			t.CancelLink(l)
		}
	}
	t.events.HandleLocalPause()
}

// failLink closes a link that has failed or timed out, as no failure if a local pause explains that.
func (t *Table) failLink(l *Link, cause error) {
	if l.wasPaused && t.IsResuming() {
		t.CancelLink(l)
	} else {
		t.CloseLink(l, cause)
	}
}
