package docker

import (
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/request"
	"ringlet/internal/testing/knownbug"
)

// concurrentHost lets calls of the driver overlap changes of Docker's networks.
type concurrentHost struct {
	*mockHost
	listedCount      atomic.Int32
	reservationDelay time.Duration
}

func (h *concurrentHost) ListNetworkIDs(netip.Prefix, []netip.Addr) ([]string, error) {
	return []string{"first", "second", "third"}[:h.listedCount.Load()], nil
}

func (h *concurrentHost) ReserveAddress(address netip.Addr, isFirst bool) error {
	time.Sleep(h.reservationDelay)
	return h.mockHost.ReserveAddress(address, isFirst)
}

func newConcurrentFixture(t *testing.T) (fixture, *concurrentHost) {
	f := newGrownFixture(t)
	host := &concurrentHost{mockHost: f.host}
	f.Driver = NewDriver(host)
	return f, host
}

func TestConcurrentNetworkWithTheSameSubnetPreventsNoReservation(t *testing.T) {
	for _, otherRequest := range []string{`{"Pool":"10.32.0.0/24"}`, `{}`} {
		synctest.Test(t, func(t *testing.T) {
			f, host := newConcurrentFixture(t)
			requestAddress := f.createNetwork("10.32.0.0/24")
			require.Empty(t, requestAddress("10.32.0.8", endpointOptions).Err)
			go func() {
				assert.Empty(t, f.sendCall("RequestPool", otherRequest).Err)
				host.listedCount.Add(1)
			}()
			time.Sleep(time.Second)
			require.Empty(t, requestAddress("10.32.0.9", endpointOptions).Err)
			require.True(t, f.host.Plan().IsReserved(9))
			host.listedCount.Add(1)
			time.Sleep(2 * creationPollInterval)
			require.EqualValues(t, 2, host.listedCount.Load())
			require.Contains(t, requestAddress("10.32.0.9", endpointOptions).Err, "reserved")
		})
	}
}

func TestCreationWaitsForEveryEarlierNetworkWithoutASubnet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, host := newConcurrentFixture(t)
		startTime, poolID := time.Now(), ""
		for range 3 {
			poolID = f.sendCall("RequestPool", `{}`).PoolID
		}
		f.sendCall("ReleasePool", fmt.Sprintf(`{"PoolID":%q}`, poolID))
		host.listedCount.Add(1)
		time.AfterFunc(time.Second, func() { host.listedCount.Add(1) })
		f.createNetwork("10.32.0.0/24")
		require.InDelta(t, time.Second, time.Since(startTime), float64(creationPollInterval))
	})
}

func TestAbandonedCreationDelaysOthersForALimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newConcurrentFixture(t)
		startTime := time.Now()
		f.sendCall("ReleasePool", fmt.Sprintf(`{"PoolID":%q}`, f.sendCall("RequestPool", `{"Pool":"10.32.0.0/24"}`).PoolID))
		f.createNetwork("10.32.0.0/24")
		require.Zero(t, time.Since(startTime))
		f.createNetwork("10.32.0.0/24")
		require.Equal(t, creationIdleTimeout, time.Since(startTime))
	})
}

func TestCreationIsRefusedWhileAnotherOneKeepsReserving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, host := newConcurrentFixture(t)
		host.reservationDelay = 2 * creationWaitTimeout
		go f.createNetwork("10.32.0.0/24")("10.32.0.8", endpointOptions)
		require.Contains(t, f.sendCall("RequestPool", `{"Pool":"10.32.0.0/24"}`).Err, "still being created")
		time.Sleep(host.reservationDelay)
	})
}

func TestStalledCreationGetsNoUnreservedAuxiliaryAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, host := newConcurrentFixture(t)
		requestAddress := f.createNetwork("10.32.0.0/24")
		time.Sleep(creationIdleTimeout)
		requestOther := f.createNetwork("10.32.0.0/24")
		host.listedCount.Add(1)
		f.host.hasStaticContainer = true
		require.Empty(t, requestOther("10.32.0.8", endpointOptions).Err)
		f.host.hasStaticContainer = false
		require.Contains(t, requestAddress("10.32.0.9", endpointOptions).Err, "run the docker command again")
		require.Empty(t, f.createNetwork("10.32.0.0/24")("10.32.0.9", endpointOptions).Err)
		require.True(t, f.host.Plan().IsReserved(9))
		require.False(t, f.host.Plan().IsReserved(8))
	})
}

func TestContainerOnAStalledNetworkGetsNoReservation(t *testing.T) {
	// Docker lists one network if the concurrent creation has failed.
	for listedCount, refusalCount := range map[int32]int{1: 1, 2: 0} {
		synctest.Test(t, func(t *testing.T) {
			f, host := newConcurrentFixture(t)
			requestAddress := f.createNetwork("10.32.0.0/24")
			f.createNetwork("10.32.0.0/24")
			host.listedCount.Add(listedCount)
			for range refusalCount {
				require.Contains(t, requestAddress("10.32.0.9", endpointOptions).Err, "run the docker command again")
			}
			require.Empty(t, requestAddress("10.32.0.9", endpointOptions).Err)
			require.False(t, f.host.Plan().IsReserved(9))
		})
	}
}

