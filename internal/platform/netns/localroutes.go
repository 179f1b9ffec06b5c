package netns

import (
	"errors"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// completeAddresses repairs the addresses of entry after every dump of them was interrupted.
//
// The kernel resumes a dump of addresses by position, so a deletion can make it skip one.
// It resumes a dump of IPv4 routes by destination, and each address has a local route. A dump of
// IPv6 routes is resumed by position too, but in another order.
func (e *indexEntry) completeAddresses(family uint8, buffer []byte) {
	var routed []interfaceAddress
	err := e.useSocket(buffer, func(socket routeSocket) (err error) {
		payload := make([]byte, unix.SizeofRtMsg)
		payload[0] = family
		routed, err = dumpObjects(socket, unix.RTM_GETROUTE, payload, parseLocalRoute)
		return err
	})
	distinct := map[interfaceAddress]bool{}
	for _, address := range slices.Concat(e.addresses, routed) {
		if address.IsValid() && address.linkIndex != 0 {
			distinct[address] = true
		}
	}
	e.addresses, e.mayLackAddresses = slices.Collect(maps.Keys(distinct)), err != nil && !errors.Is(err, rtnetlink.ErrInterrupted)
}

// parseLocalRoute returns the zero value unless the kernel has added the route for an address.
func parseLocalRoute(message rtnetlink.Attributes) interfaceAddress {
	const protocolIndex, typeIndex = 5, 7 // In struct rtmsg.
	if message[protocolIndex] != unix.RTPROT_KERNEL || message[typeIndex] != unix.RTN_LOCAL {
		return interfaceAddress{}
	}
	attributes := message[unix.SizeofRtMsg:]
	return interfaceAddress{Addr: attributes.FindAddress(unix.RTA_DST), linkIndex: attributes.FindUint32(unix.RTA_OIF)}
}
