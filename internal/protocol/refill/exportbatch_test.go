package refill_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/protocol/refill/transfer"
	"ringlet/internal/testing/knownbug"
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

// burstAfterQuorumLoss cuts the power of most voters, starts a burst on each of bursting, and checks the exports
// that stay pending. The reports of the failed hosts still cover the site when the orders arrive.
func burstAfterQuorumLoss(t *testing.T, cluster *simulator.Cluster, matchmakers, others, bursting []*simulator.Host) error {
	voters := others[0].Node.Replica.Epoch(others[0].ID().Domain).Voters
	failed := slices.DeleteFunc(slices.Clone(others), func(host *simulator.Host) bool { return !voters.Contains(host.ID().Node) })[:len(voters)/2+1]
	for _, host := range failed {
		host.CutPower()
	}
	survivors := slices.DeleteFunc(slices.Concat(matchmakers, others), func(host *simulator.Host) bool { return slices.Contains(failed, host) })
	freeCount := 0
	for _, host := range survivors {
		freeCount += refilltest.CountFree(host)
	}
	for _, host := range bursting {
		for range refilltest.CountFree(host) + 300 {
			host.AllocateNext()
		}
	}
	cluster.RunFor(10 * time.Second)
	var pending transfer.Grant
	for _, host := range survivors {
		pending.Records = append(pending.Records, host.Node.Membership.PendingExports()...)
	}
	require.Positive(t, pending.CountAddresses(), "no export was attempted")
	if pending.CountAddresses() > freeCount/16 {
		return fmt.Errorf("%d of %d free addresses are pending, expected at most a sixteenth", pending.CountAddresses(), freeCount)
	}
	return nil
}

func TestSiteThatHasJustLostItsQuorumKeepsItsFreeAddresses(t *testing.T) {
	t.Parallel()
	cluster, matchmakers, others := startWithMatchmakers(t, "10.32.0.0/20", 30, 4)
	require.NoError(t, burstAfterQuorumLoss(t, cluster, matchmakers, others, cluster.Hosts[30:]))
}

func TestSiteThatHasJustLostItsQuorumKeepsItsFreeAddressesBesideASuspendedHost(t *testing.T) {
	t.Parallel()
	cluster, matchmakers, others := startWithMatchmakers(t, "10.32.0.0/20", 40)
	suspendHost(cluster, others[0])
	knownbug.ExpectFailure(t, "N634", burstAfterQuorumLoss(t, cluster, matchmakers, others[1:], others[:1]), "free addresses are pending")
}
