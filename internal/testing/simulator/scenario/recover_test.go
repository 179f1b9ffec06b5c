package scenario

import (
	"testing"
	"time"

	"ringlet/internal/testing/simulator"
)

// The voters are destroyed after they admit a host and before a round records
// it. During the first recovery its daemon is stopped, but its containers run.
func TestRecoveryKeepsTheSpaceOfAnUnrecordedHost(t *testing.T) {
	runWithTransferDriver(t, 3, 3, func(d *transferDriver) {
		d.shouldDrop = func(message *simulator.Message) bool { return message.Type == "poll" }
		joiner, span := d.AddHost("a"), selectSpan(d.b[0], 0)
		d.waitUntil("the joiner is admitted", joiner.IsServing)
		simulator.DestroyHosts(d.a...)
		d.shouldDrop = nil
		d.True(d.transferSpan(d.b[0], joiner, span))
		d.waitUntil("the export arrives", func() bool { return hasAdopted(joiner, span) })
		d.Equal(span.Count(), joiner.AllocateMany(span.Count()))
		joiner.Crash()
		incomplete := d.b[0].Recover().Wait()
		d.RunFor(time.Second)
		d.ErrorIs(incomplete.Err, simulator.ErrRecoveryIncomplete)
		joiner.Start()
		d.NoError(d.b[0].Recover().Wait().Err)
		d.True(hasAdopted(joiner, span))
	})
}
