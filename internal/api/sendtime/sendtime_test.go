package sendtime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAgeIsTheTimeSinceTheRequestWasSent(t *testing.T) {
	start := time.Now()
	value := FormatNow()
	time.Sleep(20 * time.Millisecond)
	age := MeasureAge([]byte(value))
	require.GreaterOrEqual(t, age, 20*time.Millisecond)
	require.LessOrEqual(t, age, time.Since(start))
}

func FuzzMeasureAge(f *testing.F) {
	for _, value := range []string{"", "soon", "-9223372036854775808", "9223372036854775807", "1"} {
		f.Add([]byte(value))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		age := MeasureAge(value)
		require.GreaterOrEqual(t, age, time.Duration(0))
		require.Less(t, age, time.Duration(readMonotonicClock()))
	})
}
