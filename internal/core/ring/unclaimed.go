package ring

// unclaimedBit of Version.Counter marks, during an import, addresses that have moved without a claim.
// A write may raise Counter by any amount, so the mark needs no field, and every release stores and relays it.
const unclaimedBit = 1 << 20

// IsUnclaimed reports whether no host has claimed the address for a container. It is valid only during an import.
func (v Version) IsUnclaimed() bool { return v.Counter == 0 || v.Counter&unclaimedBit != 0 }

// NextMarked returns the lowest version of an owner's write over v for which IsUnclaimed is isUnclaimed.
func (v Version) NextMarked(isUnclaimed bool) Version {
	next := v.Next()
	if next.IsUnclaimed() != isUnclaimed {
		next.Counter = (next.Counter | (unclaimedBit - 1)) + 1
	}
	return next
}
