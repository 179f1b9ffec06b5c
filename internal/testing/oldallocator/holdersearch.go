package oldallocator

import "ringlet/internal/core/block"

// needsSearch reports whether the holder of entry may be in a namespace that only a new search of
// every thread, descriptor and mount table finds. All scans read a namespace that has been found once.
func (t ScanTicket) needsSearch(entry gatedEntry) bool {
	return entry.isUnseen && !entry.IsConfigured && entry.number > t.searchedCount
}

// markSearched follows a replayed entryPass, which shows that the release has had its search.
func (a *Allocator) markSearched(offset block.Offset) {
	if entry, isGated := a.gated.entries[offset]; isGated {
		entry.wasSearched = true
		a.gated.entries[offset] = entry
	}
}

// skipSearchForDisowned precedes the first scan. It exempts the searched releases whose addresses
// another host owns, and may allocate at any time. A grant of those is then usable.
func (a *Allocator) skipSearchForDisowned() {
	for offset, entry := range a.gated.entries {
		if entry.wasSearched && !a.owned.Contains(offset) {
			entry.isUnseen = false
			a.gated.entries[offset] = entry
		}
	}
}

// BeginSearch precedes the search of ScanTicket.IsExhaustive, which may outlast its scan. Searches must not overlap.
// The caller runs finishSearch after a success, with needsScan unless a scan has waited for the search.
func (a *Allocator) BeginSearch() (finishSearch func(needsScan bool)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	entryCount := a.gated.entryCount
	return func(needsScan bool) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.gated.searchedCount = entryCount; needsScan {
			a.postScanRequest(true)
		}
	}
}
