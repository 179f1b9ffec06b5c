package schedule

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

// Only this schedule is known to show the bug. A change of the protocol or of the
// schedules can make it pass without a fix; the journal describes the history.
func TestReclaimFinishesAfterSeveralRestoresWithAnInheritedAllocation(t *testing.T) {
	err := Run(687400379, nil).Err
	if err != nil {
		require.ErrorContains(t, err, "is not retired")
	}
	knownbug.ExpectFailure(t, "N427", err)
}

// A container gets a shared gateway below cluster version 4, and the daemon of a host that shares it then restarts.
func TestRecoveryFinishesAfterARestartBesideAGatewayThatAContainerGot(t *testing.T) {
	err := Run(688072564, nil).Err
	if err != nil {
		require.ErrorContains(t, err, "a recovery has not finished")
	}
	knownbug.ExpectFailure(t, "N411", err)
}
