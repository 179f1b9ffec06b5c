package network

import (
	"fmt"
	"math/rand/v2"
	"net"

	"ringlet/internal/testing/testbed/topology"
)

const (
	// loopbackSubnetCount leaves 127.251.0.0 and above to tests with fixed addresses.
	loopbackSubnetCount = 250
	// reservationPort is the same for every testbed, so that a listener on it reserves
	// the whole subnet. A partition drops packets by address, whatever their port.
	reservationPort = 19_999
)

// ReserveLoopbackLayout picks a loopback subnet that no other testbed uses, and
// holds it through the returned listener. The ports are below the ephemeral
// range, so outgoing connections never occupy them.
func ReserveLoopbackLayout() (layout topology.Layout, reservation net.Listener, err error) {
	if IsInNamespace() {
		if err := EnableLoopback(); err != nil {
			return layout, nil, fmt.Errorf("enable the loopback interface: %w", err)
		}
	}
	for _, index := range rand.Perm(loopbackSubnetCount) {
		layout = topology.Layout{LoopbackOctet: byte(1 + index), BasePort: uint16(20_000 + 2*rand.IntN(4000))}
		reservation, err = net.Listen("tcp4", fmt.Sprintf("127.%d.0.1:%d", layout.LoopbackOctet, reservationPort))
		if err == nil {
			return layout, reservation, nil
		}
	}
	return layout, nil, fmt.Errorf("reserve a loopback subnet: %w", err)
}
