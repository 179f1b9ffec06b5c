package refill

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/refill/transfer"
	"ringlet/internal/testing/simulator/clock"
)

func TestOnlyTheRefusalOfALastResortDelaysALastResort(t *testing.T) {
	environment := &env.Environment{Loop: clock.NewLoop(&clock.Scheduler{}, 1, func() {}), Random: rand.New(rand.NewPCG(1, 1))}
	for _, wasLastResort := range []bool{false, true} {
		waiting := requester{market: &market{host: &transfer.Host{Environment: environment}}, isLastResort: true, failureCount: 1}
		waiting.delayRetry(&sentOrder{isUrgent: true, isLastResort: wasLastResort}, true)
		require.Equal(t, wasLastResort, waiting.urgentRetryAt > 0)
	}
}
