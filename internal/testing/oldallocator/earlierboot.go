package oldallocator

// RestoreBoots sets the Boot of the allocation of each ID, for a log of cluster version 1, which records none.
func (a *Allocator) RestoreBoots(boots map[string]Boot) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for id, boot := range boots {
		if allocation := a.byID[id]; allocation != nil {
			allocation.Boot = boot
		}
	}
}

// SetRequestObserver calls observe, with the allocator locked, before any new or repeated allocation is returned.
func (a *Allocator) SetRequestObserver(observe func(id string)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.observeRequest = observe
}
