package claims_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// version2SpaceRequest is the urgent direct request of commit cc51cfe.
type version2SpaceRequest struct {
	Recipient      ownership.Recipient `cbor:"2,keyasint"`
	Count          uint32              `cbor:"3,keyasint"`
	UrgentCount    uint32              `cbor:"4,keyasint"`
	AcceptsDelayed bool                `cbor:"5,keyasint"`
}

func TestOlderRequesterGetsAReleasedStaticAddress(t *testing.T) {
	// IsLarge omits the interception of messages, which the requests bypass.
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{Seed: 1, FoundingVersion: replica.Version2, IsLarge: true}, 2)
	donor, requester := cluster.Hosts[0], cluster.Hosts[1]
	require.NoError(t, donor.Claim(refilltest.FindLowestFree(donor)).Wait().Err)
	require.Equal(t, pinTestUsableCount-1, requester.AllocateMany(pinTestUsableCount-1))
	donor.ReleaseAll()
	cluster.RunFor(refilltest.SettleTime)
	require.Equal(t, 1, donor.Node.Allocator.Counts().Pinned)
	for range 5 {
		requester.RunOnLoop("request space", func() {
			self, _ := requester.Node.Ownership.DescribeSelf()
			requester.Node.Overlay.Send(donor.ID().Node, messaging.KindSpaceRequest, version2SpaceRequest{self, 1, 1, true})
		})
		cluster.RunFor(time.Second)
	}
	var violation error
	if count := donor.Node.Allocator.Counts().Pinned; count > 0 {
		violation = fmt.Errorf("the donor has kept %d free static address after 5 urgent requests", count)
	}
	knownbug.ExpectFailure(t, "N418", violation)
}
