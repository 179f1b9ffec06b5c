package daemon_test

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/protocol/planning"
	"ringlet/internal/testing/knownbug"
)

func TestRefusedAuxiliaryAddressIsUnreservedWhileAHostIsSilent(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, "10.32.0.0/24", "a-1", "a-2", "a-3")
	address := hosts[0].MustAllocate("container")
	hosts[2].Stop()
	err := hosts[0].Daemon.ReserveAuxiliaryAddress(address)
	require.ErrorIs(t, err, allocator.ErrAddressInUse)
	require.False(t, hosts[0].Daemon.IsReserved(address), "%v", err)
}

// checkReservedAfterInterruptedUnreserve requests a reserved auxiliary address while the
// voter holds a proposal to unreserve it. The voter resumes after voterDelay, or after the request.
// The address must be reserved in the end. The result is an error if it was not at some time after the request.
func checkReservedAfterInterruptedUnreserve(t *testing.T, voterDelay time.Duration) error {
	host, prefix := startSingleHost(t, "10.32.0.0/24"), netip.MustParsePrefix("10.32.0.20/32")
	require.NoError(t, host.Daemon.RequestAuxiliaryAddress(prefix.Addr()))
	baseRevision := host.Daemon.GetPlanRevision()
	hasEnded := host.Daemon.WatchReservationEnd(prefix.Addr())

	unblock := sync.OnceFunc(host.Daemon.InterruptUnreserve(prefix))
	defer unblock()
	require.True(t, host.Daemon.IsReserved(prefix.Addr()))
	defer time.AfterFunc(voterDelay, unblock).Stop()
	require.NoError(t, host.Daemon.RequestAuxiliaryAddress(prefix.Addr()))
	hasEnded.Store(false)
	unblock()

	host.WaitUntil("the next plan revision", func(api.Overview) bool { return host.Daemon.GetPlanRevision() > baseRevision })
	host.WaitUntil("the address is reserved", func(api.Overview) bool { return host.Daemon.IsReserved(prefix.Addr()) })
	if hasEnded.Load() {
		return fmt.Errorf("the interrupted unreserve has ended the later reservation of %s", prefix)
	}
	return nil
}

func TestAuxiliaryAddressStaysReservedAfterAnInterruptedUnreserve(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkReservedAfterInterruptedUnreserve(t, 5*time.Second))
}

func TestAuxiliaryAddressStaysReservedIfNoVoterAnswersItsRequest(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "N342", checkReservedAfterInterruptedUnreserve(t, 8*planning.ChangeTimeout),
		"the interrupted unreserve has ended the later reservation")
}

func TestRenewalOfAnAuxiliaryAddressOutlastsASilentOwner(t *testing.T) {
	t.Parallel()
	host, prefix := startSingleHost(t, "10.32.0.0/24"), netip.MustParsePrefix("10.32.0.20/32")
	require.NoError(t, host.Daemon.ReservePrefix(prefix))
	dockerHost, healed := host.Daemon.GetDockerHost(), make(chan struct{})
	var hasTimedOut, hasMissedOwner atomic.Bool
	awaitPlanRevision, lookupAddress := dockerHost.AwaitPlanRevision, dockerHost.LookupAddress
	dockerHost.AwaitPlanRevision = func() error {
		if !hasTimedOut.Swap(true) {
			return context.DeadlineExceeded
		}
		<-healed
		return awaitPlanRevision()
	}
	dockerHost.LookupAddress = func(request api.LookupRequest) (api.LookupResult, error) {
		if !host.Daemon.IsReserved(prefix.Addr()) && !hasMissedOwner.Swap(true) {
			return api.LookupResult{State: api.AddressUnknown}, nil
		}
		return lookupAddress(request)
	}
	require.NoError(t, host.Daemon.RequestAuxiliaryAddress(prefix.Addr()))
	_, err := dockerHost.ChangePlan(api.PlanChange{Unreserved: prefix})
	require.NoError(t, err)
	close(healed)
	host.WaitUntil("the address is reserved", func(api.Overview) bool { return host.Daemon.IsReserved(prefix.Addr()) })
	require.True(t, hasMissedOwner.Load())
}

func TestOnlyOneNetworkWaitsForVotersThatDoNotAnswer(t *testing.T) {
	t.Parallel()
	host, address := startSingleHost(t, "10.32.0.0/24"), netip.MustParseAddr("10.32.0.20")
	require.NoError(t, host.Daemon.RequestAuxiliaryAddress(address))
	defer host.Daemon.BlockLoop()()
	require.NoError(t, host.Daemon.RequestAuxiliaryAddress(address))
	startTime := time.Now()
	require.NoError(t, host.Daemon.RequestAuxiliaryAddress(address))
	require.Less(t, time.Since(startTime), planning.ChangeTimeout)
}

func TestReservedAuxiliaryAddressOfAContainerIsRefused(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, "10.32.0.0/24")
	address := host.MustAllocate("container")
	require.NoError(t, host.Daemon.ReservePrefix(netip.PrefixFrom(address, 32)))
	require.ErrorIs(t, host.Daemon.RequestAuxiliaryAddress(address), allocator.ErrAddressInUse)
}

func TestReservedAuxiliaryAddressOfASilentHostsContainerIsRefused(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, "10.32.0.0/24", "a-1", "a-2", "a-3")
	address := hosts[2].MustAllocate("container")
	require.NoError(t, hosts[0].Daemon.ReservePrefix(netip.PrefixFrom(address, 32)))
	hosts[2].Stop()
	var violation error
	if hosts[0].Daemon.RequestAuxiliaryAddress(address) == nil {
		violation = fmt.Errorf("the auxiliary address %s was accepted, although a container has it", address)
	}
	knownbug.ExpectFailure(t, "N414", violation, "was accepted, although a container has it")
}

func TestSilentOwnerOfOneAuxiliaryAddressHidesNoContainerOfAnother(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, "10.32.0.0/24", "a-1", "a-2", "a-3")
	silent, reachable := hosts[2].MustAllocate("container"), hosts[0].MustAllocate("container")
	for _, address := range []netip.Addr{silent, reachable} {
		require.NoError(t, hosts[0].Daemon.ReservePrefix(netip.PrefixFrom(address, 32)))
	}
	hosts[2].Stop()
	require.NoError(t, hosts[0].Daemon.RequestAuxiliaryAddress(silent))
	require.ErrorIs(t, hosts[0].Daemon.RequestAuxiliaryAddress(reachable), allocator.ErrAddressInUse)
}

func TestAuxiliaryAddressWithItsOwnStaticReservationIsRefused(t *testing.T) {
	t.Parallel()
	host, prefix := startSingleHost(t, "10.32.0.0/24"), netip.MustParsePrefix("10.32.0.20/32")
	require.NoError(t, host.Daemon.ReserveStaticPrefix(prefix))
	require.ErrorContains(t, host.Daemon.RequestAuxiliaryAddress(prefix.Addr()), "inside a static reservation")
	require.False(t, host.Daemon.IsReserved(prefix.Addr()))
}
