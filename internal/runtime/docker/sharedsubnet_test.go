package docker

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/request"
	"ringlet/internal/testing/knownbug"
)

func TestConcurrentNetworkWithTheSameSubnetPreventsNoReservation(t *testing.T) {
	f := newGrownFixture(t)
	requestAddress := f.createNetwork("10.32.0.0/24")
	require.Empty(t, requestAddress("10.32.0.8", endpointOptions).Err)
	require.True(t, f.host.Plan().IsReserved(8))
	f.createListedNetwork()
	require.Empty(t, requestAddress("10.32.0.9", endpointOptions).Err)
	var violation error
	if !f.host.Plan().IsReserved(9) {
		violation = errors.New("the second --aux-address is not reserved")
	}
	knownbug.ExpectFailure(t, "N149", violation)
}

func TestRestartOnAnotherNetworkIsAnsweredInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGrownFixture(t)
		f.host.lacksEndpoint = true
		callFirst, callSecond, startTime := f.createListedNetwork(), f.createListedNetwork(), time.Now()
		require.Empty(t, callFirst("RequestAddress").Err)
		require.Empty(t, callFirst("ReleaseAddress").Err)
		require.Empty(t, callSecond("RequestAddress").Err)
		var violation error
		if delay := time.Since(startTime); delay > request.Timeout {
			violation = fmt.Errorf("the request took %s, expected at most %s", delay, request.Timeout)
		}
		f.AwaitReleases()
		knownbug.ExpectFailure(t, "N155", violation)
	})
}
