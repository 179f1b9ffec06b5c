package scenario

import (
	"testing"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/simulator"
)

// The image lacks two grants. The recipient of one is cut off, and the other has been
// passed on, so no reachable record has the restored host as its author.
func TestRestoredSurvivorDetectsAGrantThatWasPassedOn(t *testing.T) {
	runWithTransferDriver(t, 7, 3, func(d *transferDriver) {
		restored, visible, hidden := d.a[0], selectSpan(d.a[0], 0), selectSpan(d.a[0], 2)
		image := restored.Disk.CopyImage()
		d.passSpan(visible, restored, d.a[1], d.a[3])
		simulator.DestroyHosts(d.a[3:]...)
		d.separateGroups([]*host{restored, d.a[2]})
		d.passSpan(hidden, restored, d.a[2])
		restored.CutPower()
		d.separateGroups(d.a[2:3])
		d.Equal([]string{"a"}, d.b[0].CloseUnreachableDomains().Wait().Result.ClosedSites)
		restored.RestoreOldDisk(image)
		d.RunFor(settleTime)
		d.NotNil(restored.Successor)
		restored.Destroy()
		d.Heal()
		d.NoError(d.b[0].Recover().Wait().Err)
	})
}

// passSpan transfers span from each host of chain to the next, and lets gossip spread each record.
func (d *transferDriver) passSpan(span block.Span, chain ...*host) {
	for index, recipient := range chain[1:] {
		d.True(d.transferSpan(chain[index], recipient, span))
		d.RunFor(time.Second)
	}
}
