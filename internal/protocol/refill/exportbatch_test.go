package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// The site has completed no export recently, and the first part that the matchmaker collects is small.
func TestBurstOfASuspendedHostWaitsForOneQuorumWrite(t *testing.T) {
	t.Parallel()
	const writeLatency = 400 * time.Millisecond
	cluster, _, others := startWithMatchmakers(t, "10.32.0.0/20", 40)
	host := others[0]
	suspendHost(cluster, host)
	intercept, resultCount := cluster.InterceptMessage, 0
	cluster.InterceptMessage = func(message *simulator.Message) {
		switch {
		case message.From == host || message.To == host:
			intercept(message)
		case message.Type == "writeAcknowledgement" && message.To.Counters["ownership.exports_written"] == 0:
			message.Deliver()
		case message.Type == "writeAcknowledgement":
			cluster.AfterFunc(writeLatency, message.Deliver)
		case message.Type == "result":
			// The first donor's grant starts a batch of its own.
			resultCount++
			cluster.AfterFunc(time.Duration(min(resultCount-1, 1))*30*time.Millisecond, message.Deliver)
		default:
			message.Deliver()
		}
	}
	startCount, startTime := refilltest.CountFree(host)+300, cluster.Now()
	require.Equal(t, startCount, host.AllocateMany(startCount))
	require.False(t, host.Node.Membership.IsEligible())
	require.Less(t, cluster.Now()-startTime, 2*writeLatency)
}
