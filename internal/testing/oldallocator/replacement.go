package oldallocator

// ReleaseForClaim releases holder, whose address claimantID asks for. It does nothing if holder
// has been requested again, or if anything but holder and the gate would refuse that claim.
func (a *Allocator) ReleaseForClaim(holder Allocation, claimantID string) (isReleased bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	current := a.byID[holder.ID]
	if current == nil || current.Revision != holder.Revision {
		return false
	}
	if a.byID[claimantID] != nil || a.mode == Closed || !a.owned.Contains(holder.Offset) || a.Plan().IsReserved(holder.Offset) {
		return false
	}
	a.releaseAllocation(current)
	return true
}
