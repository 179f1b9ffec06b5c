package schedule

import (
	"testing"

	"ringlet/internal/testing/knownbug"
)

// These tests replay seeds, so a change of timing can hide their bugs.

func TestTerminationRightAfterTheDrainsOfASiteKeepsItsQuorum(t *testing.T) {
	knownbug.ExpectFailure(t, "N722", Run(971011016, nil).Err, "the termination of drained hosts has ended a quorum")
}

func TestOnlyHostOfASiteIsActiveBehindARoundTripOfTwoSeconds(t *testing.T) {
	knownbug.ExpectFailure(t, "N723", Run(971072258, nil).Err, "a-0 is not active")
}

func TestLeaveAmongDrainsAndRecoveriesFinishes(t *testing.T) {
	knownbug.ExpectFailure(t, "N724", Run(971086661, nil).Err, "b-3 is leaving")
}
