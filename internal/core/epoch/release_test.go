package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

const otherDomain, lostDomain hostid.Domain = 2, 3

var laterVersion = ring.Version{Generation: 1, Counter: 1}

// createClosures returns one closure of lostDomain for each of candidates.
func createClosures(candidates ...hostid.Domain) (closures *epoch.Closures) {
	for index, candidate := range candidates {
		added := epoch.Closure{ID: uint64(index), Open: []hostid.Domain{otherDomain, ownDomain}, Candidate: candidate}
		closures = closures.Merge(&epoch.Closures{Elements: []epoch.Closure{added}})
	}
	return closures
}

func (h *history) createClosurePoll(closures *epoch.Closures, hasRelease bool, silent ...hostid.ID) *epoch.PollResult {
	poll := h.createPoll(silent...)
	poll.Closures, poll.HasRelease = closures, hasRelease
	return poll
}

func TestClosuresMergeByUnionAndCloseUnknownDomains(t *testing.T) {
	const foundedDomain, hiddenDomain hostid.Domain = 8, 9
	first := createClosures(otherDomain)
	founded := first.AddOpenDomain(foundedDomain)
	require.Same(t, founded, founded.Merge(first))
	require.Equal(t, founded, first.Merge(founded))
	require.Equal(t, []hostid.Domain{ownDomain, otherDomain, foundedDomain}, founded.ListOpenDomains())
	require.True(t, founded.IsClosed(hiddenDomain))

	concurrent := createClosures(otherDomain, ownDomain)
	require.Equal(t, concurrent.Merge(founded), founded.Merge(concurrent))
	require.True(t, concurrent.Merge(founded).IsClosed(foundedDomain))
	require.Equal(t, ownDomain, concurrent.FindTakeoverDomain())
	require.Error(t, createClosures(lostDomain).Validate())
}

func TestDomainSettlesOnceEveryRowHasAnsweredOrIsRetired(t *testing.T) {
	h, closures, silent := newHistory(t, 4), createClosures(ownDomain), createID(4)
	h.decideRound(h.createClosurePoll(closures, false))
	require.False(t, h.IsSettled())
	require.True(t, h.NeedsFollowUp)
	h.decideRound(h.createClosurePoll(closures, false, silent))
	require.False(t, h.IsSettled())
	require.Equal(t, []*epoch.Member{h.FindMember(silent)}, h.ListSettlementBlockers())

	fencing := h.createClosurePoll(closures, false)
	fencing.Evidence[silent] = true
	h.decideRound(fencing)
	require.False(t, h.IsSettled())
	h.decideRound(h.createClosurePoll(closures, false, createID(3)))
	require.True(t, h.IsSettled(), "a member that has answered once may be silent")
}

func TestRowIsConfirmedOnlyByAnAnswerAfterItsFirstEpoch(t *testing.T) {
	h := newHistory(t, 3)
	joiner := hostid.ID{Domain: ownDomain, Epoch: h.Number, Node: 9}
	poll := h.createPoll()
	poll.Responders[joiner] = epoch.Responder{Description: createMember(joiner)}
	h.decideRound(poll)
	require.Nil(t, epoch.FindConfirmedMember([]*epoch.Epoch{h.Epoch}, joiner.Node))
	h.runRound()
	require.Equal(t, joiner, epoch.FindConfirmedMember([]*epoch.Epoch{h.Epoch}, joiner.Node).ID)
}

