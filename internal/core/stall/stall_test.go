package stall

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALongGapOfAnEnabledDetectorContainsAStall(t *testing.T) {
	detector := Detector{MinGap: 4 * time.Second, ExpectedGap: time.Second}
	require.Zero(t, detector.RecordHeartbeat(time.Minute))
	detector.IsEnabled = true
	require.Zero(t, detector.MeasureStall(64*time.Second-1))
	require.Equal(t, 3*time.Second, detector.MeasureStall(64*time.Second))
	require.Zero(t, detector.GetTotalStall(), "a measurement is no heartbeat")

	require.Equal(t, 9*time.Second, detector.RecordHeartbeat(70*time.Second))
	require.Zero(t, detector.RecordHeartbeat(71*time.Second))
	require.Equal(t, 4*time.Second, detector.RecordHeartbeat(76*time.Second))
	require.Equal(t, 13*time.Second, detector.GetTotalStall())
	require.Equal(t, 63*time.Second, detector.GetActiveTime())
}
