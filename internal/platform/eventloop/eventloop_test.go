package eventloop

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallbacksRunInOrderAfterTheCurrentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := Start()
		var events []string
		loop.Post(func() {
			loop.AfterFunc(time.Second, func() { events = append(events, "timer at "+loop.Now().String()) })
			loop.Post(func() { events = append(events, "second") })
			loop.Post(func() { events = append(events, "third") })
			events = append(events, "first")
		})
		time.Sleep(time.Minute)
		loop.Stop()
		require.Equal(t, []string{"first", "second", "third", "timer at 1s"}, events)
	})
}

func TestTimerStoppedAfterItsExpiryDoesNotRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := Start()
		defer loop.Stop()
		loop.Post(func() {
			expired := loop.AfterFunc(time.Millisecond, func() { t.Error("the stopped timer ran") })
			time.Sleep(time.Second)
			expired.Stop()
		})
		time.Sleep(time.Minute)
	})
}

func TestStopWaitsForTheRunningCallbackAndDiscardsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := Start()
		loop.Post(func() { time.Sleep(time.Second) })
		loop.Post(func() { t.Error("a callback ran after Stop") })
		synctest.Wait()
		loop.Stop()
		require.Equal(t, time.Second, loop.Now())
	})
}
