package docker

import (
	"net/netip"
	"sync"
)

// releaseTracker determines whether a release can be that of an earlier
// allocation of the same address. It is safe for concurrent use.
type releaseTracker struct {
	mutex sync.Mutex
	// expectedIDs holds, for each address, the oldest allocation for which Docker
	// may still send a release.
	expectedIDs map[netip.Addr]string
}

// expectRelease records that Docker may send a release for id.
func (t *releaseTracker) expectRelease(address netip.Addr, id string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.expectedIDs[address] == "" {
		t.expectedIDs[address] = id
	}
}

// consumeRelease records a release of address, and reports whether it can be
// that of another allocation than holderID.
func (t *releaseTracker) consumeRelease(address netip.Addr, holderID string) (isAmbiguous bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	expectedID := t.expectedIDs[address]
	delete(t.expectedIDs, address)
	return expectedID != holderID
}
