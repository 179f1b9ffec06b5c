package containers

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

// Commit 4c224661 ran portmap for ringlet-veth, so its containers have the same rules as one of this chain.
func TestLaterContainerTakesAHostPortFromPortmap(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		router := createUplink(t)
		host := startSingleHost(t, fleetBlock)
		_, earlierCall := publishThroughChain(t, host, vethPlugin, "8080")
		later, laterCall := newVethContainer(t, "later")
		laterCall.fields, earlierCall.fields = portMappings, portMappings
		host.attachContainer(laterCall)
		serveSourceAddress(t, later)
		var violation error
		if !canConnect(router, uplinkAddress, "8080") {
			violation = errors.New("port 8080 does not lead to the later container")
		}
		host.deleteContainer(earlierCall)
		require.True(t, canConnect(router, uplinkAddress, "8080"))
		knownbug.ExpectFailure(t, "N440", violation, "does not lead to the later container")
	})
}
