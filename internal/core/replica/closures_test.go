package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

func TestClosureRaisesTheBarrierBeforeAnyObserverRuns(t *testing.T) {
	var entries memoryLog
	log := env.NewLog(&entries)
	state := createReplica(t, log)
	var barrier uint64
	state.Subscribe(func(replica.Change) { barrier = log.Barrier() })
	require.NoError(t, state.StoreClosures(&epoch.Closures{Elements: []epoch.Closure{{ID: 1, Open: []hostid.Domain{1}, Candidate: 1}}}, 1))
	require.EqualValues(t, len(entries.kinds), barrier)
}
