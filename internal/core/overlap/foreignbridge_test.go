package overlap_test

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/overlap"
	"ringlet/internal/testing/knownbug"
)

func TestBridgeOfAnotherAllocatorWithTheBlocksGatewayIsAFinding(t *testing.T) {
	addresses, err := block.New(netip.MustParsePrefix("172.18.0.0/16"), netip.Addr{}, nil)
	require.NoError(t, err)
	address := netip.MustParsePrefix("172.18.0.1/16")
	network := overlap.Network{Interfaces: []overlap.Interface{{Name: "br-1", Address: address}}, Routes: []netip.Prefix{address.Masked()}}
	if len(overlap.ComputeAddition(nil, block.NewPlan(addresses)).FindOverlaps(network)) == 0 {
		err = errors.New("the bridge is no finding")
	}
	knownbug.ExpectFailure(t, "N86", err, "the bridge is no finding")
}
