package docker

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/request"
	"ringlet/internal/runtime/runtimetest"
)

const (
	endpointOptions = `null`
	namedOptions    = `{"com.docker.network.endpoint.name":"web"}`
	gatewayOptions  = `{"RequestAddressType":"com.docker.network.gateway"}`
)

type reply struct{ PoolID, Pool, Address, Err string }

type caller struct{ isDisconnected bool }

func (c caller) IsDisconnected() bool { return c.isDisconnected }

type fixture struct {
	*Driver
	t    *testing.T
	host *mockHost
}

// mockHost lists networkIDs as Docker's networks.
type mockHost struct {
	*runtimetest.Host
	firstAuxiliary netip.Addr
	networkIDs     []string
	listErr        error
	// subnets, if not nil, delays ListSubnets until it yields the result.
	subnets chan [][]netip.Prefix

	isOtherEngine, isConfigured, lacksEndpoint bool
	namesEndpoints, hasStaticContainer         bool
}

func (h *mockHost) NamesEndpoints() bool { return h.namesEndpoints }

func (h *mockHost) HasStaticContainer(netip.Addr) bool { return h.hasStaticContainer }

func (h *mockHost) AwaitVerification() bool { return false }

func (h *mockHost) HasFreeAddress(offsets *block.Set) bool {
	return h.Allocator().CopySpace().Ready.Intersects(&offsets.Bitmap)
}

func (h *mockHost) IsConfigured(block.Offset) (bool, error) { return h.isConfigured, nil }

func (h *mockHost) IsKnownEngine(request.Caller) bool { return !h.isOtherEngine }

func (h *mockHost) LacksEndpoint(block.Offset, bool) bool { return h.lacksEndpoint }

func (h *mockHost) ListNetworkIDs(netip.Prefix, []netip.Addr) ([]string, error) {
	return h.networkIDs, h.listErr
}

func (h *mockHost) ListSubnets() ([][]netip.Prefix, error) {
	if h.subnets != nil {
		return <-h.subnets, nil
	}
	return nil, h.listErr
}

func (h *mockHost) ReserveAddress(address netip.Addr, isFirst bool) error {
	if isFirst {
		h.firstAuxiliary = address
	}
	return h.changePlan(block.Change{Reserved: &block.Reservation{Prefix: netip.PrefixFrom(address, 32)}})
}

func (h *mockHost) changePlan(change block.Change) error {
	next, err := h.Plan().Apply(change)
	next.Domain = 1
	h.Allocator().SetPlan(next)
	return err
}

