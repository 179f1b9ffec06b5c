package scan

import (
	"errors"
	"sync/atomic"
	"time"

	"ringlet/internal/platform/wakeup"
)

const (
	// exhaustiveSearchInterval is the longest pause between two searches.
	exhaustiveSearchInterval = time.Minute
	// searchWaitTimeout is how long a search may delay a scan.
	searchWaitTimeout = 200 * time.Millisecond
)

var errHiddenMacvlan = errors.New("a macvlan interface of this host is in a network namespace that the search of all descriptors has not reached yet")

// holderSearcher searches all threads, descriptors and mount tables beside the scans,
// because any container can make that search take minutes.
type holderSearcher struct {
	searchHolders func() error
	// hasHiddenMacvlan is netns.Scanner.HasHiddenMacvlan.
	hasHiddenMacvlan func() bool
	// beginSearch is quarantine.Quarantine.BeginSearch.
	beginSearch func() (finishSearch func(needsScan bool))
	// requests has a capacity of 1, as has each of its elements.
	requests chan chan error
	// backgroundRequests has a capacity of 1. No scan waits for such a search.
	backgroundRequests chan struct{}
	// isSlow means that the running or else the latest search has exceeded searchWaitTimeout.
	isSlow atomic.Bool
	// isRunning means that a new search must first wait for another.
	isRunning atomic.Bool
	// hasSucceeded means that some search has ended without an error.
	hasSucceeded atomic.Bool
}

func (h *holderSearcher) runSearches(stopped <-chan struct{}) {
	// The first search waits for a scan, before which the allocator may not exist.
	for timeout := (<-chan time.Time)(nil); ; timeout = time.After(exhaustiveSearchInterval) {
		result, needsScan := make(chan error, 1), false
		select {
		case <-stopped:
			return
		case result = <-h.requests:
		case <-h.backgroundRequests:
			needsScan = true
		case <-timeout:
		}
		startTime, finishSearch := time.Now(), h.beginSearch()
		h.isRunning.Store(true)
		err := h.searchHolders()
		h.isRunning.Store(false)
		if wasSlow := h.isSlow.Swap(time.Since(startTime) > searchWaitTimeout); err == nil {
			h.hasSucceeded.Store(true)
			finishSearch(wasSlow || needsScan)
		}
		result <- err
	}
}

// requestSearch ensures that a search begins after this call, and that a scan follows it.
func (h *holderSearcher) requestSearch() {
	wakeup.SendSignal(h.backgroundRequests)
}

// awaitNeededSearch is awaitSearch, but fails while only the first search can find a namespace that is known to exist.
// No unprivileged process can attach an interface to the host's, so none can cause that wait.
func (h *holderSearcher) awaitNeededSearch() (isPending bool, err error) {
	if isPending, err = h.awaitSearch(); isPending && !h.hasSucceeded.Load() && h.hasHiddenMacvlan() {
		err = errHiddenMacvlan
	}
	return isPending, err
}

// awaitSearch ensures that a search begins after this call, and waits for it unless searches are slow.
func (h *holderSearcher) awaitSearch() (isPending bool, _ error) {
	result, timeout := make(chan error, 1), searchWaitTimeout
	select {
	case <-h.backgroundRequests: // This search replaces it.
	default:
	}
	if h.isRunning.Load() {
		timeout += searchWaitTimeout
	}
	select {
	case h.requests <- result:
	default:
		return true, nil
	}
	if !h.isSlow.Load() {
		select {
		case err := <-result:
			return false, err
		case <-time.After(timeout):
			h.isSlow.Store(true)
		}
	}
	return true, nil
}
