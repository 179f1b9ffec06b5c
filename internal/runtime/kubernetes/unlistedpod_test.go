package kubernetes

import (
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/testing/knownbug"
)

// The deletion of a Node removes its pods from the API server, but stops no container of a node that is cut off.
func TestNoClusterIsFoundedBesideAPodOfADeletedNode(t *testing.T) {
	t.Parallel()
	callsInit := func(podsOfOtherNodes string) bool {
		fake := newFakeAPIServer("Running", "Running")
		fake.podsOfOtherNodes = podsOfOtherNodes
		local := newIdleAgent(t, fake)
		// No daemon runs, so a call of init shows as a warning.
		local.options.hostIP, local.client = fake.getNodeAddress(1), client.New("/nonexistent")
		for _, number := range []int{1, 2} {
			listener, err := net.Listen("tcp", local.options.formatPeerEndpoint(fake.getNodeAddress(number)))
			require.NoError(t, err)
			defer listener.Close()
		}
		waiting := api.Status{CIDR: netip.MustParsePrefix("10.32.0.0/16")}
		if local.findCluster(t.Context(), waiting) != nil {
			require.NoError(t, local.findCluster(t.Context(), waiting))
		}
		return strings.Contains(local.LastWarning, "cannot reach the daemon")
	}
	require.False(t, callsInit(`{"status": {"phase": "Running", "podIPs": [{"ip": "10.32.0.9"}]}}`))
	var violation error
	if callsInit("") {
		violation = errors.New("the agent founds a second cluster")
	}
	knownbug.ExpectFailure(t, "N226", violation, "founds a second cluster")
}
