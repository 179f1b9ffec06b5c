package hoststate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/hoststate"
	"ringlet/internal/testing/simulator/clock"
)

func TestPublisherBatchesPacesAndPostpones(t *testing.T) {
	var scheduler clock.Scheduler
	var floodDelay time.Duration
	batches := map[time.Duration]map[string]int{}
	publisher := hoststate.NewPublisher(clock.NewLoop(&scheduler, 1, func() {}), 5*time.Second,
		func() time.Duration { return floodDelay }, func(batch map[string]int) { batches[scheduler.Now()] = batch })
	for second, step := range map[int]func(){
		0:  func() { publisher.Publish("a", 1, 9*time.Second) },
		1:  func() { publisher.Publish("a", 2, time.Second); publisher.Publish("b", 1, time.Minute) },
		3:  func() { publisher.Publish("c", 1, 0) },
		20: func() { publisher.Publish("d", 1, time.Second); delete(publisher.Unsent, "d") },
		30: func() { floodDelay = 2 * time.Second; publisher.Publish("e", 1, 0) },
		33: func() { floodDelay = 0 },
	} {
		scheduler.AfterFunc(time.Duration(second)*time.Second, step)
	}
	for scheduler.RunNext(time.Hour) {
	}
	require.Equal(t, map[time.Duration]map[string]int{
		2 * time.Second: {"a": 2, "b": 1}, 7 * time.Second: {"c": 1}, 34 * time.Second: {"e": 1},
	}, batches)
}
