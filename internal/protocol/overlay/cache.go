package overlay

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/env"
)

// expiringCache is a map that needs no timer to stay bounded. An entry lasts for
// lifetime, or until at least capacity other keys have been stored after it.
type expiringCache[Key comparable, Value any] struct {
	clock    env.Loop
	lifetime time.Duration
	capacity int

	current, previous map[Key]cacheEntry[Value]
	rotatedAt         time.Duration
}

type cacheEntry[Value any] struct {
	value    Value
	storedAt time.Duration
}

func (c *expiringCache[Key, Value]) getEntry(key Key) (value Value, found bool) {
	entry, found := c.current[key]
	if !found {
		entry, found = c.previous[key]
	}
	if !found || c.clock.Now()-entry.storedAt >= c.lifetime {
		return value, false
	}
	return entry.value, true
}

func (c *expiringCache[Key, Value]) putEntry(key Key, value Value) {
	now := c.clock.Now()
	if c.current == nil || len(c.current) >= c.capacity || now-c.rotatedAt >= c.lifetime {
		c.previous, c.current, c.rotatedAt = c.current, make(map[Key]cacheEntry[Value]), now
	}
	c.current[key] = cacheEntry[Value]{value, now}
}

func (c *expiringCache[Key, Value]) removeKey(key Key) {
	delete(c.current, key)
	delete(c.previous, key)
}

// listKeys returns the keys of the unexpired entries, in any order and possibly twice.
func (c *expiringCache[Key, Value]) listKeys() []Key {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(c.current)), maps.Keys(c.previous))
	return slices.DeleteFunc(keys, func(key Key) bool {
		_, found := c.getEntry(key)
		return !found
	})
}
