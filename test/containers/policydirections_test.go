package containers

import (
	"strings"
	"testing"
)

func TestStatusReportsAPolicyThatDropsOnlyInboundConnections(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		host := startRoutedCluster(t, "--install-routes", "all")[0]
		hasNotice := func() bool { return strings.Contains(host.runRinglet("status"), "policy of") }
		host.namespace.Run("nft", "add table inet site { chain routed { type filter hook forward priority 0; policy drop; iifname != uplink accept; }; }")
		waitUntil(t, "status reports the policy", hasNotice)
		host.namespace.Run("nft", "add rule inet site routed iifname uplink accept")
		waitUntil(t, "status omits the policy", func() bool { return !hasNotice() })
	})
}
