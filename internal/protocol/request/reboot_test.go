package request_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/simulator"
)

func TestRefusalOfAnUnconfirmedHostNamesThatCause(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	host := sites[0][0]
	cluster.Isolate(host)
	host.Reboot()
	cluster.RunFor(2 * verification.PeerTimeout)
	host.AllocateMany(host.Node.Allocator.Counts().Free)
	for expected, call := range map[error]*simulator.Call[block.Offset]{
		allocator.ErrNoSpace:  host.Allocate("web"),
		allocator.ErrNotOwned: host.Claim(sites[0][1].Node.Allocator.CopySpace().Ready.Maximum()),
	} {
		require.ErrorIs(t, call.Wait().Err, expected)
		require.ErrorContains(t, call.Err, "no peer has confirmed the host's state")
	}
}
