package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/request"
	"ringlet/internal/testing/testbed/localapi"
)

func TestARequestOutlastsAPauseOfItsHost(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 3)
	host, owner := f.FindHost("a1"), f.FindHost("a2")
	address := listOwnedRanges(t, host, owner)[0].Last.Prev()
	// Within this time the request reaches its handler, and then waits for the owner.
	const deliveryTime = 100 * time.Millisecond
	for isOnSchedule := false; !isOnSchedule; address = address.Prev() {
		require.NoError(t, owner.Pause())
		startTime, replies := time.Now(), make(chan localapi.Reply, 1)
		go func() { replies <- f.startContainer(host, address) }()
		time.Sleep(deliveryTime)
		require.NoError(t, host.Pause())
		// If the test itself was delayed, the request may have used its time before the pause.
		isOnSchedule = time.Since(startTime) < 3*deliveryTime
		time.Sleep(request.Timeout)
		require.NoError(t, host.Resume())
		time.Sleep(deliveryTime)
		require.NoError(t, owner.Resume())
		isOnSchedule = isOnSchedule && time.Since(startTime) < request.Timeout+5*deliveryTime
		if reply := <-replies; isOnSchedule {
			require.Equal(t, localapi.OK, reply.Outcome, reply.Message)
		}
	}
}
