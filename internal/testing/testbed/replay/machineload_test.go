package replay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/history"
)

func TestCPUTicksCoverOnlyAllowedProcessors(t *testing.T) {
	const text = "cpu  1 9 9 9 9 9 9 9 9 9\ncpu0 9 9 9 9 9 9 9 9 9 9\ncpu1 1 2 4 8 16 32 64 128 256 0\nintr 1 2 3\n"
	ticks := parseCPUTicks(text, func(processor int) bool { return processor == 1 })
	require.Equal(t, history.CPUTicks{Total: 255, Idle: 24, Steal: 128, SoftIRQ: 64}, ticks)
}

func TestActivityIsParsedFromTheKernelFiles(t *testing.T) {
	require.EqualValues(t, 984787, parseIntegerAfter("some avg10=0.03 total=984787\nfull avg10=0.03 total=776373\n", "total="))
	require.Zero(t, parseIntegerAfter("", "total="))
	const devices = " face |bytes packets\n    lo: 1 2 3 4 5 6 7 8 900 10\n  eth0: 1 2 3 4 5 6 7 8 90 10\n  tun0: 1 2 3 4 5 6 7 8 80 10\n"
	require.EqualValues(t, 90, parseSentBytes(devices))
}