func TestCreationReservesItsAuxiliaryAddressAfterAStalledOneIsListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, host := newConcurrentFixture(t)
		f.host.namesEndpoints = true
		startTime := time.Now()
		f.createNetwork("10.32.0.0/24")
		requestAddress := f.createNetwork("10.32.0.0/24")
		require.Zero(t, time.Since(startTime))
		host.listedCount.Add(1)
		require.Empty(t, requestAddress("10.32.0.9", endpointOptions).Err)
		require.True(t, f.host.Plan().IsReserved(9))
		require.Contains(t, requestAddress("10.32.0.9", namedOptions).Err, "reserved")
	})
}

func TestEngineThatStopsNamingEndpointsGetsNoReservedAddress(t *testing.T) {
	f, host := newConcurrentFixture(t)
	f.host.namesEndpoints = true
	requestAddress := f.createNetwork("10.32.0.0/24")
	require.Empty(t, requestAddress("10.32.0.9", endpointOptions).Err)
	host.listedCount.Add(1)
	f.host.namesEndpoints = false
	require.Contains(t, requestAddress("10.32.0.9", endpointOptions).Err, "reserved")
}

// The listed network is either the stalled one, or the retry of one that has failed.
func TestOlderEngineGetsNoUnreservedAuxiliaryAddressAfterAStalledCreation(t *testing.T) {
	for _, hasStaticContainer := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, host := newConcurrentFixture(t)
			f.host.hasStaticContainer = hasStaticContainer
			f.createNetwork("10.32.0.0/24")
			requestAddress := f.createNetwork("10.32.0.0/24")
			host.listedCount.Add(1)
			if refusal := requestAddress("10.32.0.9", endpointOptions).Err; hasStaticContainer {
				require.Empty(t, refusal)
				require.Len(t, f.host.ListIDs(), 1)
			} else {
				require.Contains(t, refusal, "run the docker command again")
				require.Empty(t, f.host.ListIDs())
			}
		})
	}
}

func TestRemovalOfAThirdNetworkPreventsNoReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, host := newConcurrentFixture(t)
		removedID := f.sendCall("RequestPool", `{}`).PoolID
		host.listedCount.Add(1)
		f.sendCall("RequestPool", `{}`)
		time.AfterFunc(time.Second, func() { host.listedCount.Add(1) })
		f.sendCall("ReleasePool", fmt.Sprintf(`{"PoolID":%q}`, removedID))
		requestAddress := f.createNetwork("10.32.0.0/24")
		time.Sleep(2 * time.Second)
		require.Empty(t, requestAddress("10.32.0.9", endpointOptions).Err)
		require.True(t, f.host.Plan().IsReserved(9))
	})
}

// unsettledHost simulates a dockerd that is busy with the next start, and so answers no query that awaits starts.
type unsettledHost struct{ *mockHost }

func (h unsettledHost) LacksEndpoint(_ block.Offset, awaitsStarts bool) bool { return !awaitsStarts }

// measureRestartOnAnotherNetwork returns the time for which the second request of one --ip waits.
func (f fixture) measureRestartOnAnotherNetwork() time.Duration {
	defer f.AwaitReleases()
	callFirst, callSecond, startTime := f.createListedNetwork(), f.createListedNetwork(), time.Now()
	require.Empty(f.t, callFirst("RequestAddress").Err)
	require.Empty(f.t, callFirst("ReleaseAddress").Err)
	synctest.Wait()
	require.Empty(f.t, callSecond("RequestAddress").Err)
	return time.Since(startTime)
}

func TestRestartOnAnotherNetworkIsAnsweredInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGrownFixture(t)
		f.host.lacksEndpoint = true
		require.Zero(t, f.measureRestartOnAnotherNetwork())
	})
}

func TestRestartOnAnotherNetworkIsAnsweredInTimeWhileDockerIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGrownFixture(t)
		f.Driver = NewDriver(unsettledHost{f.host})
		var violation error
		if delay := f.measureRestartOnAnotherNetwork(); delay > request.Timeout {
			violation = fmt.Errorf("the request took %s, expected at most %s", delay, request.Timeout)
		}
		knownbug.ExpectFailure(t, "N155", violation, "the request took")
	})
}

func TestOnlyTheFirstAuxiliaryAddressOfANetworkIsMarkedAsFirst(t *testing.T) {
	f, _ := newConcurrentFixture(t)
	requestAddress := f.createNetwork("10.32.0.0/24")
	for _, address := range []string{"10.32.0.8", "10.32.0.9"} {
		require.Empty(t, requestAddress(address, endpointOptions).Err)
		require.Equal(t, "10.32.0.8", f.host.firstAuxiliary.String())
	}
}

func TestThirdCreationAfterAStalledOnePreventsNoReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, host := newConcurrentFixture(t)
		f.createNetwork("10.32.0.0/24")
		time.Sleep(creationIdleTimeout)
		requestAddress := f.createNetwork("10.32.0.0/24")
		host.listedCount.Add(1)
		f.createNetwork("10.32.0.0/24")
		var violation error
		if requestAddress("10.32.0.9", endpointOptions).Err == "" && !f.host.Plan().IsReserved(9) {
			violation = errors.New("the auxiliary address is allocated instead of reserved")
		}
		knownbug.ExpectFailure(t, "N149", violation, "allocated instead of reserved")
	})
}
