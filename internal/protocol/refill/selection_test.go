package refill

import (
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

func TestFragmentedSiteIsSelectedOnlyForARequiredCount(t *testing.T) {
	environment := &env.Environment{Loop: clock.NewLoop(&clock.Scheduler{}, 1, func() {}), Random: rand.New(rand.NewPCG(1, 1))}
	tables := newSourceTables(&transfer.Host{Environment: environment, Member: stubMembership{}})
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
