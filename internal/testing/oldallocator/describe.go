package oldallocator

import (
	"fmt"

	"ringlet/internal/core/block"
)

// DescribeHolder returns the quoted id for a message, after the quoted name if there is one.
func DescribeHolder(name, id string) string {
	if name == "" {
		return fmt.Sprintf("%q", id)
	}
	return fmt.Sprintf("%q (%q)", name, id)
}

// explainReserved returns the ErrReserved of offset.
func (a *Allocator) explainReserved(offset block.Offset) error {
	address, addresses := a.Plan().ToAddress(offset), a.Plan().FindEntry(offset).Block
	role := "reserved or excluded"
	switch {
	case address == addresses.Gateway:
		role = "the gateway of " + addresses.Prefix.String()
	case address == addresses.Prefix.Addr():
		role = "the network address of " + addresses.Prefix.String()
	case !addresses.Prefix.Contains(address.Next()):
		role = "the broadcast address of " + addresses.Prefix.String()
	}
	return fmt.Errorf("%w: %s is %s", ErrReserved, address, role)
}
