package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/compact"
	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
)

func TestPulledPageSurvivesARestartWithACurrentOrAReplacedMemberTable(t *testing.T) {
	for _, isTableReplaced := range []bool{false, true} {
		var log memoryLog
		state, records := createReplica(t, env.NewLog(&log)), createGrantAt(10)
		require.NoError(t, state.RaiseVersion(replica.Version5))
		page := compact.Encode(records, state.Epoch)
		if isTableReplaced {
			require.NoError(t, state.StoreEpoch(computeNext(state, state.Epoch(1)), 1))
		}
		_, err := state.MergePulledRecords(records, page, nil, 1)
		require.NoError(t, err)
		require.Equal(t, state.Ring().Digest(), restoreCopies(t, state, log)[0].Ring().Digest())
	}
}
