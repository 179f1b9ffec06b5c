package transport

import (
	"sync"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/platform/wakeup"
)

// lazyDeadline limits each read or each write of a socket to env.IdleTimeout. It sets
// the socket's deadline only when that is near, because the runtime wakes for a
// deadline even after it has been postponed, which costs an idle daemon as many wake-ups as its heartbeats.
type lazyDeadline struct {
	setDeadline func(time.Time) error

	mutex     sync.Mutex
	startedAt time.Time
	isSet     bool
}

func (d *lazyDeadline) startOperation() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.startedAt = time.Now()
	if !d.isSet {
		return nil
	}
	d.isSet = false
	return d.setDeadline(time.Time{})
}

// setIfNear must run at each tick.
func (d *lazyDeadline) setIfNear() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if deadline := d.startedAt.Add(env.IdleTimeout); !d.startedAt.IsZero() && time.Until(deadline) <= wakeup.TickInterval {
		d.isSet = true
		_ = d.setDeadline(deadline) // It fails only on a closed socket.
	}
}
