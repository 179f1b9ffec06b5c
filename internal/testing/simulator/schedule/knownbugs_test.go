package schedule

import (
	"testing"

	"ringlet/internal/testing/knownbug"
)

// The rings differ because two hosts transfer free addresses to each other without end.
// This test replays one seed, so a change of any message's timing can hide the bug.
func TestPoolRebalancingEndsAfterAClosureSplitsASiteIntoTwoDomains(t *testing.T) {
	knownbug.ExpectFailure(t, "N473", Run(91043876, nil).Err, "does not recover: the rings of a-0 and b-2 differ")
}
