package claims_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func TestBurstWaitsForAPeerInsteadOfTakingAPinnedAddress(t *testing.T) {
	cluster, host, _, offset := startWithReleasedClaim(t)
	cluster.RunFor(time.Minute)
	for _, peer := range cluster.Hosts[1:] {
		peer.Pause()
		cluster.AfterFunc(700*time.Millisecond, peer.Resume)
	}
	count := refilltest.CountFree(host) + 20
	require.Equal(t, count, host.AllocateMany(count))
	require.NoError(t, host.Claim(offset).Wait().Err)
}

func TestSubnetRequestWaitsForAPeerInsteadOfTakingAPinnedAddress(t *testing.T) {
	cluster, host, _, offset := startWithReleasedClaim(t)
	cluster.RunFor(3 * time.Second)
	require.NoError(t, host.AllocateIn(block.NewSpan(offset-4, offset+4)).Wait().Err)
	require.NoError(t, host.Claim(offset).Wait().Err)
}

func TestHostWithManyPinnedAddressesOrdersSpaceInTime(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	host := cluster.Hosts[0]
	for range 40 {
		require.NoError(t, host.Claim(refilltest.FindLowestFree(host)).Wait().Err)
		cluster.RunFor(time.Second)
	}
	host.ReleaseAll()
	for range 150 {
		cluster.RunFor(time.Second)
		require.NoError(t, host.AllocateNext().Wait().Err)
	}
	require.Equal(t, 40, host.Node.Allocator.Counts().Pinned)
	require.Zero(t, host.Counters["refill.requests_waited"])
}

func TestIsolatedHostServesAPinnedAddressAtOnce(t *testing.T) {
	cluster, host, _, _ := startWithReleasedClaim(t)
	host.Kernel.Configured.Add(host.AllocateNext().Wait().Result)
	host.ReleaseAll()
	cluster.Isolate(host)
	cluster.RunFor(time.Minute)
	for range refilltest.CountFree(host) {
		call := host.AllocateNext().Wait()
		require.NoError(t, call.Err)
		require.Less(t, call.Latency, 10*time.Millisecond)
	}
}

func TestAddressThatIsGrantedAfterItsClaimHasTimedOutIsPinned(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	host, owner := cluster.Hosts[0], cluster.Hosts[1]
	offset := refilltest.FindLowestFree(owner) + 9
	owner.Pause()
	require.ErrorIs(t, host.Claim(offset).Wait().Err, allocator.ErrNotOwned)
	owner.Resume()
	cluster.RunFor(time.Second)
	require.Equal(t, 150, host.AllocateMany(150))
	host.Reboot()
	cluster.RunFor(time.Minute)
	require.Equal(t, []block.Offset{offset}, host.Node.Allocator.CopySpace().Pinned.ToArray())
}

func TestAddressThatIsGrantedAfterItsClaimantHasRestartedIsPinned(t *testing.T) {
	for name, test := range map[string]struct {
		takesSnapshot bool
		// grantDelay is the time from the claimant's restart to the grant. Without it, the grant precedes the restart.
		grantDelay time.Duration
	}{
		"grant while the claimant is down": {},
		"snapshot":                         {takesSnapshot: true, grantDelay: time.Second},
		"grant after a day":                {grantDelay: allocator.PinLifetime + time.Hour},
	} {
		// Below version 6 the grant has no pin of its own.
		for _, version := range []replica.Version{replica.Version4, replica.Version5, replica.Version6} {
			t.Run(fmt.Sprint(name, " at version ", version), func(t *testing.T) {
				cluster, _ := simulator.NewBootstrapped(t, simulator.Options{Seed: 1, CIDR: "10.32.0.0/24", FoundingVersion: version}, 3)
				cluster.RunFor(refilltest.SettleTime)
				host, owner := cluster.Hosts[0], cluster.Hosts[1]
				offset := refilltest.FindLowestFree(owner) + 9
				deliverClaim := delayClaims(cluster, owner)
				require.ErrorIs(t, host.Claim(offset).Wait().Err, allocator.ErrNotOwned)
				if test.takesSnapshot {
					host.Disk.RequestSnapshot()
					cluster.RunFor(time.Second)
				}
				host.CrashKeeping(0)
				if test.grantDelay > 0 {
					host.Start()
					cluster.RunFor(test.grantDelay)
				}
				deliverClaim()
				cluster.RunFor(time.Second)
				if !host.IsRunning() {
					host.Start()
				}
				cluster.RunFor(time.Minute)
				require.Equal(t, 1, host.Node.Allocator.CountOwned(block.NewSpan(offset, offset+1)))
				require.Equal(t, 150, host.AllocateMany(150))
				require.NoError(t, host.Claim(offset).Wait().Err)
			})
		}
	}
}

