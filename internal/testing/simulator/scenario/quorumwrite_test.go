package scenario

import (
	"slices"
	"testing"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/testing/simulator"
)

// addUnadmittedHost adds a host to site "a" that has the replica, but whose messages are dropped.
func (d *transferDriver) addUnadmittedHost() *host {
	joiner := d.AddHost("a")
	d.dropMessagesFrom(joiner)
	d.RunFor(time.Second)
	return joiner
}

// An export names a host whose first admission never completes. Its site sees the export only after it has retired.
func TestNothingIsAdoptedBeforeAdmission(t *testing.T) {
	runWithTransferDriver(t, 4, 3, func(d *transferDriver) {
		joiner, span := d.addUnadmittedHost(), selectSpan(d.b[0], 0)
		id := hostid.ID{Domain: d.a[0].ID().Domain, Epoch: 1, Node: joiner.Node.Peer().Node}
		d.separateGroups(append([]*host{joiner}, d.b...), d.a[3:])
		d.True(d.transferSpanTo(d.b[0], ownership.Recipient{ID: id, EligibleEpoch: 1}, span))
		d.waitUntil("the export arrives", func() bool { return countOwned(joiner, id) > 0 })
		d.waitUntil("the identity retires", func() bool { return getEpoch(d.a[0], id).IsRetired(id) })
		d.separateGroups([]*host{joiner}, d.a[3:])
		d.waitForTakeover(d.a[0], id)
		d.False(hasAdopted(joiner, span))
	})
}

// A first admission that began under epoch 1 gets through only after the poll of epoch 2.
func TestLateAdmissionTakesANewIdentity(t *testing.T) {
	runWithTransferDriver(t, 4, 0, func(d *transferDriver) {
		joiner, span := d.addUnadmittedHost(), selectSpan(d.a[0], 0)
		d.Isolate(d.a[3])
		d.stallRoundAfter(2)
		d.shouldDrop = nil
		d.waitUntil("the joiner is admitted", joiner.IsServing)
		d.True(d.transferSpan(d.a[0], joiner, span))
		d.waitUntil("the grant arrives", func() bool { return hasAdopted(joiner, span) })
		d.Isolate(joiner)
		d.resumeRounds()
		d.RunFor(promisedTimeout)
		d.EqualValues(2, joiner.ID().Epoch)
		d.NotNil(getEpoch(d.a[0], joiner.ID()).FindMember(joiner.ID()))
	})
}

// One of three voters stores an export under epoch 1, and another under a much later epoch.
func TestAcknowledgementsOfDifferentEpochsDoNotAddUp(t *testing.T) {
	runWithTransferDriver(t, 3, 4, func(d *transferDriver) {
		earlyVoter, donor, recipient, span := d.a[1], d.a[2], d.b[3], selectSpan(d.a[2], 0)
		d.shouldDrop = func(message *simulator.Message) bool {
			isExport := message.From == donor || getEpochNumber(message.From) == 1 // earlyVoter may relay it.
			return message.Type == "writeRequest" && isExport && (message.To != earlyVoter || getEpochNumber(donor) > 1)
		}
		d.True(d.transferSpan(donor, recipient, span))
		d.RunFor(time.Second)
		d.separateGroups([]*host{earlyVoter})
		d.separateGroups()
		d.shouldDrop = nil
		d.separateGroups([]*host{donor, recipient})
		d.RunFor(promisedTimeout)
		d.reclaimHost(d.a[0], donor)
		d.False(hasAdopted(recipient, span))
	})
}

// An admission completes under epoch 1, after its poll. The majority of epoch
// 2's voters that is then left has not stored it, and learns of the joiner's range only later.
func TestPollNeedsThePreviousVoters(t *testing.T) {
	runWithTransferDriver(t, 5, 3, func(d *transferDriver) {
		uninformed, span := d.a[:2], selectSpan(d.b[0], 0)
		d.Isolate(d.a[3:]...)
		d.stallRoundAfter(1)
		d.shouldDrop = func(message *simulator.Message) bool {
			return message.Type == "writeRequest" && slices.Contains(uninformed, message.To)
		}
		d.separateGroups()
		joiner := d.AddHost("a")
		d.waitUntil("the joiner is admitted", joiner.IsServing)
		joinerSide := append([]*host{joiner}, d.b...)
		d.separateGroups(joinerSide)
		d.True(d.transferSpan(d.b[0], joiner, span))
		d.waitUntil("the export arrives", func() bool { return hasAdopted(joiner, span) })
		d.shouldDrop = func(message *simulator.Message) bool { return message.Type == "poll" && getEpochNumber(message.To) > 1 }
		d.resumeRounds()
		d.RunFor(promisedTimeout)
		d.separateGroups(uninformed, joinerSide)
		d.shouldDrop = nil
		d.RunFor(time.Minute)
		d.separateGroups(slices.Concat(uninformed, d.b), []*host{joiner})
		d.RunFor(time.Minute)
		d.EqualValues(2, getEpochNumber(d.a[0]))
	})
}
