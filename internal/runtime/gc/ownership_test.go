package gc

import (
	"encoding/json"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/container"
	"ringlet/internal/protocol/gate"
)

func TestIDThatNoPluginCanSendIsNotCollected(t *testing.T) {
	kept := []string{"cni/rack 3/router/eth0", "cni/pods//eth0", "cni/rack/router/management-address"}
	f := newCollectorFixture(t, append(kept, formatID("gone"))...)
	f.rebootHost()
	f.countHeldAfterRuns(2 * time.Hour)
	require.Equal(t, kept, f.host.ListIDs())
}

func TestDisconnectedDockerContainerIsCollected(t *testing.T) {
	const network = `{"Containers":{"web":{"IPv4Address":"10.32.0.2/24"}}}`
	f := newCollectorFixture(t, "docker/web")
	countHeld := func(network string) int {
		f.serveDocker(network)
		return f.countHeldAfter(DefaultMinAge)
	}
	f.configureFirst()
	require.Equal(t, 1, countHeld(network))
	f.host.NextScan = gate.Scan{Namespaces: []allocator.Namespace{sandbox}, Sandboxes: []allocator.Namespace{sandbox}}
	require.Equal(t, 1, countHeld(`{"Containers":{}}`), "an interface may hide the address")
	f.host.NextScan.Sandboxes = nil
	require.Equal(t, 1, countHeld(network))
	require.Zero(t, countHeld(`{"Containers":{}}`))
}

func TestEngineSaysNothingAboutAnotherEngine(t *testing.T) {
	const network = `{"IPAM":{"Config":[{"Subnet":"10.32.0.0/24"}]},"Containers":{}}`
	f := newCollectorFixture(t, "docker/web")
	f.setAttributes("docker/web", allocator.Attributes{Name: OtherEngineName})
	f.serveDocker(network)
	require.False(t, f.ReleaseIfGone(t.Context(), firstOffset, container.KindDocker))
	for range 120 {
		f.serveDocker(network)
		require.Equal(t, 1, f.countHeldAfter(time.Minute))
	}
}

func TestAuxiliaryAddressGetsItsName(t *testing.T) {
	f := newCollectorFixture(t, "docker/router")
	f.serveDocker(`{"IPAM":{"Config":[{"AuxiliaryAddresses":{"router":"10.32.0.2"}}]},"Containers":{}}`)
	require.NoError(t, f.collectAfter(time.Second))
	allocation, _ := f.host.Allocator().LookupID("docker/router")
	require.Equal(t, AuxiliaryName, allocation.Name)
}

func TestListKeepsEveryIDThatItNames(t *testing.T) {
	kept := []string{"db-1", "db#2", "#3", "Second-File", formatID("Web1")}
	host, store := newStore(t, append(kept, "ended", formatID("ended"))...)
	for _, source := range []Source{
		newListSource(t, "db-1\t# primary\ndb#2 # replica\n#3\n\ufeffsecond-file\n"),
		newListSource(t, "Web1 # frontend\n", "pods"),
	} {
		_, err := CollectGarbage(t.Context(), store, source, defaultOptions)
		require.NoError(t, err)
	}
	require.Equal(t, kept, host.ListIDs())
}

func TestListOfAPIAllocationsCoversNoImport(t *testing.T) {
	require.False(t, newListSource(t, "web").Covers(Candidate{ID: "shop/web", Kind: container.KindImported}))
}

func TestOnlyANetworkThatCanHaveThePoolEndsItsCreation(t *testing.T) {
	for config, expected := range map[string]bool{
		``: true, `{"Subnet":"fd00::/64"}`: true, `{"Subnet":"172.30.0.0/24"}`: false, `{"Subnet":"10.32.0.0/23"}`: false,
		`{"Subnet":"10.32.0.0/24"}`: false, `{"Subnet":"10.32.0.0/24"},{"Subnet":"10.32.0.0/24","AuxiliaryAddresses":{"a":"10.32.0.8"}}`: true,
		`{"Subnet":"172.30.0.0/24"},{"Subnet":"10.32.0.0/24","AuxiliaryAddresses":{"a":"10.32.0.8"}}`: true,
		`{"Subnet":"10.32.0.0/24","AuxiliaryAddresses":{"a":"10.32.0.8","b":"10.32.0.9"}}`:            false,
	} {
		var network dockerNetwork
		require.NoError(t, json.Unmarshal([]byte(`{"IPAM":{"Config":[`+config+`]}}`), &network))
		require.Equal(t, expected, network.mayHavePool(netip.MustParsePrefix("10.32.0.0/24"), []netip.Addr{netip.MustParseAddr("10.32.0.8")}), config)
		require.True(t, network.mayHavePool(netip.Prefix{}, nil), config)
	}
}

func TestNetworkWithoutARemotePoolEndsNoCreation(t *testing.T) {
	for _, text := range []string{`{"ConfigOnly":true}`, `{"IPAM":{"Driver":"default"}}`, `{"EnableIPv4":false,"EnableIPv6":true,"IPAM":{"Config":[{"Subnet":"fd00::/64"}]}}`} {
		var network dockerNetwork
		require.NoError(t, json.Unmarshal([]byte(text), &network))
		require.False(t, network.mayHavePool(netip.MustParsePrefix("10.32.0.0/24"), nil), text)
	}
}

func TestNetworkNamesMayHaveSpacesAroundThem(t *testing.T) {
	runtime, err := NewRuntimeSource("cri", "", []string{"other", " pods"})
	require.NoError(t, err)
	for _, source := range []Source{runtime, newListSource(t, "", "other", " pods")} {
		require.True(t, source.Covers(Candidate{ID: formatID(liveID)}))
	}
}

func TestAllocationInTheHostNamespaceLastsUntilAReboot(t *testing.T) {
	f := newCollectorFixture(t, formatID("guest"))
	f.setAttributes(formatID("guest"), allocator.Attributes{Namespace: sandbox})
	f.host.NextScan = gate.Scan{Host: sandbox, Namespaces: []allocator.Namespace{sandbox}}
	require.Equal(t, 1, f.countHeldAfterRuns(2*time.Hour))
	f.rebootHost()
	require.Zero(t, f.countHeldAfterRuns(2*time.Hour))
}

func TestNetworkListOmitsANetworkWithAnotherSubnet(t *testing.T) {
	socketPath := filepath.Join(newCollectorFixture(t).config.RunDirectory, "engine.sock")
	serveBodies(t, socketPath, "", `[{"Id":"pods"},{"Id":"other","IPAM":{"Config":[{"Subnet":"172.30.0.0/24"}]}}]`)
	ids, err := ListDockerNetworkIDs(t.Context(), socketPath, netip.MustParsePrefix("10.32.0.0/24"), nil)
	require.NoError(t, err)
	require.Equal(t, []string{"pods"}, ids)
}
