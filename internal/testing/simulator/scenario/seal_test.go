package scenario

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/replica"
)

// passSpanAlongDeaths lets one member after another answer a poll, receive a span from the previous one in
// secret, and die. The last one stays alive and cut off: it is the first whose epoch satisfies isLast.
func (d *transferDriver) passSpanAlongDeaths(isLast func(newest *epoch.Epoch) bool) (operator, last *host, span block.Span) {
	first := getEpoch(d.a[0], d.a[0].ID())
	chain := slices.DeleteFunc(slices.Clone(d.a), func(member *host) bool { return first.IsRecentVoter(member.ID().Node) })
	slices.SortFunc(chain, func(a, b *host) int { return cmp.Compare(b.ID().Node, a.ID().Node) })
	operator, span = d.FindHost(first.Voters[0].Node), selectSpan(chain[0], 0)
	span.First++
	d.Isolate(chain[0])
	for index, last := range chain[1:] {
		donor, donorID := chain[index], chain[index].ID()
		d.True(d.transferSpan(donor, last, span))
		grant := slices.Collect(donor.Node.Replica.Ring().Ranges(span))
		donor.Destroy()
		operator.RunOnLoop("declare", func() { operator.Node.Membership.DeclareDestroyed(donorID) })
		d.epochLimit = first.Number + uint32(index)
		d.waitUntil("the stalled round is decided", func() bool { return getEpochNumber(operator) == d.epochLimit })
		d.RunFor(10 * time.Millisecond) // Its remaining acceptances arrive.
		d.stallRoundAfter(d.epochLimit)
		d.Isolate(last)
		last.RunOnLoop("grant", func() { d.NoError(last.Node.Replica.MergeRecords(grant, replica.Message)) })
		d.RunFor(100 * time.Millisecond)
		if isLast(getEpoch(last, donorID)) {
			d.resumeRounds()
			d.RunFor(settleTime)
			return operator, last, span
		}
	}
	d.FailNow("no epoch has ended the chain")
	return nil, nil, span
}

func TestGrantOfASealedAddressIsRefused(t *testing.T) {
	runWithTransferDriver(t, largeSiteSize, 0, func(d *transferDriver) {
		operator, last, span := d.passSpanAlongDeaths(func(newest *epoch.Epoch) bool { return newest.CollectSealed() != nil })
		d.False(hasAdopted(last, span))
		d.True(hasAdopted(d.FindHost(operator.Node.Replica.Ring().Lookup(span.First).Owner.Node), span))
	})
}

// The holder has answered the poll that has built the seal, but none under it.
func TestSealedAddressWaitsForAHostThatMayHaveAdoptedItEarlier(t *testing.T) {
	runWithTransferDriver(t, largeSiteSize, 0, func(d *transferDriver) {
		number := getEpochNumber(d.a[0]) + 1
		operator, last, span := d.passSpanAlongDeaths(func(newest *epoch.Epoch) bool { return newest.Number == number })
		d.True(hasAdopted(last, span))
		d.NotNil(getEpoch(operator, last.ID()).CollectSealed())
	})
}
