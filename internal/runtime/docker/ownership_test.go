package docker

import (
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
)

func (f fixture) locateHolder(offset block.Offset) {
	holder, _ := f.host.Allocator().LookupOffset(offset)
	f.host.Allocator().SetAttributes(holder, allocator.Attributes{Namespace: allocator.Namespace{Inode: 1}})
}

func TestRequestOfAnotherEngineIsNeverAnAuxiliaryAddress(t *testing.T) {
	f := newGrownFixture(t)
	f.host.isOtherEngine = true
	requestAddress := f.createNetwork("10.32.0.0/24")
	require.Empty(t, requestAddress("10.32.0.9", endpointOptions).Err)
	require.Contains(t, requestAddress("10.32.0.9", endpointOptions).Err, "in use")
}

func TestIPv6AddressSharesOnlyTheAllocationOfItsEndpoint(t *testing.T) {
	f := newGrownFixture(t)
	ipv4, ipv6 := f.createNetwork("10.32.0.0/24"), f.createNetwork("fd00::/64")
	f.host.networkIDs = []string{"created"}
	ipv4("10.32.0.8", endpointOptions)
	ipv4("10.32.0.9", endpointOptions)
	require.Contains(t, ipv6("fd00::8", endpointOptions).Err, "in use")
	f.locateHolder(9)
	require.Contains(t, ipv6("fd00::9", endpointOptions).Err, "in use")
}

func TestSharedAllocationLastsUntilBothAddressesAreReleased(t *testing.T) {
	f := newGrownFixture(t)
	ipv4, ipv6 := f.createNetwork("10.32.0.0/24"), f.createNetwork("fd00::/64")
	f.host.networkIDs = []string{"created"}
	ipv4("10.32.0.2", endpointOptions)
	require.Empty(t, ipv6("fd00::2", endpointOptions).Err)
	f.host.AdvanceClock(configurationDelay)
	for range 2 {
		require.Empty(t, f.sendAddressCall("ReleaseAddress", "fd00::2", "null").Err)
		require.Len(t, f.host.ListIDs(), 1)
	}
	require.Zero(t, f.countHeldAfterRelease(0))
}

func TestLateReleaseSparesARunningSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.sendAddressCall("RequestAddress", "", endpointOptions)
		f.locateHolder(2)
		f.host.isConfigured = true
		f.countHeldAfterRelease(time.Hour)
		f.AwaitReleases()
		require.Len(t, f.host.ListIDs(), 1)
		f.host.isConfigured = false
		require.Zero(t, f.countHeldAfterRelease(0))
	})
}

func TestAmbiguousReleaseAppliesIfDockerHasNoEndpoint(t *testing.T) {
	for lacksEndpoint, expectedCount := range map[bool]int{false: 1, true: 0} {
		f := newFixture(t)
		f.host.lacksEndpoint = lacksEndpoint
		f.sendAddressCall("RequestAddress", "", endpointOptions)
		f.host.Allocator().Release(f.host.ListIDs()[0])
		f.sendAddressCall("RequestAddress", "10.32.0.2", endpointOptions)
		f.countHeldAfterRelease(0)
		f.AwaitReleases()
		require.Len(t, f.host.ListIDs(), expectedCount)
	}
}

func TestRefusedIPv6RequestReleasesItsIPv4Address(t *testing.T) {
	for lacksEndpoint, expectedCount := range map[bool]int{false: 2, true: 1} {
		f := newGrownFixture(t)
		f.host.lacksEndpoint = lacksEndpoint
		ipv4, ipv6 := f.createNetwork("10.32.0.0/23"), f.createNetwork("fd00::/64")
		f.host.networkIDs = []string{"created"}
		require.Empty(t, ipv6("fd00::9", endpointOptions).Err)
		require.Empty(t, ipv4("", endpointOptions).Err)
		require.Contains(t, ipv6("fd00::9", endpointOptions).Err, "in use")
		f.AwaitReleases()
		require.Len(t, f.host.ListIDs(), expectedCount)
	}
}

func TestStartDoesNotWaitForASilentEngine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGrownFixture(t)
		f.host.subnets = make(chan [][]netip.Prefix)
		requestAddress, startTime := f.createNetwork("10.32.1.0/30"), time.Now()
		require.Equal(t, "10.32.1.2/30", requestAddress("", endpointOptions).Address)
		require.Zero(t, time.Since(startTime))
		require.Contains(t, requestAddress("", endpointOptions).Err, "can use only")
		require.Equal(t, subnetListTimeout, time.Since(startTime))
		f.host.subnets <- [][]netip.Prefix{{netip.MustParsePrefix("10.32.1.0/30"), netip.MustParsePrefix("10.32.0.0/24")}}
		require.Equal(t, "10.32.0.2/24", requestAddress("", endpointOptions).Address)
	})
}

// createListedNetwork returns a function that calls a method for 10.32.0.2 on a new network.
func (f fixture) createListedNetwork() func(method string) reply {
	poolID := f.sendCall("RequestPool", `{"Pool":"10.32.0.0/24"}`).PoolID
	f.host.networkIDs = append(f.host.networkIDs, poolID)
	return func(method string) reply {
		return f.sendCall(method, fmt.Sprintf(`{"PoolID":%q,"Address":"10.32.0.2"}`, poolID))
	}
}

func TestReleaseOfAnotherNetworkIsIgnored(t *testing.T) {
	f := newGrownFixture(t)
	callOwn, callOther := f.createListedNetwork(), f.createListedNetwork()
	callOwn("RequestAddress")
	f.host.AdvanceClock(time.Hour)
	callOther("ReleaseAddress")
	require.Len(t, f.host.ListIDs(), 1)
	callOwn("ReleaseAddress")
	require.Empty(t, f.host.ListIDs())
}

func TestRestartOnTheSameNetworkWaitsOnlyForAListedHolder(t *testing.T) {
	for lacksEndpoint, expectedDelay := range map[bool]time.Duration{true: 0, false: configurationDelay} {
		synctest.Test(t, func(t *testing.T) {
			f := newGrownFixture(t)
			f.host.lacksEndpoint = lacksEndpoint
			callDriver, startTime := f.createListedNetwork(), time.Now()
			for _, method := range []string{"RequestAddress", "ReleaseAddress", "RequestAddress"} {
				require.Empty(t, callDriver(method).Err)
			}
			require.Equal(t, expectedDelay, time.Since(startTime))
			f.AwaitReleases()
			require.Len(t, f.host.ListIDs(), 1)
		})
	}
}

func TestRemovedNetworkRestrictsNoOtherNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGrownFixture(t)
		subnets := []netip.Prefix{netip.MustParsePrefix("10.32.1.0/30"), netip.MustParsePrefix("10.32.0.0/24")}
		f.host.subnets = make(chan [][]netip.Prefix, 2)
		f.host.subnets <- [][]netip.Prefix{subnets, subnets[:1]}
		f.host.subnets <- [][]netip.Prefix{subnets}
		requestAddress := f.createNetwork("10.32.1.0/30")
		require.Empty(t, requestAddress("", endpointOptions).Err)
		require.Contains(t, requestAddress("", endpointOptions).Err, "can use only")
		f.sendCall("ReleasePool", `{"PoolID":"ringlet/10.32.1.0/30#temporary"}`)
		require.Equal(t, "10.32.0.2/24", requestAddress("", endpointOptions).Address)
	})
}
