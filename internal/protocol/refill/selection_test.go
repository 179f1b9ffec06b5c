package refill

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/transfer"
	"ringlet/internal/testing/simulator/clock"
)

// stubMembership implements only Self.
type stubMembership struct{ ownership.Membership }

func (stubMembership) Self() hostid.ID { return hostid.ID{Domain: 1, Node: 1} }

func newStubTables() *sourceTables {
	environment := &env.Environment{Loop: clock.NewLoop(&clock.Scheduler{}, 1, func() {}), Random: rand.New(rand.NewPCG(1, 1))}
	return newSourceTables(&transfer.Host{Environment: environment, Member: stubMembership{}})
}

// BenchmarkSelectSource measures one part of an order, on a matchmaker of a site with hostCount hosts.
func BenchmarkSelectSource(b *testing.B) {
	for _, matchmakerCount := range []int{10, 30, 100} {
		tables := newStubTables()
		current := inventory{Domain: 1, HostCount: 1, FreeCount: 60, AvailableCount: 60, sizeClasses: sizeClasses{Spare: classCounts{50}}}
		for node := range hostid.Node(matchmakerCount * linkCount) {
			tables.hosts.storeInventory(node, current)
			tables.groups.storeInventory(node/linkCount, current)
		}
		b.Run(fmt.Sprint("hostCount=", matchmakerCount*matchmakerCount), func(b *testing.B) {
			for b.Loop() {
				tables.selectSource(order{Scope: scopeFleet, Count: 64, RequiredCount: 64}, nil)
			}
		})
	}
}

func TestFragmentedSiteIsSelectedOnlyForARequiredCount(t *testing.T) {
	tables := newStubTables()
	singleAddresses := sizeClasses{Spare: classCounts{500}, Ready: classCounts{500}}
	tables.sites.storeInventory(2, inventory{Domain: 2, HostCount: 4, FreeCount: 600, AvailableCount: 600, sizeClasses: singleAddresses})

	for name, test := range map[string]struct{ requiredCount, urgentCount, expectedCount int }{
		"optional": {},
		"required": {requiredCount: 2, expectedCount: 500},
		"urgent":   {requiredCount: 2, urgentCount: 2, expectedCount: 500},
	} {
		t.Run(name, func(t *testing.T) {
			selected, count, _ := tables.selectSource(order{
				Scope: scopeFleet, Count: 1 << maxClass, MinClass: maxClass, RequiredCount: test.requiredCount, UrgentCount: test.urgentCount,
			}, nil)
			require.Equal(t, test.expectedCount, count)
			require.Equal(t, test.expectedCount > 0, selected != nil)
		})
	}
}

func TestReplacementLeavesTheLenderHalfOfTheOwnMean(t *testing.T) {
	own, replacement := inventory{HostCount: 1, FreeCount: 400}, order{IsReplacement: true}
	require.True(t, replacement.mayTakeSpare(inventory{HostCount: 100, FreeCount: 100 * 201}, own))
	require.False(t, replacement.mayTakeSpare(inventory{HostCount: 100, FreeCount: 100 * 200}, own))
}
