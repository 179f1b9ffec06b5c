package fdtable

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReserveSlotsGrowsTheTable(t *testing.T) {
	const count = 1024
	require.NoError(t, ReserveSlots(count))
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	size, err := strconv.Atoi(regexp.MustCompile(`FDSize:\s*(\d+)`).FindStringSubmatch(string(status))[1])
	require.NoError(t, err)
	require.GreaterOrEqual(t, size, count)
}
