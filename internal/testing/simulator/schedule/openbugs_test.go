package schedule

import (
	"testing"

	"ringlet/internal/testing/knownbug"
)

// In this schedule an ordinary order is refused 2 ms after its request has become eligible for a last resort.
// A change of timing can make the seed pass without a fix, so check requester.delayRetry before closing the bug.
func TestRefusalOfAnEarlierOrderDoesNotDelayTheLastResort(t *testing.T) {
	const seed = 91020796
	knownbug.ExpectFailure(t, "N474", Run(seed, nil).Err, "a-2 could allocate only 57 of 58 unused addresses")
}
