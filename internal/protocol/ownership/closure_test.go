package ownership_test

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
)

func (f *fixture) closeAllDomainsExcept(open hostid.Domain) {
	closures := &epoch.Closures{Elements: []epoch.Closure{{ID: 1, Open: []hostid.Domain{open}, Candidate: open}}}
	require.NoError(f.t, f.state.StoreClosures(closures, gossipLink))
}

func TestLockedRangeIsKeptButNeitherAdoptedNorRewritten(t *testing.T) {
	original := newFixture(t)
	received, late := newRecord(20, 30, 1, 1, selfID, remoteID), newRecord(40, 50, 1, 1, selfID, remoteID)
	original.receiveGossip(newTakeover(10, 20, 1, selfID), received)
	original.closeAllDomainsExcept(selfID.Domain)
	original.receiveGossip(late)
	for _, f := range []*fixture{original.restartFromLog(), original.restartFromSnapshot(), original} {
		f.Coalesce()
		require.Empty(t, *f.transferSpan(20, 30, ownership.Recipient{ID: peerID}))
		require.False(t, f.CanTransferTo(ownership.Recipient{ID: remoteID}))
		f.requireAdopted(10, 30)
		require.Equal(t, []ring.Record{newTakeover(10, 20, 1, selfID), received, late}, f.listRanges())
		require.True(t, f.CollectLocked().Equals(&block.NewSet(received.Span).Bitmap))

		f.receiveGossip(newTakeover(20, 50, epoch.GenerationGap, selfID))
		f.requireAdopted(10, 50)
		require.True(t, f.CollectLocked().IsEmpty())
	}
}

// A borrowed voter owns takeovers that another domain has decided.
func TestClaimInALockedRangeIsNotPublished(t *testing.T) {
	f := newFixture(t)
	takeover := newRecord(10, 20, 2, 0, selfID, hostid.NewPoolID(remoteID.Domain))
	f.receiveGossip(takeover)
	f.closeAllDomainsExcept(selfID.Domain)
	f.PublishClaims(block.NewSet(block.NewSpan(12, 13)))
	f.requireAdopted(10, 20)
	require.Equal(t, []ring.Record{takeover}, f.listRanges())
}

func TestSurvivorKeepsOnlyWhatItsClosedIdentityStillOwns(t *testing.T) {
	original := newFixture(t)
	original.receiveGossip(newTakeover(10, 30, 1, selfID))
	original.member.self, original.member.closedIDs = hostid.ID{}, []hostid.ID{selfID}
	original.closeAllDomainsExcept(remoteID.Domain)
	for _, f := range []*fixture{original.restartFromLog(), original.restartFromSnapshot(), original} {
		f.requireAdopted(10, 30)
		nextID := hostid.ID{Domain: remoteID.Domain, Epoch: 5, Node: selfID.Node}
		f.member.setSelf(nextID)
		f.requireAdopted(10, 30)
		f.receiveGossip(newTakeover(10, 20, epoch.GenerationGap, nextID), newTakeover(25, 30, epoch.GenerationGap, remoteID))
		f.requireAdopted(10, 25)
	}
}

func TestRangeOfAForeignOrRetiredAuthorIsRewritten(t *testing.T) {
	f := newFixture(t)
	takeover, grant := newTakeover(10, 15, 1, selfID), newRecord(30, 35, 1, 1, selfID, peerID)
	f.receiveGossip(takeover, newRecord(20, 25, 1, 1, selfID, remoteID), grant)
	require.True(t, f.scheduler.RunNext(time.Hour))
	f.RewriteDueRanges()
	rewritten := setSequence(1, newRecord(20, 25, 1, 2, selfID, selfID))
	require.Equal(t, []ring.Record{takeover, rewritten, grant}, f.listRanges())

	f.storeEpoch(7, 5, newMember(selfID, epoch.Active))
	require.True(t, f.scheduler.RunNext(time.Hour))
	f.RewriteDueRanges()
	require.Equal(t, []ring.Record{takeover, rewritten, setSequence(2, newRecord(30, 35, 1, 2, selfID, selfID))}, f.listRanges())
	require.False(t, f.scheduler.RunNext(time.Hour))
}

func TestSurvivorLosesItsAddressesWhenALateEpochFencesIt(t *testing.T) {
	f := newFixture(t)
	f.receiveGossip(newTakeover(10, 30, 1, selfID))
	f.member.self, f.member.closedIDs = hostid.ID{}, []hostid.ID{selfID}
	f.closeAllDomainsExcept(remoteID.Domain)
	f.receiveGossip(newTakeover(10, 40, 2, selfID))
	f.requireAdopted(10, 30)
	f.member.closedIDs = nil
	f.storeEpoch(6, 4, newMember(selfID, epoch.Fenced))
	f.requireAdopted()
}

