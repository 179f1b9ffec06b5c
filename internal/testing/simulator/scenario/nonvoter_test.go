package scenario

import (
	"cmp"
	"slices"
	"testing"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/testing/simulator"
)

// largeSiteSize leaves several members that do not vote.
const largeSiteSize = epoch.MaxVoterCount + 8

// hideGrants cuts off hostCount members that do not vote, and passes a span from each to the next.
// The last one starts a container in it.
func (d *transferDriver) hideGrants(hostCount int) (chain []*host, operator *host, span block.Span) {
	first := getEpoch(d.a[0], d.a[0].ID())
	chain = slices.DeleteFunc(slices.Clone(d.a), func(member *host) bool { return first.IsRecentVoter(member.ID().Node) })
	slices.SortFunc(chain, func(a, b *host) int { return cmp.Compare(b.ID().Node, a.ID().Node) })
	chain, span = chain[:hostCount], selectSpan(chain[0], 0)
	span.First++ // A recipient would coalesce an adjacent span, and push that record.
	d.separateGroups(chain)
	for index, recipient := range chain[1:] {
		d.True(d.transferSpan(chain[index], recipient, span))
		d.waitUntil("the first donor knows the grant", func() bool {
			return hasAdopted(recipient, span) && chain[0].Node.Replica.Ring().Lookup(span.First).Owner == recipient.ID()
		})
	}
	d.NoError(chain[hostCount-1].Claim(span.First).Wait().Err)
	return chain, d.FindHost(first.Voters[0].Node), span
}

// readmitWithoutRing connects member but not isolated, and waits until a round has its answer.
func (d *transferDriver) readmitWithoutRing(operator, member *host, isolated ...*host) {
	member.IgnoreQueries()
	d.separateGroups(isolated)
	d.waitForState(operator, member.ID(), epoch.Active)
}

func TestNonVoterReportsTheGrantThatItAdopted(t *testing.T) {
	runWithTransferDriver(t, largeSiteSize, 0, func(d *transferDriver) {
		chain, operator, span := d.hideGrants(2)
		chain[0].CutPower()
		d.readmitWithoutRing(operator, chain[1])
		d.Isolate(chain[1])
		d.reclaimHost(operator, chain[0])
		d.waitForTakeover(operator, chain[0].ID())
		d.Equal(chain[1].ID(), operator.Node.Replica.Ring().Lookup(span.First).Owner)
		chain[1].AnswerQueries()
	})
}

func TestNonVoterRepeatsTheRecordsOfALostAnswer(t *testing.T) {
	runWithTransferDriver(t, largeSiteSize, 0, func(d *transferDriver) {
		chain, operator, span := d.hideGrants(2)
		chain[0].CutPower()
		lostEpoch, lostCount := uint32(0), 0
		d.shouldDrop = func(message *simulator.Message) bool {
			if !isAnswer(message) || message.From != chain[1] {
				return false
			}
			lostEpoch = cmp.Or(lostEpoch, getEpochNumber(message.To))
			if getEpochNumber(message.To) > lostEpoch {
				return false
			}
			lostCount++
			return true
		}
		d.readmitWithoutRing(operator, chain[1])
		d.Isolate(chain[1])
		d.reclaimHost(operator, chain[0])
		d.waitForTakeover(operator, chain[0].ID())
		d.Positive(lostCount)
		d.Equal(chain[1].ID(), operator.Node.Replica.Ring().Lookup(span.First).Owner)
		chain[1].AnswerQueries()
	})
}

// After the restart, no record in the donor's ring names the donor.
func TestRestartedNonVoterReportsAGrantThatWasPassedOn(t *testing.T) {
	runWithTransferDriver(t, largeSiteSize, 0, func(d *transferDriver) {
		chain, operator, span := d.hideGrants(3)
		d.NoError(chain[0].AllocateNext().Wait().Err) // Syncs the second grant.
		chain[0].Crash()
		chain[0].Start()
		d.readmitWithoutRing(operator, chain[0], chain[1:]...)
		d.reclaimHost(operator, chain[0])
		d.waitForTakeover(operator, chain[0].ID())
		d.Equal(chain[2].ID(), operator.Node.Replica.Ring().Lookup(span.First).Owner)
	})
}

// isAnswer reports whether message answers a poll, directly or through a wave.
func isAnswer(message *simulator.Message) bool {
	return message.Type == "answer" || message.Type == "answerBatch"
}
