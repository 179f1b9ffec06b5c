package replica_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

func createPlan(t *testing.T, domain hostid.Domain, revision uint32, cidrs ...string) *block.Plan {
	plan := &block.Plan{Domain: domain, Revision: revision}
	for index, cidr := range cidrs {
		plan.Entries = append(plan.Entries, block.Entry{Base: uint32(256 * index), Block: createBlock(t, cidr)})
	}
	return plan
}

func TestOnlyThePlanOfAClosedDomainLosesABlock(t *testing.T) {
	var log memoryLog
	state := createReplica(t, env.NewLog(&log))
	original, fork := createPlan(t, 1, 5, "10.32.0.0/24", "10.98.0.0/24"), createPlan(t, 2, 6, "10.32.0.0/24", "10.99.0.0/24")
	guardErr, hasDroppedRecords := errors.New("addresses are in use"), false
	state.Subscribe(func(change replica.Change) { hasDroppedRecords = hasDroppedRecords || change.HasDroppedRecords })
	state.SetBlockGuard(func(dropped block.Span) error {
		require.Equal(t, block.NewSpan(256, 512), dropped)
		return guardErr
	})
	require.NoError(t, state.StorePlan(original, 1))
	require.NoError(t, state.MergeRecords(createGrant(300), 1))
	require.Same(t, state.Epoch(1), state.FindDecidingEpoch())
	requireConflict := func(plan *block.Plan, reachesGuard bool) {
		err := state.StorePlan(plan, 1)
		require.ErrorIs(t, err, replica.ErrPlanConflict)
		require.Equal(t, reachesGuard, errors.Is(err, guardErr))
		require.Same(t, original, state.Plan())
		require.False(t, hasDroppedRecords)
	}
	requireConflict(fork, false)

	require.NoError(t, state.StoreClosures(createClosure(1, 2), 1))
	require.Nil(t, state.FindDecidingEpoch())
	requireConflict(createPlan(t, 2, 5, "10.32.0.0/24", "10.99.0.0/24"), false)
	requireConflict(createPlan(t, 2, 6, "10.99.0.0/24"), false)
	requireConflict(fork, true)

	guardErr = nil
	require.NoError(t, state.StorePlan(fork, 1))
	require.True(t, hasDroppedRecords)
	for _, current := range append(restoreCopies(t, state, log), state) {
		require.Equal(t, fork.ListPrefixes(), current.Plan().ListPrefixes())
		require.Equal(t, createGrant(300)[0].Register, current.Ring().Lookup(255))
		require.Zero(t, current.Ring().Lookup(256))
	}
}

func TestLateEpochOfAClosedDomainAddsNoBlock(t *testing.T) {
	state := createReplica(t, env.NewLog(new(memoryLog)))
	require.NoError(t, state.StoreClosures(createClosure(1, 2), 1))
	digest := state.Ring().Digest()
	for index, plan := range []*block.Plan{createPlan(t, 1, 2, "10.32.0.0/24", "10.98.0.0/24"), nil} {
		require.NoError(t, state.StoreEpoch(&epoch.Epoch{Domain: 1, Number: uint32(2 + index), Plan: plan, Records: createGrant(300)}, 1))
		require.EqualValues(t, 256, state.Plan().Size())
		require.Equal(t, digest, state.Ring().Digest())
	}
	require.NoError(t, state.StoreEpoch(&epoch.Epoch{Domain: 1, Number: 4, Records: createGrant(8)}, 1))
	require.Equal(t, createGrant(8)[0].Register, state.Ring().Lookup(7))
}

func TestEpochWithAConflictingPlanIsNotStored(t *testing.T) {
	state := createReplica(t, env.NewLog(new(memoryLog)))
	require.ErrorIs(t, state.StoreEpoch(&epoch.Epoch{Domain: 1, Number: 2, Plan: createPlan(t, 1, 2, "10.99.0.0/24")}, 1), replica.ErrPlanConflict)
	require.EqualValues(t, 1, state.Epoch(1).Number)
}
