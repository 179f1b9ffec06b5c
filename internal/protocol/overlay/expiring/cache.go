// Package expiring provides a bounded map whose entries expire.
package expiring

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/env"
)

// Capacity is the capacity of each cache.
const Capacity = 8192

// Cache is a map that needs no timer to stay bounded. An entry lasts for
// lifetime, or until at least capacity other keys have been stored after it.
type Cache[Key comparable, Value any] struct {
	Clock    env.Loop
	lifetime time.Duration
	capacity int

	current, previous map[Key]cacheEntry[Value]
	rotatedAt         time.Duration
}

type cacheEntry[Value any] struct {
	value    Value
	storedAt time.Duration
}

// NewCache returns an empty cache whose entries last for lifetime.
func NewCache[Key comparable, Value any](clock env.Loop, lifetime time.Duration) Cache[Key, Value] {
	return Cache[Key, Value]{Clock: clock, lifetime: lifetime, capacity: Capacity}
}

// GetEntry returns the value of key, unless it has expired.
func (c *Cache[Key, Value]) GetEntry(key Key) (value Value, found bool) {
	entry, found := c.current[key]
	if !found {
		entry, found = c.previous[key]
	}
	if !found || c.Clock.Now()-entry.storedAt >= c.lifetime {
		return value, false
	}
	return entry.value, true
}

// PutEntry stores value, and restarts the lifetime of key.
func (c *Cache[Key, Value]) PutEntry(key Key, value Value) {
	now := c.Clock.Now()
	if c.current == nil || len(c.current) >= c.capacity || now-c.rotatedAt >= c.lifetime {
		c.previous, c.current, c.rotatedAt = c.current, make(map[Key]cacheEntry[Value]), now
	}
	c.current[key] = cacheEntry[Value]{value, now}
}

// RemoveKey deletes the entry of key, if any.
func (c *Cache[Key, Value]) RemoveKey(key Key) {
	delete(c.current, key)
	delete(c.previous, key)
}

// ListKeys returns the keys of the unexpired entries, in any order and possibly twice.
func (c *Cache[Key, Value]) ListKeys() []Key {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(c.current)), maps.Keys(c.previous))
	return slices.DeleteFunc(keys, func(key Key) bool {
		_, found := c.GetEntry(key)
		return !found
	})
}
