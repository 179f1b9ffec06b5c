package server

import (
	"fmt"
	"testing"
	"time"

	"ringlet/internal/testing/knownbug"
)

// The clock gets the same calls as in TestRequestAtTheEndOfAPauseHasTimeForAGrant.
func TestRequestAtTheStartOfAPauseIsRefusedWithinTwoSeconds(t *testing.T) {
	const pause, refusalLatency = 1600 * time.Millisecond, 1450 * time.Millisecond
	clock := newArrivalClock()
	advance := controlTime(clock)
	sentAt := clock.estimateArrival()
	advance(pause)
	var violation error
	if latency := clock.estimateArrival() + refusalLatency - sentAt; latency > 2*time.Second {
		violation = fmt.Errorf("the refusal is due %s after the request was sent", latency)
	}
	knownbug.ExpectFailure(t, "N181", violation, "the refusal is due")
}
