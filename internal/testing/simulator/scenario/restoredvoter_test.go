package scenario

import (
	"errors"
	"testing"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// hideFromVoters runs write while a[2] is cut off, and then restores a[0] from before it. Of the three
// voters only a[1] still knows what happened. It and the hosts that write returns stay cut off.
func (d *transferDriver) hideFromVoters(write func() (hidden []*host)) {
	restored := d.a[0]
	image := restored.Disk.CopyImage()
	d.Isolate(d.a[2])
	hidden := write()
	restored.CutPower()
	d.ReplaceCuts(func() { d.Isolate(append(hidden, d.a[1])...) })
	restored.RestoreOldDisk(image)
	d.RunFor(promisedTimeout)
}

// admitWithoutRound admits a new host by its quorum write alone, and lets a[1] grant it a span.
func (d *transferDriver) admitWithoutRound() (*host, block.Span) {
	d.shouldDrop = func(message *simulator.Message) bool { return message.Type == "poll" }
	defer func() { d.shouldDrop = nil }()
	joiner, span := d.AddHost("a"), selectSpan(d.a[1], 0)
	d.waitUntil("the joiner is admitted", joiner.IsServing)
	d.True(d.transferSpan(d.a[1], joiner, span))
	d.waitUntil("the grant arrives", func() bool { return hasAdopted(joiner, span) })
	return joiner, span
}

func (d *transferDriver) hideAdmission() (joiner *host, span block.Span) {
	d.hideFromVoters(func() []*host {
		joiner, span = d.admitWithoutRound()
		return []*host{joiner}
	})
	return joiner, span
}

func TestReclaimWaitsForAnAdmissionThatARestoredVoterHasLost(t *testing.T) {
	runWithTransferDriver(t, 3, 0, func(d *transferDriver) {
		joiner, span := d.hideAdmission()
		donorID := d.a[1].ID()
		d.NoError(joiner.Claim(span.First).Wait().Err)
		d.reclaimHost(d.a[2], d.a[1])
		d.Regexp("a voter has rebooted.*"+donorID.String()+".*ringlet recover", d.getReport(d.a[2], false, donorID).Explanation)
		d.separateGroups()
		d.NoError(d.a[2].Recover().Wait().Err)
		d.Equal(joiner.ID(), d.a[2].Node.Replica.Ring().Lookup(span.First).Owner)
	})
}

func TestSilentVoterReportsAnAdmissionThatARestoredVoterHasLost(t *testing.T) {
	runWithTransferDriver(t, 3, 0, func(d *transferDriver) {
		joiner, span := d.hideAdmission()
		id := joiner.ID()
		d.separateGroups([]*host{joiner})
		d.waitUntil("the gaps are closed", func() bool { return !getEpoch(d.a[2], id).HasGap() })
		d.RunFor(settleTime)
		d.True(getEpoch(d.a[2], id).HasState(id, epoch.Suspended))
		d.True(hasAdopted(joiner, span))
	})
}

func TestReclaimWaitsForAnExportThatARestoredVoterHasLost(t *testing.T) {
	runWithTransferDriver(t, 3, 3, func(d *transferDriver) {
		donor, span := d.a[1], selectSpan(d.a[1], 0)
		d.hideFromVoters(func() []*host {
			d.shouldDrop = func(message *simulator.Message) bool { return message.Type == "poll" }
			d.True(d.transferSpan(donor, d.b[0], span))
			d.waitUntil("the export arrives", func() bool { return hasAdopted(d.b[0], span) })
			d.shouldDrop = nil
			return d.b
		})
		d.reclaimHost(d.a[2], donor)
		d.separateGroups()
		d.NoError(d.b[0].Recover().Wait().Err)
		d.True(hasAdopted(d.b[0], span))
	})
}

// The third voter is suspended, so the poll would not otherwise wait for it.
func TestPollWithARebootedVoterWaitsForASlowSpareVoter(t *testing.T) {
	runWithTransferDriver(t, 3, 0, func(d *transferDriver) {
		slow, id := d.a[2], d.a[2].ID()
		d.separateGroups([]*host{slow})
		d.InterceptMessage = func(message *simulator.Message) {
			if message.From != slow {
				d.filterMessage(message)
			} else if isAnswer(message) || message.Type == "acceptance" {
				d.AfterFunc(300*time.Millisecond, message.Deliver)
			}
		}
		d.separateGroups()
		d.True(getEpoch(d.a[1], id).HasState(id, epoch.Suspended))
		number := getEpochNumber(d.a[1])
		d.a[0].Reboot()
		d.waitUntil("a round is decided", func() bool { return getEpochNumber(d.a[1]) > number })
		d.Empty(getEpoch(d.a[1], id).Gaps)
	})
}

func TestProposalWithARebootedVoterWaitsForASpareVoter(t *testing.T) {
	runWithTransferDriver(t, 3, 0, func(d *transferDriver) {
		number, droppedCount := getEpochNumber(d.a[1]), 0
		d.shouldDrop = func(message *simulator.Message) bool {
			if message.Type != "acceptance" || message.From != d.a[2] {
				return false
			}
			droppedCount++
			return true
		}
		d.a[0].Reboot()
		d.waitUntil("the proposal is repeated", func() bool { return droppedCount == 2 })
		d.Equal(number, getEpochNumber(d.a[1]))
	})
}

func TestExportWithARebootedVoterWaitsOnceForASpareVoter(t *testing.T) {
	runWithTransferDriver(t, 3, 3, func(d *transferDriver) {
		donor := d.a[1]
		d.shouldDrop = func(message *simulator.Message) bool {
			return message.Kind == messaging.KindPoll || message.From == d.a[2]
		}
		d.a[0].Reboot()
		d.RunFor(settleTime)
		d.True(d.transferSpan(donor, d.b[0], selectSpan(donor, 0)))
		d.RunFor(100 * time.Millisecond)
		d.NotEmpty(donor.Node.Membership.PendingExports())
		d.RunFor(500 * time.Millisecond)
		d.Empty(donor.Node.Membership.PendingExports())
	})
}

func TestVoterThatHasCaughtUpDelaysNoReclaim(t *testing.T) {
	runWithTransferDriver(t, 3, 0, func(d *transferDriver) {
		id := d.a[2].ID()
		d.a[0].Reboot()
		d.a[1].Reboot()
		d.RunFor(settleTime)
		d.reclaimHost(d.a[0], d.a[2])
		d.Zero(countOwned(d.a[0], id))
	})
}

func TestBareMajorityRecoversFromAPowerFailure(t *testing.T) {
	runWithTransferDriver(t, 5, 3, func(d *transferDriver) {
		for _, member := range d.a {
			member.CutPower()
			member.AgeDisk()
		}
		for _, member := range d.a[:3] {
			member.Start()
		}
		d.RunFor(promisedTimeout)
		joiner, span := d.AddHost("a"), selectSpan(d.a[0], 0)
		d.True(d.transferSpan(d.a[0], d.b[0], span))
		d.waitUntil("the site admits and exports", func() bool { return joiner.IsServing() && hasAdopted(d.b[0], span) })
		d.Equal(d.a[0].ID().Domain, joiner.ID().Domain)

		d.NotEmpty(getEpoch(d.a[0], joiner.ID()).Gaps)
		id := getEpoch(d.a[0], joiner.ID()).Gaps[0].SilentVoters[0]
		d.FindHost(id.Node).Destroy()
		d.declareDestroyed(d.a[0], id)
		d.WaitForQuiescence(time.Minute)
		d.Positive(countOwned(d.a[0], id))
		excludeHosts(d.a[3:], d.FindHost(id.Node))[0].Start()
		d.waitForTakeover(d.a[0], id)
	})
}

// findViolation returns the violation of agreement or uniqueness that steps cause on hostCount hosts with three voters, or nil.
func findViolation(t *testing.T, hostCount int, steps func(*transferDriver)) (violation error) {
	d := &transferDriver{script: newScript(t, simulator.Options{MaxVoterCount: 3})}
	d.bootstrapSites(hostCount, 0)
	d.Options.HandleViolation = func(reported *simulator.Violation) {
		d.Contains([]simulator.Property{simulator.Agreement, simulator.Uniqueness}, reported.Property, reported)
		// The mutation runner would take the full message in a log for a detection.
		violation = errors.New(reported.Detail)
	}
	defer func() {
		if recovered := recover(); recovered != nil {
			if _, isViolation := recovered.(*simulator.Violation); !isViolation {
				panic(recovered)
			}
		}
	}()
	steps(d)
	return nil
}

// The voters see exactly what they would after a power failure of the site that the donor did not survive.
func TestReclaimWaitsForAnAdmissionThatSeveralRestoredVotersHaveLost(t *testing.T) {
	knownbug.ExpectFailure(t, "K5", findViolation(t, 4, func(d *transferDriver) {
		newest := getEpoch(d.a[0], d.a[0].ID())
		voters := d.FilterHosts(func(member *host) bool { return newest.Voters.Contains(member.ID().Node) })
		donor := excludeHosts(d.a, voters...)[0]
		firstImage, secondImage, span := voters[0].Disk.CopyImage(), voters[1].Disk.CopyImage(), selectSpan(donor, 0)
		d.shouldDrop = func(message *simulator.Message) bool { return message.Type == "poll" || message.To == voters[2] }
		joiner := d.AddHost("a")
		d.waitUntil("the joiner is admitted", joiner.IsServing)
		d.separateGroups([]*host{donor, joiner})
		d.passSpan(span, donor, joiner)
		d.NoError(joiner.Claim(span.First).Wait().Err)
		voters[0].RestoreOldDisk(firstImage)
		voters[1].RestoreOldDisk(secondImage)
		d.shouldDrop = nil
		d.RunFor(promisedTimeout)
		d.reclaimHost(voters[2], donor)
	}), "supersedes it")
}

// The two voters see exactly what they would after a reboot of one and the death of the third.
func TestRestoredVoterAndAnOutdatedOneDecideNoEpochAgain(t *testing.T) {
	knownbug.ExpectFailure(t, "K5", findViolation(t, 3, func(d *transferDriver) {
		d.hideFromVoters(func() []*host {
			d.waitForState(d.a[1], d.a[2].ID(), epoch.Suspended)
			return nil
		})
	}), "stored a second value for epoch")
}

// The restored host sees exactly what it would after a reboot, had no host joined.
func TestRestoredOnlyVoterDecidesNoEpochAgain(t *testing.T) {
	knownbug.ExpectFailure(t, "K5", findViolation(t, 1, func(d *transferDriver) {
		image, joiner := d.a[0].Disk.CopyImage(), d.AddHost("a")
		d.waitUntil("the joiner is admitted", joiner.IsServing)
		d.separateGroups([]*host{joiner})
		d.a[0].RestoreOldDisk(image)
		d.RunFor(settleTime)
		d.AddHost("a")
		d.RunFor(promisedTimeout)
	}), "stored a second value for epoch")
}
