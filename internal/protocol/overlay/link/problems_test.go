package link

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
)

type manualClock struct {
	env.Loop
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }

func TestLastingSeedFailureIsLoggedAtDoublingIntervals(t *testing.T) {
	const endpoint = "192.0.2.1:6790"
	for _, isIntermittent := range []bool{false, true} {
		var output strings.Builder
		clock := &manualClock{}
		problems := &ProblemLog{environment: &env.Environment{Loop: clock, Logger: slog.New(slog.NewTextHandler(&output, nil))}}
		for ; clock.now < 3*time.Hour; clock.now += 3 * time.Second {
			problems.RecordProblem(endpoint, errors.New("connection refused"))
			require.Len(t, problems.ListProblems(), 1)
			if isIntermittent {
				problems.RemoveEntry(endpoint)
				require.Empty(t, problems.ListProblems())
			}
		}
		// The lines are at minutes 0, 1, 3, 7, 15, 31, 63 and 123.
		require.Equal(t, 8, strings.Count(output.String(), "seed unreachable"), "isIntermittent=%t", isIntermittent)

		problems.RemoveEntry(endpoint)
		clock.now += ProblemLifetime
		problems.RecordProblem(endpoint, errors.New("connection refused"))
		require.Equal(t, 9, strings.Count(output.String(), "seed unreachable"), "a new outage must be logged at once")
	}
}