// delayClaims withholds each claim. The returned function delivers the first one to owner.
func delayClaims(cluster *simulator.Cluster, owner *simulator.Host) (deliverClaim func()) {
	var claims []func()
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindClaimRequest {
			claims = append(claims, message.Deliver)
		} else {
			message.Deliver()
		}
	}
	return func() { owner.RunOnLoop("receive the claim", claims[0]) }
}

func TestPinnedGrantNeedsNoDurableClaim(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	host, owner := cluster.Hosts[0], cluster.Hosts[1]
	require.NoError(t, host.AllocateNext().Wait().Err)
	offset := refilltest.FindLowestFree(owner) + 9
	host.Disk.SetHung(true)
	host.Claim(offset)
	cluster.RunFor(500 * time.Millisecond)
	require.Equal(t, host.ID(), owner.Node.Replica.Ring().Lookup(offset).Owner)
	host.CrashKeeping(0)
	host.Disk.SetHung(false)
	host.Start()
	cluster.RunFor(time.Minute)
	require.True(t, host.Node.Allocator.HasHold(hold.Pinned, offset))
	require.Equal(t, 150, host.AllocateMany(150))
	require.NoError(t, host.Claim(offset).Wait().Err)
}

// Below cluster version 6, only the claimant's log says that the grant is pinned.
func TestStaticClaimReachesNoOwnerBeforeItIsDurable(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{Seed: 1, CIDR: "10.32.0.0/24", FoundingVersion: replica.Version5}, 3)
	cluster.RunFor(refilltest.SettleTime)
	host, owner := cluster.Hosts[0], cluster.Hosts[1]
	// This allocation syncs the log, because an earlier entry that is not durable would hold the claim too.
	require.NoError(t, host.AllocateNext().Wait().Err)
	offset := refilltest.FindLowestFree(owner) + 9
	host.Disk.SetHung(true)
	host.Claim(offset)
	cluster.RunFor(500 * time.Millisecond)
	require.Equal(t, owner.ID(), owner.Node.Replica.Ring().Lookup(offset).Owner)
}

func TestRefusedClaimPinsNothingAtALaterRefill(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	host, owner := cluster.Hosts[0], cluster.Hosts[1]
	offset := owner.AllocateNext().Wait().Result
	require.ErrorIs(t, host.Claim(offset).Wait().Err, allocator.ErrAddressInUse)
	owner.ReleaseAll()
	cluster.RunFor(time.Minute)
	for host.AllocateNext().Wait().Err == nil {
		cluster.RunFor(time.Second)
		require.False(t, host.Node.Allocator.HasHold(hold.Pinned, offset))
	}
	require.Equal(t, 1, host.Node.Allocator.CountOwned(block.NewSpan(offset, offset+1)))
}

func TestReplyToAnEarlierClaimFailsNoLaterOne(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	host, owner := cluster.Hosts[0], cluster.Hosts[1]
	offset := owner.AllocateNext().Wait().Result
	var deliverReply func()
	cluster.InterceptMessage = func(message *simulator.Message) {
		switch {
		case message.Kind == messaging.KindClaimReply && deliverReply == nil:
			deliverReply = message.Deliver
		case message.Kind == messaging.KindClaimRequest && deliverReply != nil:
			host.RunOnLoop("receive the late reply", deliverReply)
			fallthrough
		default:
			message.Deliver()
		}
	}
	first := host.Claim(offset)
	cluster.RunFor(50 * time.Millisecond)
	owner.ReleaseAll()
	cluster.RunFor(50 * time.Millisecond)
	require.NoError(t, host.Claim(offset).Wait().Err)
	require.ErrorIs(t, first.Err, allocator.ErrAddressInUse)
}

