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

// postBulkBacklog queues callbacks that take count seconds in all.
func postBulkBacklog(loop *Loop, count int) {
	for range count {
		loop.PostBulk(func() { time.Sleep(time.Second) })
	}
}

func TestUrgentCallbackWaitsForOneBulkCallbackAndATimeoutForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, runTimes := Start(), map[string]time.Duration{}
		newRecorder := func(name string) func() { return func() { runTimes[name] = loop.Now() } }
		loop.Post(func() {
			postBulkBacklog(loop, 10)
			loop.AfterFunc(1500*time.Millisecond, newRecorder("timer"))
			loop.WithUrgentTimers().AfterFunc(1500*time.Millisecond, newRecorder("urgent timer"))
		})
		time.Sleep(4500 * time.Millisecond)
		loop.Post(newRecorder("request"))
		time.Sleep(time.Minute)
		loop.Stop()
		require.Equal(t, map[string]time.Duration{"urgent timer": 2 * time.Second, "request": 5 * time.Second, "timer": 10 * time.Second}, runTimes)
	})
}

func TestBulkCallbacksGetHalfOfASaturatedLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := Start()
		var endTime time.Duration
		var saturateLoop func()
		saturateLoop = func() {
			time.Sleep(5 * time.Second)
			loop.Post(saturateLoop)
		}
		loop.Post(func() {
			loop.Post(saturateLoop)
			postBulkBacklog(loop, 19)
			loop.PostBulk(func() { endTime = loop.Now() })
		})
		time.Sleep(time.Hour)
		loop.Stop()
		require.Equal(t, (20+19)*time.Second, endTime)
	})
}

func TestBulkCallbackNeverOvertakesAnUrgentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := Start()
		var events []string
		loop.Post(func() {
			loop.Post(func() { events = append(events, "hello") })
			loop.PostBulk(func() { events = append(events, "push") })
			loop.AfterFunc(0, func() { t.Error("the stopped timer ran") }).Stop()
			time.Sleep(time.Second)
		})
		time.Sleep(time.Minute)
		loop.Stop()
		require.Equal(t, []string{"hello", "push"}, events)
	})
}
