package machineload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunnableCountIsReadFromTheLoadAverage(t *testing.T) {
	require.Equal(t, 17, parseRunnableCount("0.20 0.18 0.12 17/80 11206\n"))
	require.Zero(t, parseRunnableCount(""))
}
