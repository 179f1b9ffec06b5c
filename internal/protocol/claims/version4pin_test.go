package claims_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func TestAddressThatIsGrantedAfterItsClaimantHasRestartedIsPinnedAtVersion4(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{Seed: 1, CIDR: "10.32.0.0/24", FoundingVersion: replica.Version4}, 3)
	cluster.RunFor(refilltest.SettleTime)
	host, owner := cluster.Hosts[0], cluster.Hosts[1]
	offset := refilltest.FindLowestFree(owner) + 9
	deliverClaim := delayClaims(cluster, owner)
	require.ErrorIs(t, host.Claim(offset).Wait().Err, allocator.ErrNotOwned)
	host.CrashKeeping(0)
	host.Start()
	cluster.RunFor(time.Second)
	deliverClaim()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return host.Node.Allocator.CountOwned(block.NewSpan(offset, offset+1)) == 1 }))
	var violation error
	if !host.Node.Allocator.CopySpace().Pinned.Contains(offset) {
		violation = fmt.Errorf("offset %d is not pinned, so an ordinary start can get it", offset)
	}
	knownbug.ExpectFailure(t, "N413", violation, "is not pinned")
}
