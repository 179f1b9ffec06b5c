package schedule

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This schedule stalled a reclaim at cluster version 3 (N427).
func TestReclaimFinishesAfterSeveralRestoresWithAnInheritedAllocation(t *testing.T) {
	require.NoError(t, Run(687400379, nil).Err)
}

// This schedule stalled a recovery below cluster version 4, where a container could get a shared gateway (N411).
func TestRecoveryFinishesAfterARestartBesideASharedGateway(t *testing.T) {
	require.NoError(t, Run(688072564, nil).Err)
}
