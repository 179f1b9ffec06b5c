package daemon_test

import (
	"net/netip"
	"testing"

	"ringlet/internal/api"
	"ringlet/internal/daemon/daemontest"
)

func TestAddressOutsideThePlanIsNotReadyBeforeTheHostServes(t *testing.T) {
	t.Parallel()
	host := daemontest.NewHost(t, "a-1", testCIDR).Start()
	for _, address := range []string{"10.48.0.9", "fd00:32::a"} {
		_, err := host.Allocate(t.Context(), "web", netip.MustParseAddr(address))
		daemontest.RequireCode(t, api.NotReady, err)
	}
}
