package scenario

import (
	"testing"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/simulator"
)

// hideExport destroys site "a" after an export to recipient has reached only carrier,
// which then goes down. It recovers the site without carrier.
func (d *transferDriver) hideExport(carrier, recipient *host) block.Span {
	donor, span := d.a[2], selectSpan(d.a[2], 0)
	d.separateGroups(append([]*host{carrier}, d.a...))
	d.True(d.transferSpan(donor, recipient, span))
	d.RunFor(settleTime)
	d.NoError(carrier.AllocateNext().Wait().Err)
	carrier.CutPower()
	ids := simulator.DestroyHosts(d.a...)
	d.Heal()
	d.RunFor(settleTime)
	d.NoError(d.b[0].Recover(ids...).Wait().Err)
	d.RunFor(settleTime)
	return span
}

// The only copy of a lost site's export is on the disk of its recipient, which is in repair.
func TestRecoveryKeepsTheExportOfAnAbsentHost(t *testing.T) {
	runWithTransferDriver(t, 3, 5, func(d *transferDriver) {
		recipient := d.b[4]
		span := d.hideExport(recipient, recipient)
		recipient.Start()
		d.waitForTakeover(recipient, d.a[2].ID())
		d.True(hasAdopted(recipient, span))
	})
}

// The absent host returns, passes the export to a recipient that has answered the
// recovery and is now cut off, and is destroyed before it can report.
func TestFencedAbsentHostMayHavePassedAnExportOn(t *testing.T) {
	runWithTransferDriver(t, 3, 5, func(d *transferDriver) {
		carrier, recipient := d.b[4], d.b[3]
		span := d.hideExport(carrier, recipient)
		d.Isolate(carrier, recipient)
		carrier.Start()
		d.RunFor(settleTime)
		d.reclaimHost(d.b[0], carrier)
		d.RunFor(settleTime)
		d.Heal()
		d.waitForTakeover(recipient, d.a[2].ID())
		d.True(hasAdopted(recipient, span))
	})
}
