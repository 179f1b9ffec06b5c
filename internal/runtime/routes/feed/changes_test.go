package feed

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

type discardingAppender struct{}

func (discardingAppender) Append(env.EntryKind, []byte) uint64 { return 0 }

func TestRouteChangesIncludeTheRangesOfAClosedDomain(t *testing.T) {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	survivor := &epoch.Member{ID: hostid.ID{Domain: 2, Node: 2}, Endpoint: "survivor:6790"}
	openEpoch := epoch.NewFirst(1, "a", []*epoch.Member{{ID: hostid.ID{Domain: 1, Node: 1}}}, nil)
	closedEpoch := epoch.NewFirst(2, "b", []*epoch.Member{survivor}, nil)
	epoch.DivideBlock(addresses, []*epoch.Epoch{openEpoch, closedEpoch})
	state := replica.New(addresses, env.NewLog(discardingAppender{}))
	require.NoError(t, state.StoreGenesis(&replica.Genesis{Cluster: 1, Block: addresses}, replica.Local))
	require.NoError(t, state.StoreEpoch(openEpoch, replica.Local))
	require.NoError(t, state.StoreEpoch(closedEpoch, replica.Local))
	require.NoError(t, state.StoreClosures(&epoch.Closures{Elements: []epoch.Closure{{ID: 1, Open: []hostid.Domain{1}, Candidate: 1}}}, replica.Local))
	expected := []block.Span{state.Ring().ListOwnedRanges(survivor.ID)[0].Span}

	collectOffsets := func(changes routeChanges, changedEndpoints map[string]bool) *block.Set {
		changes.addResolvedHosts(state, changedEndpoints)
		return changes.collectOffsets(state)
	}
	afterEpoch := collectOffsets(routeChanges{hasNewEpoch: true}, nil)
	require.Equal(t, expected, slices.Collect(afterEpoch.Spans()))
	afterResolution := collectOffsets(routeChanges{}, map[string]bool{survivor.Endpoint: true})
	require.Equal(t, expected, slices.Collect(afterResolution.Spans()))
	require.True(t, collectOffsets(routeChanges{}, nil).IsEmpty())
}

func TestRouteChangesIncludeHostsThatHaveJoinedMovedOrGone(t *testing.T) {
	createMember := func(node hostid.Node, endpoint string) *epoch.Member {
		return &epoch.Member{ID: hostid.ID{Domain: 1, Node: node}, Endpoint: endpoint}
	}
	unchanged, moved, joined, gone := createMember(1, "a:6790"), createMember(2, "b:6790"), createMember(3, "c:6790"), createMember(4, "d:6790")
	var changes routeChanges
	changes.recordChange(replica.Change{
		Previous: epoch.NewFirst(1, "a", []*epoch.Member{unchanged, createMember(2, "previous:6790"), gone}, nil),
		Epoch:    epoch.NewFirst(1, "a", []*epoch.Member{unchanged, moved, joined}, nil),
	})
	require.Equal(t, routeChanges{movedHosts: []hostid.ID{moved.ID, joined.ID, gone.ID}, hasNewEpoch: true}, changes)
}

func TestChangeOfTheWholeClusterMayChangeAnyRoute(t *testing.T) {
	for _, change := range []replica.Change{{Genesis: &replica.Genesis{}}, {Plan: &block.Plan{}}, {Closures: &epoch.Closures{}}, {Flags: 1}, {Epoch: &epoch.Epoch{}}} {
		var changes routeChanges
		changes.recordChange(change)
		changes.recordChange(replica.Change{})
		require.True(t, changes.isUnbounded, "%+v", change)
	}
}
