package backoff

import (
	"math"
	"testing"
	"time"
)

func TestBothFormsDoubleUpToTheLimit(t *testing.T) {
	policy := Policy{Initial: 50 * time.Millisecond, Limit: time.Second}
	var delay time.Duration
	for doublingCount, milliseconds := range []int{50, 100, 200, 400, 800, 1000, 1000} {
		expected := time.Duration(milliseconds) * time.Millisecond
		delay = policy.ComputeNextDelay(delay)
		if computed := policy.ComputeDelay(doublingCount); computed != expected || delay != expected {
			t.Errorf("after %d doublings: ComputeDelay %s, ComputeNextDelay %s, expected %s",
				doublingCount, computed, delay, expected)
		}
	}
}

func TestExtremeArgumentsStayBetweenInitialAndLimit(t *testing.T) {
	policy := Policy{Initial: time.Second, Limit: math.MaxInt64}
	for doublingCount, expected := range map[int]time.Duration{-1: time.Second, 40: policy.Limit, 1000: policy.Limit} {
		if delay := policy.ComputeDelay(doublingCount); delay != expected {
			t.Errorf("ComputeDelay(%d) = %s, expected %s", doublingCount, delay, expected)
		}
	}
	if delay := policy.ComputeNextDelay(policy.Limit); delay != policy.Limit {
		t.Errorf("ComputeNextDelay(Limit) = %s, expected %s", delay, policy.Limit)
	}
}