func TestReleaseLeavesEachLockedRangeWithItsHostAndOutranksUnseenRecords(t *testing.T) {
	h, closures := newHistory(t, 3), createClosures(otherDomain, ownDomain)
	importer, survivor, destroyed := createForeignID(otherDomain, 7), createForeignID(lostDomain, 8), createForeignID(lostDomain, 9)
	h.ring.Merge(createRecord(0, 10, laterVersion, destroyed, importer), createRecord(10, 20, laterVersion, destroyed, survivor), createRecord(20, 30, laterVersion, createID(1), destroyed))
	h.decideRound(h.createClosurePoll(closures, false))
	require.Empty(t, h.Records)

	other := epoch.NewFirst(otherDomain, "b", []*epoch.Member{createMember(createForeignID(otherDomain, 8))}, nil)
	other.Number = 2
	releasing := h.createClosurePoll(closures, true)
	releasing.Epochs, releasing.MaxEpochGeneration = []*epoch.Epoch{h.Epoch, other}, 500
	h.decideRound(releasing)
	require.Equal(t, importer, h.ring.Lookup(0).Owner)
	require.Equal(t, other.Members[0].ID, h.ring.Lookup(10).Owner)
	require.Equal(t, ownDomain, h.ring.Lookup(20).Owner.Domain)
	require.EqualValues(t, 500+2*epoch.GenerationGap, h.ring.Lookup(20).Version.Generation)

	h.ring.Merge(createRecord(30, 40, laterVersion, destroyed, destroyed))
	h.decideRound(h.createClosurePoll(createClosures(otherDomain, ownDomain, ownDomain), false))
	require.Empty(t, h.Records, "a new closure ends the release")
}

func TestOtherDomainTakesOverNoLockedRangeAndDefersPossiblyLateRecords(t *testing.T) {
	h, closures := newHistory(t, 5), createClosures(otherDomain)
	earlier, later := createID(4), createID(5)
	h.fenceMembers(earlier)
	h.runRound()
	h.fenceMembers(later)
	h.ring.Merge(createRecord(0, 10, laterVersion, createForeignID(lostDomain, 9), later), createRecord(10, 20, laterVersion, earlier, later),
		createRecord(20, 30, laterVersion, createID(1), hostid.NewPoolID(ownDomain)), createRecord(40, 50, laterVersion, later, later))
	h.decideRound(h.createClosurePoll(closures, false))
	require.Len(t, h.Records, 1)
	require.Equal(t, block.NewSpan(40, 50), h.Records[0].Span)

	h.decideRound(h.createClosurePoll(closures, true))
	require.Len(t, h.Records, 1)
	require.Equal(t, block.NewSpan(10, 30), h.Records[0].Span)
}

func TestTakeoverOfManyLockedRangesContinuesInLaterRounds(t *testing.T) {
	const rangeCount = 40_000
	h, closures := newHistory(t, 3), createClosures(ownDomain)
	h.ring = ring.New(rangeCount)
	getOwner := func(offset block.Offset) hostid.ID { return createForeignID(otherDomain, 7+int(offset%2)) }
	for offset := range block.Offset(rangeCount) {
		h.ring.Merge(createRecord(offset, offset+1, laterVersion, createForeignID(lostDomain, 9), getOwner(offset)))
	}
	for range 3 {
		h.Epoch = h.ComputeNext(h.createClosurePoll(closures, h.Number == 1))
		require.NotEmpty(t, h.ring.Merge(h.Records...).Changed)
	}
	for record := range h.ring.Ranges(h.ring.Span()) {
		require.Equal(t, getOwner(record.First), record.Owner)
		require.False(t, closures.IsLocked(record.Register))
	}
}

func TestAbsenceOfAnEarlierReleaseIsInheritedAndDefersTakeovers(t *testing.T) {
	h, destroyed := newHistory(t, 4), createID(4)
	h.Recovery, h.Absence = epoch.Recovery{Number: 1}, epoch.Absence{Since: 1, Nodes: []hostid.Node{9}}
	h.assignRange(0, blockSize, destroyed)
	h.fenceMembers(destroyed)
	h.runRound()
	require.True(t, h.IsRetired(destroyed))
	require.Equal(t, blockSize, h.ring.CountOwned(destroyed))
}

func TestMergeKeepsAChangeOfAnyClosure(t *testing.T) {
	const foundedDomain hostid.Domain = 8
	known := createClosures(ownDomain, ownDomain)
	received := createClosures(ownDomain, ownDomain)
	received.Elements[0].Open = append(received.Elements[0].Open, foundedDomain)
	require.Equal(t, received, known.Merge(received))
}

func TestFencedRowIsNotConfirmed(t *testing.T) {
	h := newHistory(t, 3)
	h.runRound()
	require.NotNil(t, epoch.FindConfirmedMember([]*epoch.Epoch{h.Epoch}, 3))
	h.fenceMembers(createID(3))
	require.True(t, h.HasState(createID(3), epoch.Fenced))
	require.Nil(t, epoch.FindConfirmedMember([]*epoch.Epoch{h.Epoch}, 3))
}

