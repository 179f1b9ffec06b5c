package scenario

import (
	"slices"
	"testing"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/testing/simulator"
)

// These are the histories of TestExportThatARestoredHostHasLostIsNeverDecided and
// TestLostExportExpiresInAnIdleSite. From cluster version 4, the restored donor must not serve at all.
func TestDonorThatHasLostAnExportNeverServes(t *testing.T) {
	for name, history := range map[string]struct {
		siteSize     int
		losesQuorum  bool
		downtime     time.Duration
		droppedTypes []string
	}{
		"no quorum": {3, true, time.Minute, []string{"writeAcknowledgement"}},
		"idle site": {4, false, settleTime, []string{"writeAcknowledgement", "answer", "answerBatch"}},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, simulator.Options{}, func(s *script) {
				d := &transferDriver{script: s}
				d.bootstrapSites(history.siteSize, 3)
				restored, previousID, image := d.a[0], d.a[0].ID(), d.a[0].Disk.CopyImage()
				if history.losesQuorum {
					d.a[2].CutPower()
				}
				d.shouldDrop = func(message *simulator.Message) bool { return slices.Contains(history.droppedTypes, message.Type) }
				d.True(d.transferSpan(restored, d.b[0], selectSpan(restored, 0)))
				d.RunFor(100 * time.Millisecond)
				d.Positive(d.a[1].Counters["membership.write_stored"])
				restored.CutPower()
				d.RunFor(history.downtime)
				restored.RestoreOldDisk(image)
				d.waitUntil("the verification ends", func() bool { return restored.Successor != nil || restored.IsServing() })
				d.NotNil(restored.Successor)
				d.shouldDrop = nil
				restored.Destroy()
				if history.losesQuorum {
					d.a[2].Start()
					d.RunFor(promisedTimeout)
				}
				d.RunFor(settleTime)
				d.NoError(d.a[1].Reclaim(true, previousID).Wait().Err)
				if history.losesQuorum {
					// N218: a voter has rebooted without a spare one, and only the donor's identity could close that gap.
					gaps := getEpoch(d.a[1], previousID).Gaps
					d.Len(gaps, 1)
					d.EqualValues(epoch.Voters{previousID}, gaps[0].SilentVoters)
					d.NoError(d.a[1].Recover().Wait().Err)
				}
				d.requireRecovery()
			})
		})
	}
}
