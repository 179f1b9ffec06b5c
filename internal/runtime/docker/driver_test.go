package docker

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/runtime/runtimetest"
)

const (
	endpointOptions = `null`
	gatewayOptions  = `{"RequestAddressType":"com.docker.network.gateway"}`
)

type reply struct{ PoolID, Pool, Address, Err string }

type caller struct{ isDisconnected bool }

func (c caller) IsDisconnected() bool { return c.isDisconnected }

type fixture struct {
	*Driver
	t    *testing.T
	host *runtimetest.Host
}

func newFixture(t *testing.T) fixture {
	host := runtimetest.NewHost(t)
	return fixture{Driver: NewDriver(host), t: t, host: host}
}

func (f fixture) sendCall(method, body string) (result reply) {
	return f.sendCallFrom(caller{}, method, body)
}

func (f fixture) sendCallFrom(origin caller, method, body string) (result reply) {
	response, err := f.listMethods()["IpamDriver."+method].decodeAndCall([]byte(body), origin)
	if err != nil {
		return reply{Err: err.Error()}
	}
	encoded, err := json.Marshal(response)
	require.NoError(f.t, err)
	require.NoError(f.t, json.Unmarshal(encoded, &result))
	return result
}

func (f fixture) sendAddressCall(method, address, options string) reply {
	return f.sendCall(method, fmt.Sprintf(`{"PoolID":"ringlet/10.32.0.0/24","Address":%q,"Options":%s}`, address, options))
}

// countHeldAfterRelease sends a release of 10.32.0.2 once its holder has age.
func (f fixture) countHeldAfterRelease(age time.Duration) int {
	f.host.AdvanceClock(age)
	require.Empty(f.t, f.sendAddressCall("ReleaseAddress", "10.32.0.2", "null").Err)
	return len(f.host.ListIDs())
}

func TestEqualPoolRequestsReturnOneID(t *testing.T) {
	f := newFixture(t)
	expected := reply{PoolID: "ringlet/10.32.0.0/24", Pool: "10.32.0.0/24"}
	require.Equal(t, expected, f.sendCall("RequestPool", `{"Pool":"10.32.0.0/24"}`))
	for range maxUnnamedPoolCount {
		require.Equal(t, expected, f.sendCall("RequestPool", `{}`))
	}
	require.Contains(t, f.sendCall("RequestPool", `{}`).Err, "--subnet 10.32.0.0/24")
	f.sendCall("ReleasePool", `{}`)
	require.Equal(t, expected, f.sendCall("RequestPool", `{}`))
}

func TestInvalidCallsChangeNothing(t *testing.T) {
	f := newFixture(t)
	for _, testCase := range []struct{ method, body, expected string }{
		{"RequestPool", `{"V6":true}`, "IPv4"},
		{"RequestPool", `{"Pool":"10.1.0.0/24"}`, "expected the cluster's block 10.32.0.0/24"},
		{"RequestPool", `{"SubPool":"10.32.0.0/28"}`, "--ip-range"},
		{"RequestAddress", `{"PoolID":"other"}`, "PoolID"},
		{"RequestAddress", ``, "run the docker command again"},
		{"RequestPool", ``, "run the docker command again"},
		{"RequestAddress", `{`, "malformed"},
		{"RequestAddress", `{"PoolID":"ringlet/10.32.0.0/24","Address":"10.1.0.1"}`, "not an address in"},
		{"ReleaseAddress", `{"PoolID":"ringlet/10.32.0.0/24","Address":"text"}`, "not an address in"},
	} {
		require.Contains(t, f.sendCall(testCase.method, testCase.body).Err, testCase.expected)
	}
	require.Empty(t, f.host.ListIDs())
}

func TestGatewayIsSharedAndNeverAllocated(t *testing.T) {
	f := newFixture(t)
	for _, address := range []string{"", "10.32.0.1"} {
		require.Equal(t, reply{Address: "10.32.0.1/24"}, f.sendAddressCall("RequestAddress", address, gatewayOptions))
	}
	require.Contains(t, f.sendAddressCall("RequestAddress", "10.32.0.9", gatewayOptions).Err, "10.32.0.1")
	require.Empty(t, f.sendAddressCall("ReleaseAddress", "10.32.0.1", "null").Err)
	require.Contains(t, f.sendAddressCall("RequestAddress", "10.32.0.1", endpointOptions).Err, "reserved")
	require.Empty(t, f.host.ListIDs())
}

func TestHeldAddressIsNeverReturnedAgain(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, "10.32.0.2/24", f.sendAddressCall("RequestAddress", "", endpointOptions).Address)
	require.Equal(t, "10.32.0.9/24", f.sendAddressCall("RequestAddress", "10.32.0.9", endpointOptions).Address)
	for _, address := range []string{"10.32.0.2", "10.32.0.9", f.host.MustAllocate(t, "other")} {
		require.Contains(t, f.sendAddressCall("RequestAddress", address, endpointOptions).Err, "in use")
	}
	require.Len(t, f.host.ListIDs(), 3)
}

func TestReleaseIgnoresOtherOrigins(t *testing.T) {
	f := newFixture(t)
	require.Empty(t, f.sendAddressCall("ReleaseAddress", f.host.MustAllocate(t, "cni/pods/web/eth0"), "null").Err)
	require.Len(t, f.host.ListIDs(), 1)
}

// A late release can arrive after reuse, before the successor has configured the address.
func TestReleaseOfAStartingContainerIsDeferred(t *testing.T) {
	f := newFixture(t)
	f.sendAddressCall("RequestAddress", "", endpointOptions)
	require.Equal(t, 1, f.countHeldAfterRelease(0))
	require.Equal(t, reply{Address: "10.32.0.2/24"}, f.sendAddressCall("RequestAddress", "10.32.0.2", endpointOptions))
	require.Zero(t, f.countHeldAfterRelease(configurationDelay))
	require.True(t, f.host.IsDurable())
}

func TestLateReleaseSparesASlowSuccessor(t *testing.T) {
	for name, freePredecessor := range map[string]func(fixture){
		"garbage collection": func(f fixture) { f.host.Allocator().Release(f.host.ListIDs()[0]) },
		"lost response": func(f fixture) {
			f.sendCallFrom(caller{isDisconnected: true}, "ReleaseAddress", `{"PoolID":"ringlet/10.32.0.0/24","Address":"10.32.0.2"}`)
		},
	} {
		f := newFixture(t)
		address := f.sendAddressCall("RequestAddress", "", endpointOptions).Address
		f.host.AdvanceClock(configurationDelay)
		freePredecessor(f)
		require.Equal(t, address, f.sendAddressCall("RequestAddress", "", endpointOptions).Address, name)
		require.Equal(t, 1, f.countHeldAfterRelease(time.Hour), name)

		// A scan has found the successor's address, so the gate protects it from now on.
		successor, _ := f.host.Allocator().LookupOffset(2)
		f.host.Allocator().SetAttributes(successor, allocator.Attributes{Namespace: allocator.Namespace{Inode: 1}})
		require.Zero(t, f.countHeldAfterRelease(0), name)
	}
}
