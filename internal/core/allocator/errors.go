package allocator

import (
	"errors"
	"fmt"
	"net/netip"

	"ringlet/internal/advice"
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/hold"
)

// Errors of Allocate.
var (
	// ErrNotReady means that the Mode forbids the request.
	ErrNotReady = errors.New("the host is not ready to allocate")
	// ErrNoSpace means that the host has no free address.
	ErrNoSpace = errors.New("the host has no free address")
	// ErrNotOwned means that the host has not adopted the requested address.
	ErrNotOwned = errors.New("the host does not own the address")
	// ErrAddressInUse means that another ID holds the requested address.
	ErrAddressInUse = errors.New("the address is in use")
	// ErrIDInUse means that the ID already holds a different address.
	ErrIDInUse = errors.New("the ID already holds another address")
	// ErrReserved means that the requested address is never allocated.
	ErrReserved = errors.New("the address is never allocated")
	// ErrGated means that a scan may change the result. It comes with ErrNoSpace, with
	// ErrAddressInUse if the latest scan found the address, or else with ErrNotReady.
	ErrGated = errors.New("it stays unused")

	errUnscanned       = fmt.Errorf("%w: %w until the first complete namespace scan has ended", ErrNotReady, ErrGated)
	errOnlyQuarantined = fmt.Errorf("%w, and has a released one, but %w while an interface may have it",
		ErrNoSpace, ErrGated)
)

// explainHold returns the error of a named request for offset that a hold of reason refuses.
func (a *Allocator) explainHold(reason hold.Reason, offset block.Offset) error {
	address := a.Plan().ToAddress(offset)
	formerID, isStarting := a.quarantined.FindStartingHolder(offset)
	switch {
	case reason == hold.Reserved:
		role := describeReserved(address, a.Plan().FindEntry(offset).Block)
		return fmt.Errorf("%w: %s is %s", ErrReserved, address, role)
	case reason == hold.Allocated:
		return fmt.Errorf("%w: %q holds %s%s", ErrAddressInUse, a.byOffset[offset].ID, address, formatHolderName(a.byOffset[offset].Name))
	case reason == hold.Shared:
		reservation, _ := a.Plan().LookupReservation(offset)
		return fmt.Errorf("%w: %s was found on an interface of a host, "+
			"so no container gets it until the reservation of %s has ended", ErrAddressInUse, address, reservation.Prefix)
	case reason == hold.ListedHolder:
		return fmt.Errorf("%w: host %q has reported an allocation or an interface with %s",
			ErrAddressInUse, a.listedHolders[offset], address)
	case reason == hold.Cleanup:
		return advice.CausePortMapping.Errorf("%w %s: %w until the published ports of its former container are removed",
			ErrNotReady, address, ErrGated)
	case reason == hold.PoolChange:
		return explainChangingRange(a.Plan().LookupPool(offset))
	case reason != hold.Quarantined:
		panic(fmt.Sprintf("allocator: the hold %q refuses offset %d, but has no error", reason, offset))
	case a.quarantined.AwaitsFirstScan():
		return errUnscanned
	case a.quarantined.IsConfigured(offset) && isStarting:
		return fmt.Errorf("%w: %s was released while %q may still have been starting, so %w for up to 30 s; retry",
			ErrAddressInUse, address, formerID, ErrGated)
	case a.quarantined.IsConfigured(offset):
		return advice.CauseAddressOnInterface.Errorf("%w: %s is on an interface of this host, so %w",
			ErrAddressInUse, address, ErrGated)
	default:
		return fmt.Errorf("%w %s: %w until a scan shows that no interface has it; retry shortly",
			ErrNotReady, address, ErrGated)
	}
}

func describeReserved(address netip.Addr, addresses block.Block) string {
	switch {
	case address == addresses.Gateway:
		return "the gateway of " + addresses.Prefix.String()
	case address == addresses.Prefix.Addr():
		return "the network address of " + addresses.Prefix.String()
	case !addresses.Prefix.Contains(address.Next()):
		return "the broadcast address of " + addresses.Prefix.String()
	default:
		return "reserved or excluded"
	}
}

// DescribeHolder returns the quoted id for a message, after the quoted name if there is one.
func DescribeHolder(name, id string) string {
	if name == "" {
		return fmt.Sprintf("%q", id)
	}
	return fmt.Sprintf("%q (%q)", name, id)
}

// unallocatedHolder stands for the ID of a quarantined address that a scan has found.
const unallocatedHolder = "an interface without an allocation"

// RemoteHolderError is the ErrAddressInUse of an address that another host has allocated.
type RemoteHolderError struct {
	ID, Name, HostName string
	Address            netip.Addr
}

func (e *RemoteHolderError) Error() string {
	return fmt.Sprintf("%v: %q on host %q holds %s%s", ErrAddressInUse, e.ID, e.HostName, e.Address, formatHolderName(e.Name))
}

// formatHolderName returns the end of a message about an allocation with the given name, which may be empty.
func formatHolderName(name string) string {
	if name == "" {
		return ""
	}
	return fmt.Sprintf(" for %q", name)
}

func (e *RemoteHolderError) Unwrap() error { return ErrAddressInUse }

// IsHostInterface reports whether the allocation is for an address of hosts' own interfaces.
func (e *RemoteHolderError) IsHostInterface() bool {
	return container.GetDefaultKind(e.ID) == container.KindHostInterface
}