func newFixture(t *testing.T) fixture {
	host := &mockHost{Host: runtimetest.NewHost(t)}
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

func TestNamedEndpointGetsItsFormerAddressAfterABoot(t *testing.T) {
	f := newFixture(t)
	f.host.Allocator().SetBoot(1)
	require.Equal(t, "10.32.0.2/24", f.sendAddressCall("RequestAddress", "", endpointOptions).Address)
	require.Equal(t, "10.32.0.3/24", f.sendAddressCall("RequestAddress", "", namedOptions).Address)
	require.Equal(t, 1, f.countHeldAfterRelease(configurationDelay))
	require.Empty(t, f.sendAddressCall("ReleaseAddress", "10.32.0.3", "null").Err)
	require.Empty(t, f.host.ListIDs())
	f.host.Allocator().SetBoot(2)
	require.Equal(t, "10.32.0.3/24", f.sendAddressCall("RequestAddress", "", namedOptions).Address)
}

func TestInvalidCallsChangeNothing(t *testing.T) {
	f := newFixture(t)
	for _, testCase := range []struct{ method, body, expected string }{
		{"RequestPool", `{"V6":true}`, "IPv4"},
		{"RequestPool", `{"Pool":"10.1.0.0/24"}`, "expected the cluster's block 10.32.0.0/24"},
		{"RequestPool", `{"SubPool":"10.32.0.0/28"}`, "reserve --static"},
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
	require.Contains(t, f.sendAddressCall("RequestAddress", "10.32.0.1", endpointOptions).Err, "never allocated")
	require.Empty(t, f.host.ListIDs())
}

func TestUnknownIPAMOptionIsRefused(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, `--ipam-opt "pools" is unknown, expected only pool=NAME`, f.sendCall("RequestPool", `{"Options":{"pools":"red"}}`).Err)
	require.Empty(t, f.sendCall("RequestPool", `{"Options":{"com.docker.network.ipam.serial":"true"}}`).Err)
}

// The driver would refuse a replayed request as a second claim of its address.
func TestDriverAsksForNoReplay(t *testing.T) {
	capabilities, err := newFixture(t).listMethods()["IpamDriver.GetCapabilities"].decodeAndCall(nil, caller{})
	require.NoError(t, err)
	require.Equal(t, response{"RequiresMACAddress": false, "RequiresRequestReplay": false}, capabilities)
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

// newGrownFixture has the second block 10.32.1.0/30, with one usable address, and IPv6.
func newGrownFixture(t *testing.T) fixture {
	f := newFixture(t)
	added, err := block.New(netip.MustParsePrefix("10.32.1.0/30"), netip.Addr{}, nil)
	require.NoError(t, err)
	require.NoError(t, f.host.changePlan(block.Change{AddedBlock: &added}))
	require.NoError(t, f.host.changePlan(block.Change{IPv6Prefix: netip.MustParsePrefix("fd00::/64")}))
	f.host.Allocator().Adopt(f.host.Plan().Entries[1].Span())
	return f
}

// createNetwork returns a function that requests an address from the pool subnet.
func (f fixture) createNetwork(subnet string) func(address, options string) reply {
	created := f.sendCall("RequestPool", fmt.Sprintf(`{"Pool":%q}`, subnet))
	require.Equal(f.t, subnet, created.Pool, created.Err)
	return func(address, options string) reply {
		return f.sendCall("RequestAddress", fmt.Sprintf(`{"PoolID":%q,"Address":%q,"Options":%s}`, created.PoolID, address, options))
	}
}

func TestNetworkGetsOnlyAddressesOfItsSubnet(t *testing.T) {
	f := newGrownFixture(t)
	second, both, ipv6 := f.createNetwork("10.32.1.0/30"), f.createNetwork("10.32.0.0/23"), f.createNetwork("fd00::/64")
	require.Equal(t, "10.32.1.1/30", second("", gatewayOptions).Address)
	require.Equal(t, "10.32.1.2/30", second("", endpointOptions).Address)
	require.Contains(t, second("", endpointOptions).Err, "can use only 10.32.1.0/30")
	require.Equal(t, "10.32.0.1/23", both("", gatewayOptions).Address)
	require.Equal(t, "10.32.0.2/23", both("", endpointOptions).Address)
	require.Contains(t, both("10.32.1.9", endpointOptions).Err, "outside")
	require.Equal(t, "fd00::1/64", ipv6("", gatewayOptions).Address)
	require.Equal(t, "fd00::3/64", ipv6("", endpointOptions).Address)
	require.Contains(t, ipv6("fd00::2", endpointOptions).Err, "in use")
}

func TestOnlyAnUnlistedNetworkReservesAnAddress(t *testing.T) {
	for name, endCreation := range map[string]func(*mockHost){
		"listed":         func(host *mockHost) { host.networkIDs = []string{"new"} },
		"listing failed": func(host *mockHost) { host.listErr = errors.New("timeout") },
	} {
		f := newGrownFixture(t)
		requestAddress := f.createNetwork("10.32.0.0/24")
		require.Equal(t, "10.32.0.9/24", requestAddress("10.32.0.9", endpointOptions).Address, name)
		require.Empty(t, f.host.ListIDs(), name)
		require.Contains(t, f.sendAddressCall("RequestAddress", "10.32.0.9", endpointOptions).Err, "reserved", name)
		endCreation(f.host)
		require.Contains(t, requestAddress("10.32.0.9", endpointOptions).Err, "reserved", name)
	}
}
