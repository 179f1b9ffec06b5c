package verification_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/simulator"
)

// confirmCloneOnSlowLinks returns at the clone's confirmation, when it has only its original's addresses.
func confirmCloneOnSlowLinks(t *testing.T) (cluster *simulator.Cluster, original, clone *simulator.Host) {
	cluster, original, clone = startCloneOfCutOffHost(t, simulator.Options{})
	cluster.InterceptMessage = func(message *simulator.Message) { cluster.AfterFunc(100*time.Millisecond, message.Deliver) }
	for deadline := cluster.Now() + time.Minute; clone.Node == nil || clone.Node.Verifier.Progress().Phase != verification.Confirmed; cluster.RunFor(time.Millisecond) {
		require.Less(t, cluster.Now(), deadline)
	}
	return cluster, original, clone
}

func TestCloneAllocatesNoDuplicateBeforeItsFirstGrant(t *testing.T) {
	_, original, clone := confirmCloneOnSlowLinks(t)
	require.NoError(t, findDuplicate(t, clone, original, 1))
}

func TestCloneAllocatesNoDuplicateInABurstAtItsBoot(t *testing.T) {
	cluster, original, clone := confirmCloneOnSlowLinks(t)
	startCount := int(cluster.Block.Size()) / 4
	for range startCount {
		clone.AllocateNext()
	}
	cluster.RunFor(refill.RequestTimeout)
	held := clone.Node.Allocator.CopySpace().Held
	require.Equal(t, startCount, held.Count())
	require.Zero(t, held.CopyIntersection(original.Node.Allocator.CopySpace().Held).Count())
}

func TestCloneThatRestartsBeforeItsFirstGrantAllocatesNoDuplicate(t *testing.T) {
	cluster, original, clone := confirmCloneOnSlowLinks(t)
	cluster.RunFor(50 * time.Millisecond)
	cluster.InterceptMessage = nil
	clone.Crash()
	clone.Start()
	require.NoError(t, findDuplicate(t, clone, original, 8))
}

// The host may equally be the original with a new address, so its own space must remain usable.
func TestHostWithANewEndpointRefusesNoStartWithoutAGrant(t *testing.T) {
	cluster, _, host := confirmCloneOnSlowLinks(t)
	cluster.Isolate(host)
	waitEnd := cluster.Now() + verification.GrantWaitDuration
	for range host.Node.Allocator.Counts().Free {
		deadline := max(cluster.Now(), min(cluster.Now()+refill.RequestTimeout, waitEnd)) + 10*time.Millisecond
		require.NoError(t, host.AllocateNext().Wait().Err)
		require.Less(t, cluster.Now(), deadline)
	}
}

func TestHostWithANewEndpointAllocatesAtOnceAfterARestart(t *testing.T) {
	cluster, _, host := confirmCloneOnSlowLinks(t)
	cluster.Isolate(host)
	cluster.RunFor(time.Minute)
	host.Crash()
	host.Start()
	call := host.AllocateNext().Wait()
	require.NoError(t, call.Err)
	require.Less(t, call.Latency, 10*time.Millisecond)
}

func TestFinishedGrantWaitDoesNotCoverTheNextNewEndpoint(t *testing.T) {
	cluster, _, host := confirmCloneOnSlowLinks(t)
	cluster.RunFor(time.Minute)
	moveHost(cluster, host, "next:7946")
	host.Start()
	for deadline := cluster.Now() + time.Minute; !host.Node.Verifier.IsConfirmed(); cluster.RunFor(time.Millisecond) {
		require.Less(t, cluster.Now(), deadline)
	}
	cluster.Isolate(host)
	cluster.RunFor(50 * time.Millisecond)
	host.Crash()
	host.Start()
	require.Greater(t, host.AllocateNext().Wait().Latency, 500*time.Millisecond)
}

// The image predates the adoption of the founder's range, which the clone adopts after its confirmation.
func TestCloneDefersTheAddressesThatItsImageHadNotAdopted(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	hosts := cluster.AddHosts("a", 5)
	original := hosts[4]
	cluster.RunFor(time.Second)
	hosts[0].Init()
	require.True(t, cluster.RunUntil(time.Minute, original.Node.Founder.HasVoted))
	cluster.RunFor(100 * time.Millisecond)
	require.Zero(t, original.Node.Allocator.Counts().Owned)
	image := original.Disk.CopyImage()
	require.True(t, cluster.RunUntil(time.Minute, original.IsServing))
	cluster.Isolate(original)
	original.ExcludeFromLedger()
	require.Positive(t, original.AllocateMany(int(cluster.Block.Size())))
	clone := original.Clone(image)
	clone.ExcludeFromLedger()
	require.True(t, cluster.RunUntil(time.Minute, clone.IsServing))
	require.Equal(t, original.ID(), clone.ID())
	require.NoError(t, findDuplicate(t, clone, original, 13))
}