func TestObserversLearnOfALockAndOfItsEnd(t *testing.T) {
	f, lockedCount := newFixture(t), 0
	f.receiveGossip(newRecord(20, 30, 1, 1, selfID, remoteID))
	f.Subscribe(func() { lockedCount = f.CollectLocked().Count() })
	f.closeAllDomainsExcept(selfID.Domain)
	require.Equal(t, 10, lockedCount)
	f.receiveGossip(newTakeover(20, 30, epoch.GenerationGap, selfID))
	require.Zero(t, lockedCount)
}

func TestDroppedBlockRevokesTheLockedRangesOfAHostThatHasAdoptedPartOfIt(t *testing.T) {
	for _, test := range []struct {
		owner       hostid.ID
		isHeld      bool
		expectedEnd block.Offset
	}{{peerID, false, 30}, {selfID, false, 20}, {selfID, true, 20}} {
		f := newFixture(t)
		replacement := *f.state.Plan()
		added, err := block.New(netip.MustParsePrefix("10.99.0.0/24"), netip.Addr{}, nil)
		require.NoError(t, err)
		extended, err := replacement.Apply(block.Change{AddedBlock: &added})
		require.NoError(t, err)
		extended.Revision, extended.Domain, replacement.Revision, replacement.Domain = 1, remoteID.Domain, 2, selfID.Domain
		require.NoError(t, f.state.StorePlan(extended, gossipLink))
		f.receiveGossip(newTakeover(10, 20, 1, selfID), newRecord(20, 30, 1, 1, selfID, remoteID), newTakeover(300, 310, 1, test.owner))
		if test.isHeld {
			f.claimAddress("web", 305)
		}
		f.closeAllDomainsExcept(selfID.Domain)
		for range 2 {
			require.Equal(t, test.isHeld, errors.Is(f.state.StorePlan(&replacement, gossipLink), replica.ErrPlanConflict))
			f.requireAdopted(10, test.expectedEnd)
		}
	}
}

func TestStaleHostRewritesNothing(t *testing.T) {
	f, received := newFixture(t), newRecord(20, 25, 1, 1, selfID, hostid.ID{Domain: remoteID.Domain, Epoch: 5, Node: 9})
	f.receiveGossip(received)
	f.member.staleReason = "restored"
	require.True(t, f.scheduler.RunNext(time.Hour))
	require.Equal(t, []ring.Record{received}, f.listRanges())
}

func TestNetworkAddressIsPooledOnlyIfItIsWritable(t *testing.T) {
	for name, prepare := range map[string]func(f *fixture){
		"writable": func(*fixture) {},
		"locked":   func(f *fixture) { f.closeAllDomainsExcept(selfID.Domain) },
		"stale":    func(f *fixture) { f.member.staleReason = "restored" },
	} {
		f := newFixture(t)
		plan := *f.state.Plan()
		plan.Revision, plan.Domain = 1, selfID.Domain
		require.NoError(t, f.state.StorePlan(&plan, gossipLink))
		planIndex := len(f.entries) - 1
		f.receiveGossip(newRecord(0, 10, 1, 1, selfID, remoteID))
		prepare(f)
		// Without the plan, this is the log of a cluster that was founded at version 1.
		f.entries = slices.Delete(f.entries, planIndex, planIndex+1)
		f = f.restartFromLog()
		require.Equal(t, name == "writable", f.state.Ring().Lookup(epoch.NetworkOffset).Owner.IsPool(), name)
	}
}

func TestRewriteIsScheduledAtAStartAndNotPostponedByEpochs(t *testing.T) {
	f := newFixture(t)
	f.receiveGossip(newRecord(20, 25, 1, 1, selfID, remoteID))
	f = f.restartFromLog()
	for index := range uint32(6) {
		f.scheduler.AfterFunc(time.Duration(index)*20*time.Second, func() { f.storeEpoch(6+index, 3, newMember(selfID, epoch.Active)) })
	}
	for f.scheduler.RunNext(100 * time.Second) {
		f.RewriteDueRanges()
	}
	require.Equal(t, selfID, f.state.Ring().Lookup(20).Author)
}

func TestStaleHostAdoptsNothing(t *testing.T) {
	f := newFixture(t)
	f.member.staleReason = "restored"
	f.receiveGossip(newTakeover(10, 20, 1, selfID))
	f.requireAdopted()
}
