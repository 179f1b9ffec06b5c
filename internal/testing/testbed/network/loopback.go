package network

import (
	"fmt"
	"math/rand/v2"
	"net"

	"ringlet/internal/testing/testbed/topology"
)

// ReserveLoopbackLayout picks a loopback subnet and port that no other testbed
// uses, and holds them through the returned listener. The ports are below the
// ephemeral range, so outgoing connections never occupy them.
func ReserveLoopbackLayout() (layout topology.Layout, reservation net.Listener, err error) {
	if IsInNamespace() {
		if err := EnableLoopback(); err != nil {
			return layout, nil, fmt.Errorf("enable the loopback interface: %w", err)
		}
	}
	for range 100 {
		layout = topology.Layout{LoopbackOctet: byte(1 + rand.IntN(254)), BasePort: uint16(20_000 + 2*rand.IntN(4000))}
		reservation, err = net.Listen("tcp4", fmt.Sprintf("127.%d.0.1:%d", layout.LoopbackOctet, layout.BasePort))
		if err == nil {
			return layout, reservation, nil
		}
	}
	return layout, nil, fmt.Errorf("reserve a loopback subnet: %w", err)
}
