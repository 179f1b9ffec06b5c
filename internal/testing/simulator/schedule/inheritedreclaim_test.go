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
