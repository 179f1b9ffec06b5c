package replay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/history"
)

func TestCPUTicksCoverOnlyAllowedProcessors(t *testing.T) {
	const text = "cpu  1 9 9 9 9 9 9 9 9 9\ncpu0 9 9 9 9 9 9 9 9 9 9\ncpu1 1 2 4 8 16 32 64 128 256 0\nintr 1 2 3\n"
	ticks := parseCPUTicks(text, func(processor int) bool { return processor == 1 })
	require.Equal(t, history.CPUTicks{Total: 255, Idle: 24, Steal: 128}, ticks)
}
