package verification_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

// The clone has answered a round, which the original's log lacks.
func TestOriginalKeepsItsStateAfterItsCloneWasConfirmed(t *testing.T) {
	cluster, original, clone := cloneCutOffHost(t)
	require.Equal(t, original.ID(), clone.ID())
	require.NoError(t, clone.Node.CheckConfirmed())
	clone.Destroy()
	var violation error
	// The simulator reports an intact disk that is set aside, unless it has been restored before.
	original.Counters.Increment("simulator.disk_rolled_back")
	cluster.Heal()
	if cluster.RunUntil(time.Minute, func() bool { return original.Successor != nil }) {
		violation = errors.New("the original has set its state and its allocations aside")
	}
	knownbug.ExpectFailure(t, "N217", violation)
}
