package rollout

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"ringlet/internal/api"
	"ringlet/internal/platform/routetable"
	"ringlet/internal/runtime/kubernetes/kubeapi"
)

const (
	birdVariable       = "RINGLET_BGP_SOCKET=/run/ringlet/bird.ctl"
	acceptanceVariable = "RINGLET_ACCEPT_VXLAN=true"
)

func listVariables(mode string, others ...string) []string {
	return append(others, "RINGLET_INSTALL_ROUTES="+mode)
}

// checkRoutingOfNode checks one of ten nodes, of which updatedCount run the revision with next.
func checkRoutingOfNode(t *testing.T, previous, next []string, updatedCount int) error {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"status": {"desiredNumberScheduled": 10, "updatedNumberScheduled": %d}}`, updatedCount)
	}))
	defer server.Close()
	apiClient, err := kubeapi.NewClient(&rest.Config{Host: server.URL}, "default")
	require.NoError(t, err)
	pod, status := Pod{DataDirectory: t.TempDir(), Server: apiClient}, api.Status{MemberCount: 10}
	require.NoError(t, pod.RecordReadiness(slices.Clone(previous), nil, status))
	return pod.CheckRouting(t.Context(), next, RunningDaemon{Status: status})
}

func TestRolloutMustTakeEachStepBetweenAutoAndBGP(t *testing.T) {
	steps := [][]string{
		listVariables("auto"), listVariables("auto", birdVariable),
		listVariables("own", birdVariable, acceptanceVariable), listVariables("own", birdVariable),
	}
	for previousIndex, previous := range steps {
		for nextIndex, next := range steps {
			err := checkRoutingOfNode(t, previous, next, 4)
			if max(previousIndex-nextIndex, nextIndex-previousIndex) > 1 {
				require.ErrorContains(t, err, "skips a step", "%s to %s", previous, next)
			} else {
				require.NoError(t, err, "%s to %s", previous, next)
			}
			require.NoError(t, checkRoutingOfNode(t, previous, next, 5), "a late node must follow the others")
		}
	}
}

func TestOnlyAStepThatLosesTrafficIsRefused(t *testing.T) {
	for _, test := range []struct {
		previous, next []string
		missingValue   string
	}{
		{listVariables("all"), listVariables("auto"), ""},
		{listVariables("auto"), listVariables("vxlan"), ""},
		{listVariables("all", acceptanceVariable), listVariables("vxlan"), ""},
		{listVariables("none"), listVariables("auto"), ""},
		{listVariables("own", birdVariable), listVariables("own"), ""},
		{nil, listVariables("vxlan"), ""},
		{listVariables("all"), listVariables("vxlan"), "routing.acceptVXLAN"},
		{listVariables("own", birdVariable), listVariables("all"), "routing.bgp.peers"},
	} {
		err := checkRoutingOfNode(t, test.previous, test.next, 0)
		if test.missingValue == "" {
			require.NoError(t, err, "%+v", test)
		} else {
			require.ErrorContains(t, err, test.missingValue, "%+v", test)
		}
	}
}

func TestOnlyAPeerBehindARouterPreventsTheModeDirect(t *testing.T) {
	paths := map[string]routetable.Path{
		"192.0.2.1": {IsLocal: true}, "192.0.2.2": {OutputIndex: 2, DeviceIndex: 2}, "198.51.100.1": {OutputIndex: 2},
	}
	findPath := func(address netip.Addr) routetable.Path { return paths[address.String()] }
	hosts := []api.HostRoutes{{Endpoint: "192.0.2.1:6790"}, {Endpoint: "192.0.2.2:6790"}, {Endpoint: "203.0.113.1:6790"}, {}}
	require.NoError(t, findRoutedPeer(hosts, findPath))
	hosts = append(hosts, api.HostRoutes{Endpoint: "198.51.100.1:6790"})
	require.ErrorContains(t, findRoutedPeer(hosts, findPath), "198.51.100.1 is behind a router")
}