func TestClaimWaitsForADistantOwner(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3, 3)
	host, owner := cluster.Hosts[0], cluster.Hosts[4]
	cluster.RunFor(time.Minute)
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindClaimRequest {
			cluster.AfterFunc(time.Second, func() { owner.RunOnLoop("receive the claim", message.Deliver) })
		} else {
			message.Deliver()
		}
	}
	require.NoError(t, host.Claim(refilltest.FindLowestFree(owner)).Wait().Err)
}

// A waiting request for a subnet is served directly after the adoption.
func TestStartBetweenAdoptionAndClaimLeavesTheClaimedAddress(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	host := cluster.Hosts[0]
	offset := refilltest.FindLowestFree(cluster.Hosts[1]) + 9
	call := host.Claim(offset)
	host.AllocateIn(block.NewSpan(offset, offset+1))
	require.NoError(t, call.Wait().Err)
}

func TestClaimThatHasTimedOutPinsNothingAtAMuchLaterRefill(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	host, owner := cluster.Hosts[0], cluster.Hosts[1]
	offset := refilltest.FindLowestFree(owner) + 9
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind != messaging.KindClaimRequest {
			message.Deliver()
		}
	}
	require.ErrorIs(t, host.Claim(offset).Wait().Err, allocator.ErrNotOwned)
	cluster.RunFor(allocator.PinLifetime)
	for host.AllocateNext().Wait().Err == nil {
		cluster.RunFor(time.Second)
		require.False(t, host.Node.Allocator.HasHold(hold.Pinned, offset))
	}
	require.Equal(t, 1, host.Node.Allocator.CountOwned(block.NewSpan(offset, offset+1)))
}

func TestUnreserveKeepsEveryPin(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	host := cluster.Hosts[0]
	stopped := refilltest.FindLowestFree(host)&^1 + 2
	running, outside := stopped+1, stopped+2
	prefix := netip.PrefixFrom(host.Node.Replica.Plan().ToAddress(stopped), 31)
	require.NoError(t, host.ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: prefix, IsStatic: true}}).Wait().Err)
	require.NoError(t, host.Claim(stopped).Wait().Err)
	require.NoError(t, host.Claim(outside).Wait().Err)
	host.ReleaseAll()
	require.NoError(t, host.Claim(running).Wait().Err)
	cluster.RunFor(time.Minute)
	require.NoError(t, host.ChangePlan(block.Change{Unreserved: prefix}).Wait().Err)
	host.ReleaseAll()
	for _, prepareRestart := range []func(){func() {}, host.Disk.RequestSnapshot, func() {}} {
		prepareRestart()
		cluster.RunFor(time.Minute)
		require.Equal(t, []block.Offset{stopped, running, outside}, host.Node.Allocator.CopySpace().Pinned.ToArray())
		host.Reboot()
	}
}

// measureFormerlyStaticStart returns the latency of a start that needs an address whose static reservation ended idleDuration ago.
func measureFormerlyStaticStart(t *testing.T, idleDuration time.Duration) time.Duration {
	cluster := refilltest.StartCluster(t, "10.32.0.0/26", 3)
	host := cluster.Hosts[0]
	offset := refilltest.FindLowestFree(host)
	prefix := netip.PrefixFrom(host.Node.Replica.Plan().ToAddress(offset), 32)
	require.NoError(t, host.ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: prefix, IsStatic: true}}).Wait().Err)
	require.NoError(t, host.Claim(offset).Wait().Err)
	host.ReleaseAll()
	require.Less(t, host.AllocateMany(64), 64)
	require.NoError(t, host.ChangePlan(block.Change{Unreserved: prefix}).Wait().Err)
	cluster.RunFor(idleDuration)
	call := host.AllocateNext().Wait()
	require.NoError(t, call.Err)
	require.Equal(t, offset, call.Result)
	return call.Latency
}

