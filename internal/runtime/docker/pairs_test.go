package docker

import (
	"errors"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/hold"
	"ringlet/internal/testing/knownbug"
)

// pairFixture has a network with only IPv4, and one with both families.
type pairFixture struct {
	fixture
	otherIPv4, ipv4, ipv6 func(address, options string) reply
}

func newPairFixture(t *testing.T) pairFixture {
	f := newGrownFixture(t)
	pairs := pairFixture{fixture: f, otherIPv4: f.createNetwork("10.32.0.0/24")}
	f.host.networkIDs = []string{"other"}
	pairs.ipv4, pairs.ipv6 = f.createNetwork("10.32.0.0/24"), f.createNetwork("fd00::/64")
	f.host.networkIDs = []string{"other", "created"}
	return pairs
}

func TestIPv6AddressSharesTheAllocationThatItsEndpointHasJustGot(t *testing.T) {
	for name, options := range map[string]string{"Docker 28": endpointOptions, "Docker 29": namedOptions} {
		f := newPairFixture(t)
		require.Equal(t, "10.32.0.2/24", f.ipv4("", options).Address, name)
		require.Empty(t, f.ipv6("fd00::2", options).Err, name)
		require.Len(t, f.host.ListIDs(), 1, name)
		require.True(t, f.host.Allocator().HasHold(hold.Pinned, 2), name)
		require.Contains(t, f.ipv6("fd00::2", options).Err, "in use", name)
	}
}

// N682: the IPv4 request belongs to another container, on a network without IPv6.
func TestIPv6AddressSharesNoDynamicAllocationOfAnotherNetwork(t *testing.T) {
	for name, options := range map[string]string{"Docker 28": endpointOptions, "Docker 29": namedOptions} {
		f := newPairFixture(t)
		require.Equal(t, "10.32.0.2/24", f.otherIPv4("", strings.Replace(options, "web", "other", 1)).Address, name)
		require.Equal(t, "10.32.0.3/24", f.ipv4("", options).Address, name)
		require.Contains(t, f.ipv6("fd00::2", options).Err, "in use", name)
	}
}

func TestIPv6AddressWithoutAnIPv4RequestSharesNoDynamicAllocation(t *testing.T) {
	for name, prepare := range map[string]func(*mockHost){
		"network with only IPv6": func(host *mockHost) {
			host.subnets = make(chan [][]netip.Prefix, 2)
			for range cap(host.subnets) {
				host.subnets <- [][]netip.Prefix{{netip.MustParsePrefix("10.32.0.0/24")}, {netip.MustParsePrefix("fd00::/64")}}
			}
		},
		"silent engine": func(host *mockHost) { host.listErr = errors.New("timeout") },
		"other engine":  func(host *mockHost) { host.isOtherEngine = true },
	} {
		f := newPairFixture(t)
		prepare(f.host)
		require.Equal(t, "10.32.0.2/24", f.otherIPv4("", endpointOptions).Address, name)
		require.Contains(t, f.ipv6("fd00::2", endpointOptions).Err, "in use", name)
	}
}

// checkSharingAfterAnotherStart returns the refusal of an --ip6 whose partner its endpoint has got just after a start on another network.
func (f pairFixture) checkSharingAfterAnotherStart(options string) error {
	require.Equal(f.t, "10.32.0.2/24", f.otherIPv4("", strings.Replace(options, "web", "other", 1)).Address)
	require.Equal(f.t, "10.32.0.3/24", f.ipv4("", options).Address)
	if refusal := f.ipv6("fd00::3", options).Err; refusal != "" {
		return errors.New(refusal)
	}
	return nil
}

func TestIPv6AddressSharesItsAllocationBesideANamedOrConfiguredStart(t *testing.T) {
	require.NoError(t, newPairFixture(t).checkSharingAfterAnotherStart(namedOptions))
	f := newPairFixture(t)
	f.host.isConfigured = true
	require.NoError(t, f.checkSharingAfterAnotherStart(endpointOptions))
}

func TestIPv6AddressSharesItsAllocationBesideAnUnnamedConcurrentStart(t *testing.T) {
	knownbug.ExpectFailure(t, "N647", newPairFixture(t).checkSharingAfterAnotherStart(endpointOptions), "in use")
}
