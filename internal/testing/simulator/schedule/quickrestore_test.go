package schedule

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

// Only this schedule is known to show the bug. A change of the protocol or of the
// schedules can make it pass without a fix; the journal describes the history.
func TestDonorThatIsRestoredOneSecondAfterAGrantDoesNotAdoptItAgain(t *testing.T) {
	err := Run(682027059, nil).Err
	if err != nil {
		require.ErrorContains(t, err, "offset 28 is adopted by a-8 (held: true) and by a-1")
	}
	knownbug.ExpectFailure(t, "N393", err)
}
