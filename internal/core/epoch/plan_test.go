package epoch_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

func createBlock(t *testing.T, cidr string) block.Block {
	created, err := block.New(netip.MustParsePrefix(cidr), netip.Addr{}, nil)
	require.NoError(t, err)
	return created
}

// The epoch that added a block is lost, and a grant of the block's first address survives.
func TestRoundDividesAnAddedBlockWhoseFirstAddressHasAnOwner(t *testing.T) {
	plan, err := block.NewPlan(createBlock(t, "10.32.0.0/23")).Apply(block.Change{AddedBlock: new(createBlock(t, "10.64.0.0/23"))})
	require.NoError(t, err)
	plan.Domain = ownDomain
	h := newHistory(t, 3)
	h.assignRange(0, 512, createID(1))
	grant := createRecord(512, 520, ring.Version{Generation: 2, Counter: 1}, createID(3), createID(2))
	h.ring.Merge(grant)
	poll := h.createPoll()
	poll.Plan = plan
	h.decideRound(poll)
	require.Zero(t, h.ring.CountOwned(hostid.ID{}))
	require.Equal(t, grant.Register, h.ring.Lookup(grant.First))
}
