package expiring

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator/clock"
)

func TestExpiringCacheIsBounded(t *testing.T) {
	var scheduler clock.Scheduler
	cache := Cache[int, int]{Clock: clock.NewLoop(&scheduler, 1, func() {}), lifetime: time.Second, capacity: 10}
	for key := range 1000 {
		cache.PutEntry(key, -key)
		value, found := cache.GetEntry(max(0, key-10))
		require.True(t, found)
		require.Equal(t, -max(0, key-10), value)
		require.LessOrEqual(t, len(cache.current)+len(cache.previous), 20)
	}
	scheduler.RunNext(time.Second)
	_, found := cache.GetEntry(999)
	assert.False(t, found)
}
