package schedule

import (
	"testing"

	"ringlet/internal/testing/knownbug"
)

// Each test replays one seed, so a change of any message's timing can hide its bug. Check the cause before closing it.

func TestReturnsBetweenTwoSlowSitesEndWithinTwoMinutes(t *testing.T) {
	knownbug.ExpectFailure(t, "N684", Run(920038912, nil).Err, "does not recover: a-0 owns 17 addresses but has adopted 16")
}
