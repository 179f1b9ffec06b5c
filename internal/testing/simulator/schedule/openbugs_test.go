package schedule

import (
	"testing"

	"ringlet/internal/testing/knownbug"
)

// Each test replays one seed, so a change of any message's timing can hide its bug. Check the cause before closing it.

func TestSlowMemberOfADistantSiteStaysActive(t *testing.T) {
	knownbug.ExpectFailure(t, "N622", Run(820019923, nil).Err, "does not recover: c-1 is not active")
}

func TestRoundsEndBesideADistantSite(t *testing.T) {
	knownbug.ExpectFailure(t, "N623", Run(820038708, nil).Err, "does not recover: the epochs of a-0 and b-0 differ")
}

func TestBurstGetsTheLastFreeAddressAfterFaults(t *testing.T) {
	knownbug.ExpectFailure(t, "N624", Run(820071257, nil).Err, "c-1 could allocate only 22 of 23 unused addresses")
}

func TestTransfersEndBesideASlowHost(t *testing.T) {
	knownbug.ExpectFailure(t, "N625", Run(820093615, nil).Err, "does not recover: a-2 owns 22 addresses but has adopted 21")
}
