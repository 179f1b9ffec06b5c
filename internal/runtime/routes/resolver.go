package routes

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const maxConcurrentLookups = 32

// resolver looks up the host names of endpoints in the background. A name keeps
// its last address while lookups fail, so that DNS cannot delay or delete a route.
type resolver struct {
	ctx        context.Context
	cancel     context.CancelFunc
	notify     func()
	slots      *semaphore.Weighted
	goroutines sync.WaitGroup

	mutex   sync.Mutex
	entries map[string]*resolvedName
	changed map[string]bool
}

type resolvedName struct {
	address netip.Addr
	// isUsed means that the name was asked for since the last expireNames.
	isUsed, isLookupRunning bool
}

// newResolver returns a resolver that calls notify when an endpoint's address has changed.
func newResolver(parent context.Context, notify func()) *resolver {
	ctx, cancel := context.WithCancel(parent)
	return &resolver{ctx: ctx, cancel: cancel, notify: notify, slots: semaphore.NewWeighted(maxConcurrentLookups), entries: map[string]*resolvedName{}}
}

func (r *resolver) stopLookups() {
	r.cancel()
	r.goroutines.Wait()
}

// getAddress returns the zero address if endpoint is empty, or has not resolved yet.
func (r *resolver) getAddress(endpoint string) netip.Addr {
	host, _, _ := net.SplitHostPort(endpoint)
	if address, err := netip.ParseAddr(host); err == nil || host == "" {
		return address.Unmap()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry := r.entries[endpoint]
	if entry == nil {
		entry = &resolvedName{}
		r.entries[endpoint] = entry
	}
	if !entry.isUsed && !entry.isLookupRunning {
		entry.isLookupRunning = true
		r.goroutines.Go(func() { r.recordAddresses(endpoint, entry, r.lookUpHost(host)) })
	}
	entry.isUsed = true
	return entry.address
}

// lookUpHost retries until the next audit is near, and then returns nil.
func (r *resolver) lookUpHost(host string) []netip.Addr {
	for delay := retryDelay; delay < auditInterval && r.slots.Acquire(r.ctx, 1) == nil; delay *= 2 {
		addresses, err := net.DefaultResolver.LookupNetIP(r.ctx, "ip", host)
		if r.slots.Release(1); err == nil {
			return addresses
		}
		select {
		case <-time.After(delay):
		case <-r.ctx.Done():
		}
	}
	return nil
}

func (r *resolver) recordAddresses(endpoint string, entry *resolvedName, addresses []netip.Addr) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry.isLookupRunning = false
	if len(addresses) == 0 || slices.ContainsFunc(addresses, func(address netip.Addr) bool { return address.Unmap() == entry.address }) {
		return
	}
	if r.changed == nil {
		r.changed = map[string]bool{}
	}
	entry.address, r.changed[endpoint] = addresses[0].Unmap(), true
	r.notify()
}

// expireNames makes the next getAddress of each name look it up again, and forgets the unused names.
func (r *resolver) expireNames() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.entries, func(_ string, entry *resolvedName) bool { return !entry.isUsed })
	for _, entry := range r.entries {
		entry.isUsed = false
	}
}

// collectEndpoints returns the endpoints that getAddress has looked up. The result is never nil.
func (r *resolver) collectEndpoints() map[string]bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	endpoints := make(map[string]bool, len(r.entries))
	for endpoint := range r.entries {
		endpoints[endpoint] = true
	}
	return endpoints
}

// takeChangedEndpoints returns the endpoints whose address has changed since its last call.
func (r *resolver) takeChangedEndpoints() (changed map[string]bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	changed, r.changed = r.changed, nil
	return changed
}
