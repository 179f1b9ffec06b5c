package plugin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// `podman network reload` requests both addresses of the first result, even if the container has since disabled IPv6.
func TestStaticAddressPairDoesNotRequireIPv6(t *testing.T) {
	request := addRequest{static: staticAddresses{dualStack[0].Addr(), dualStack[ipv6Index].Addr()}}
	for canUseIPv6, expected := range map[bool][]assignment{false: dualStack[:1], true: dualStack} {
		selected, err := request.selectFamilies(dualStack, func() bool { return canUseIPv6 })
		require.NoError(t, err)
		require.Equal(t, expected, selected)
	}
	request.families = []int{0, ipv6Index}
	_, err := request.selectFamilies(dualStack, func() bool { return false })
	require.ErrorContains(t, err, "requires IPv6")
}