// An admission from before the closure gets its row one epoch after Since at the latest.
func TestDomainWithoutRowsSettlesOneEpochAfterTheClosure(t *testing.T) {
	progress := epoch.ClosureProgress{Count: 1, Since: 5}
	require.False(t, (&epoch.Epoch{Number: 5, Closure: progress}).IsSettled())
	require.True(t, (&epoch.Epoch{Number: 6, Closure: progress}).IsSettled())
}

func TestRepeatedReleaseAddsNoSecondGenerationGap(t *testing.T) {
	h, closures := newHistory(t, 3), createClosures(ownDomain)
	h.decideRound(h.createClosurePoll(closures, true))
	generation := h.Generation
	h.decideRound(h.createClosurePoll(closures, true))
	require.Equal(t, generation+1, h.Generation)
}

func TestReleaseAndOmittedExportEachNeedAFollowUp(t *testing.T) {
	h, closures := newHistory(t, 3), createClosures(ownDomain)
	h.decideRound(h.createClosurePoll(closures, false))
	poll := h.createClosurePoll(closures, false)
	require.False(t, h.ComputeNext(poll).NeedsFollowUp)
	require.True(t, h.ComputeNext(h.createClosurePoll(closures, true)).NeedsFollowUp)
	poll.HasOmittedExport = true
	require.True(t, h.ComputeNext(poll).NeedsFollowUp)
}

func TestSettledMemberBlocksOnlyThroughAnUnsettledFencedOne(t *testing.T) {
	createRow := func(node int, state epoch.State, lastAnswered uint32) *epoch.Member {
		return &epoch.Member{ID: createID(node), State: state, LastAnswered: lastAnswered, LastEligible: lastAnswered + 1}
	}
	rows := []*epoch.Member{
		createRow(1, epoch.Suspended, 5), createRow(2, epoch.Suspended, 4), createRow(3, epoch.Fenced, 4),
		createRow(4, epoch.Suspended, 7), createRow(5, epoch.Fenced, 7),
	}
	table := &epoch.Epoch{Domain: ownDomain, Number: 12, Members: rows, Closure: epoch.ClosureProgress{Count: 1, Since: 5}}
	require.Equal(t, rows[:2], table.ListSettlementBlockers())
}

func TestUnreleasedDomainTakesOverARangeByAPoolOrAnotherOpenDomain(t *testing.T) {
	table, retired := &epoch.Epoch{Domain: ownDomain, Number: 5, Closure: epoch.ClosureProgress{Count: 1}}, createID(1)
	for author, expected := range map[hostid.ID]bool{hostid.NewPoolID(ownDomain): true, createForeignID(otherDomain, 2): true, createID(2): false} {
		require.Equal(t, expected, table.ShouldTakeOver(ring.Register{Author: author, Owner: retired}, table, createClosures(ownDomain)), author)
	}
}

func TestTakeoverDoesNotJoinARetainedRangeToThePrecedingOne(t *testing.T) {
	h, importer, destroyed := newHistory(t, 3), createForeignID(otherDomain, 7), createForeignID(lostDomain, 9)
	h.ring.Merge(createRecord(0, 10, laterVersion, destroyed, destroyed), createRecord(10, 20, laterVersion, destroyed, importer))
	h.decideRound(h.createClosurePoll(createClosures(ownDomain), true))
	require.Equal(t, importer, h.ring.Lookup(10).Owner)
}

func TestAbsenceDefersOnlyThePoolAndEarlierIdentities(t *testing.T) {
	table := &epoch.Epoch{Recovery: epoch.Recovery{Number: 5}, Absence: epoch.Absence{Nodes: []hostid.Node{9}}}
	for owner, expected := range map[hostid.ID]bool{hostid.NewPoolID(ownDomain): true, {Epoch: 4, Node: 1}: true, {Epoch: 5, Node: 1}: false} {
		require.Equal(t, expected, table.IsTakeoverDeferred(owner), owner)
	}
}
