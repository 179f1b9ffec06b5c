package kubeapi

import (
	"math/rand/v2"
	"time"
)

// The mean delay of a Backoff grows between these limits.
const (
	MinInterval = time.Second
	MaxInterval = 15 * time.Second
)

// Backoff spaces the repeated requests of one goroutine.
type Backoff struct {
	Client   *Client
	interval time.Duration
	stepTime time.Time
}

// DrawDelay returns the next delay, which includes that of a Retry-After header.
func (b *Backoff) DrawDelay() time.Duration {
	b.interval = min(max(MinInterval, b.interval*5/4), MaxInterval)
	return b.Client.GetRetryDelay() + b.interval/2 + rand.N(b.interval)
}

// ResetInterval makes the next delay the shortest.
func (b *Backoff) ResetInterval() { b.interval = 0 }

// RunIfDue calls step, unless the delay after the previous one has yet to end.
func (b *Backoff) RunIfDue(step func() error) error {
	if time.Now().Before(b.stepTime) {
		return nil
	}
	defer func() { b.stepTime = time.Now().Add(b.DrawDelay()) }()
	return step()
}
