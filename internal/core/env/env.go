// Package env defines everything that the protocol needs from outside: event
// loop, clock, randomness, log and links. The daemon supplies real ones and the
// simulator virtual ones, so both run the same protocol code.
//
// All protocol code runs on one event loop. Unless a method says otherwise, it
// must be called on that loop and must not block.
package env

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"time"
)

// Environment bundles the injected dependencies of one host.
type Environment struct {
	Loop
	Random   *rand.Rand
	Log      *Log
	Logger   *slog.Logger
	Counters Counters
}

// Loop is the event loop and its monotonic clock. Only liveness depends on the clock.
type Loop interface {
	// Now returns the time since an arbitrary origin. It is safe for concurrent use.
	Now() time.Duration
	// Post runs callback on the loop, after the current event. It is safe for
	// concurrent use and never blocks.
	Post(callback func())
	// AfterFunc runs callback on the loop after delay.
	AfterFunc(delay time.Duration, callback func()) Timer
}

// Timer is a pending Loop.AfterFunc callback.
type Timer interface {
	// Stop guarantees that the callback does not run afterwards.
	Stop()
}

// DrawDelay returns a uniformly random duration from 0 to limit.
func (e *Environment) DrawDelay(limit time.Duration) time.Duration {
	return time.Duration(e.Random.Int64N(int64(limit) + 1))
}

// AddJitter returns a uniformly random duration from 0.75 to 1.25 times delay.
func (e *Environment) AddJitter(delay time.Duration) time.Duration {
	return time.Duration(float64(delay) * (0.75 + e.Random.Float64()/2))
}

// Times that are before and after every value of Loop.Now, and safe to add an interval to.
const (
	DistantPast   time.Duration = math.MinInt64 / 4
	DistantFuture time.Duration = math.MaxInt64 / 4
)

// Counters counts protocol events by "package.event_name". The daemon exports
// them as metrics, and the simulator uses them to confirm that rare paths ran.
type Counters map[string]uint64

// Increment adds one to the named counter.
func (c Counters) Increment(name string) { c[name]++ }
