package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

func TestSnapshotWithAnOpenEpochOfADroppedBlockIsReplayed(t *testing.T) {
	var log memoryLog
	state := createReplica(t, env.NewLog(&log))
	require.NoError(t, state.StorePlan(createPlan(t, 1, 5, "10.32.0.0/24", "10.98.0.0/24"), 1))
	open := epoch.NewFirst(2, "b", []*epoch.Member{{ID: hostid.ID{Domain: 2, Node: 3}}}, nil)
	open.Records = createGrant(300)
	require.NoError(t, state.StoreEpoch(open, 1))
	require.NoError(t, state.StoreClosures(createClosure(1, 2), 1))
	require.NoError(t, state.StorePlan(createPlan(t, 2, 6, "10.32.0.0/24"), 1))
	for _, restored := range restoreCopies(t, state, log) {
		require.Equal(t, state.Ring().Digest(), restored.Ring().Digest())
		require.Equal(t, state.Epochs(), restored.Epochs())
	}
}
