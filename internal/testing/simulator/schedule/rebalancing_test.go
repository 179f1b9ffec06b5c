package schedule

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// In these schedules a balancer repeated a refused order forever (N447). The last one has a named pool.
func TestBalancerStopsRepeatingARefusedOrder(t *testing.T) {
	for _, seed := range []uint64{73010603, 73063277, 73094731} {
		require.NoError(t, Run(seed, nil).Err)
	}
}
