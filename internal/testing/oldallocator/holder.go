package oldallocator

import (
	"fmt"
	"maps"
	"net/netip"

	"ringlet/internal/core/block"
)

// RemoteHolderError is the ErrAddressInUse of an address that another host has allocated.
type RemoteHolderError struct {
	ID, HostName string
	Address      netip.Addr
}

func (e *RemoteHolderError) Error() string {
	return fmt.Sprintf("%v: %q on host %q holds %s", ErrAddressInUse, e.ID, e.HostName, e.Address)
}

func (e *RemoteHolderError) Unwrap() error { return ErrAddressInUse }

// IsHostInterface reports whether the allocation is for an address of hosts' own interfaces.
func (e *RemoteHolderError) IsHostInterface() bool { return getDefaultKind(e.ID) == KindHostInterface }

// unallocatedHolder stands for the ID of a gated address that a scan has found.
const unallocatedHolder = "an interface without an allocation"

// IsUnallocated reports whether the owner has the address on an interface, but has not allocated it.
func (e *RemoteHolderError) IsUnallocated() bool { return e.ID == unallocatedHolder }

// SetListedHolders replaces the addresses that other hosts use without owning them, and takes ownership of hostNames.
// No later request gets one of them, but the host can transfer it. It runs on the event loop, and is not durable.
func (a *Allocator) SetListedHolders(hostNames map[block.Offset]string) {
	if maps.Equal(a.listedHolders, hostNames) {
		return
	}
	a.mutex.Lock()
	a.listedHolders = hostNames
	a.mutex.Unlock()
	a.updateUnavailable(a.Plan())
}

// checkListedHolder permits a claim that only records an address which the interface of id already has.
func (a *Allocator) checkListedHolder(id string, offset block.Offset) error {
	if hostName, isListed := a.listedHolders[offset]; isListed && a.gated.claimants[offset] != id {
		return fmt.Errorf("%w: host %q has reported an allocation or an interface with %s", ErrAddressInUse, hostName, a.Plan().ToAddress(offset))
	}
	return nil
}