func TestStartThatNeedsAFormerlyStaticAddressDoesNotWait(t *testing.T) {
	require.Less(t, measureFormerlyStaticStart(t, allocator.PinLifetime), 10*time.Millisecond)
}

func TestStartThatNeedsARecentlyStaticAddressDoesNotWait(t *testing.T) {
	var violation error
	if latency := measureFormerlyStaticStart(t, time.Minute); latency > 100*time.Millisecond {
		violation = fmt.Errorf("the start took %s, expected at most 100ms", latency)
	}
	knownbug.ExpectFailure(t, "N247", violation, "expected at most 100ms")
}

func TestRefusalOfAnEarlierClaimKeepsThePinOfALaterOne(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	host, owner := cluster.Hosts[0], cluster.Hosts[1]
	offset := owner.AllocateNext().Wait().Result
	var deliverReply func()
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindClaimReply && deliverReply == nil {
			deliverReply = message.Deliver
		} else {
			message.Deliver()
		}
	}
	first := host.Claim(offset)
	cluster.RunFor(50 * time.Millisecond)
	owner.ReleaseAll()
	cluster.RunFor(50 * time.Millisecond)
	owner.Pause()
	second := host.Claim(offset)
	cluster.RunFor(50 * time.Millisecond)
	host.RunOnLoop("receive the late reply", deliverReply)
	require.ErrorIs(t, first.Wait().Err, allocator.ErrAddressInUse)
	require.ErrorIs(t, second.Wait().Err, allocator.ErrNotOwned)
	owner.Resume()
	cluster.RunFor(time.Second)
	require.Equal(t, []block.Offset{offset}, host.Node.Allocator.CopySpace().Pinned.ToArray())
}

func TestLateGrantIsPinnedInsideALargerRange(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	host, owner := cluster.Hosts[0], cluster.Hosts[1]
	offset := refilltest.FindLowestFree(owner) + 9
	delayClaims(cluster, owner)
	require.ErrorIs(t, host.Claim(offset).Wait().Err, allocator.ErrNotOwned)
	cluster.RunFor(time.Hour)
	owner.RunOnLoop("grant a range", func() {
		recipient, _ := host.Node.Ownership.DescribeSelf()
		owner.Node.Ownership.Transfer([]block.Span{block.NewSpan(offset-2, offset+2)}, recipient, func(ring.Records) {})
	})
	cluster.RunFor(time.Second)
	require.Equal(t, []block.Offset{offset}, host.Node.Allocator.CopySpace().Pinned.ToArray())
}

// startBurstWithPausedPeers makes over 20 starts wait on host, and pauses its peers for delay.
func startBurstWithPausedPeers(cluster *simulator.Cluster, host *simulator.Host, delay time.Duration) {
	cluster.RunFor(time.Minute)
	for _, peer := range cluster.Hosts[1:] {
		peer.Pause()
		cluster.AfterFunc(delay, peer.Resume)
	}
	for range refilltest.CountFree(host) + 20 {
		host.AllocateNext()
	}
}

func TestPauseOfWaitingStartsLeavesThePinnedAddress(t *testing.T) {
	// The later pause follows the answer that no source is in reach.
	for _, pausedAt := range []time.Duration{20 * time.Millisecond, 700 * time.Millisecond} {
		cluster, host, _, offset := startWithReleasedClaim(t)
		startBurstWithPausedPeers(cluster, host, pausedAt+2*time.Second+time.Millisecond)
		cluster.RunFor(pausedAt)
		host.Pause()
		cluster.RunFor(2 * time.Second)
		host.Resume()
		cluster.RunFor(time.Second)
		require.True(t, host.Node.Allocator.HasHold(hold.Pinned, offset), "paused at %s", pausedAt)
		require.NoError(t, host.Claim(offset).Wait().Err, "paused at %s", pausedAt)
	}
}
