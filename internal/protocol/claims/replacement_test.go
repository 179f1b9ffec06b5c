package claims_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/protocol/refill/refilltest"
)

// The gate claims an address that a container has configured without a request.
func TestOnlyAContainersClaimReplacesARemoteHolder(t *testing.T) {
	for _, mayReplace := range []bool{false, true} {
		cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
		owner, hasSoughtLeaks := cluster.Hosts[0], false
		owner.Node.Claims.SetLeakRelease(func(_ []block.Offset, done func()) {
			hasSoughtLeaks = true
			done()
		})
		var claimErr error
		offset, claimant := owner.AllocateNext().Wait().Result, cluster.Hosts[1]
		claimant.Node.Enqueue(refill.Request{Request: allocator.Request{ID: "new", IsClaim: true, Offset: offset}, MayReplace: mayReplace,
			Deadline: cluster.Now() + refill.RequestTimeout, Done: func(_ allocator.Allocation, err error) { claimErr = err }})
		cluster.RunFor(refill.RequestTimeout)
		require.ErrorIs(t, claimErr, allocator.ErrAddressInUse)
		require.Equal(t, mayReplace, hasSoughtLeaks)
	}
}
