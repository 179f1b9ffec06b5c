package hostnetwork

import (
	"net"
	"net/netip"
	"slices"
)

// HasLostAddress reports whether no interface has address. A bind cannot tell, because
// ip_nonlocal_bind permits any. It returns false if the interfaces cannot be read.
func HasLostAddress(address netip.Addr) bool {
	configured, err := net.InterfaceAddrs()
	return err == nil && !address.IsLoopback() && !slices.ContainsFunc(configured, func(candidate net.Addr) bool {
		network, isIP := candidate.(*net.IPNet)
		return isIP && network.IP.Equal(address.AsSlice())
	})
}
