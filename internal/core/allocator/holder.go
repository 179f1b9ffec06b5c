package allocator

import (
	"fmt"
	"net/netip"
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
