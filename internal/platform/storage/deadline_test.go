package storage

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// synctest also fails the test if a goroutine is left.
func TestRunBeforeReturnsAtTheEarlierOfEndAndDeadline(t *testing.T) {
	for _, duration := range []time.Duration{0, time.Millisecond, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			startTime, finished := time.Now(), make(chan struct{})
			isTimely := runBefore(startTime.Add(time.Second), func() { time.Sleep(duration); close(finished) })
			require.Equal(t, duration < time.Second, isTimely)
			require.Equal(t, min(duration, time.Second), time.Since(startTime))
			<-finished
		})
	}
}

func TestRunBeforeWhenEndAndDeadlineCoincide(t *testing.T) {
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for index := range 2000 {
				finished, duration := make(chan struct{}, 1), time.Duration(index%20)*time.Microsecond
				if runBefore(time.Now().Add(duration), func() { time.Sleep(duration); finished <- struct{}{} }) {
					assert.Len(t, finished, 1)
				}
				<-finished
			}
		})
	}
	callers.Wait()
}
