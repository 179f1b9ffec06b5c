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

func TestOnlyTheReleasedTakeoverDomainInheritsThePlanOfAClosedDomain(t *testing.T) {
	for name, test := range map[string]struct {
		deciding, candidate     hostid.Domain
		hasRelease, isInherited bool
		silent                  []hostid.ID
	}{
		"released":          {lostDomain, ownDomain, true, true, nil},
		"unreleased":        {lostDomain, ownDomain, false, false, nil},
		"another candidate": {lostDomain, otherDomain, true, false, nil},
		"open domain":       {otherDomain, ownDomain, true, false, nil},
		"no responder":      {lostDomain, ownDomain, true, false, []hostid.ID{createID(1)}},
	} {
		h := newHistory(t, 1)
		poll := h.createClosurePoll(createClosures(test.candidate), test.hasRelease, test.silent...)
		poll.Plan = block.NewPlan(createBlock(t, "10.32.0.0/22"))
		poll.Plan.Domain = test.deciding
		h.decideRound(poll)
		require.Equal(t, test.isInherited, h.Plan != nil, name)
		if test.isInherited {
			require.Equal(t, ownDomain, h.Plan.Domain)
			require.Equal(t, h.Generation, h.Plan.Revision)
		}
	}
}
