package plugin

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOrdinalSelectsAnEntryOfEachFamily(t *testing.T) {
	for _, test := range []struct{ list, podName, expected string }{
		{"10.32.6.16/28", "db-0", "[10.32.6.16 invalid IP]"},
		{"10.32.6.16/28", "db-2-15", "[10.32.6.31 invalid IP]"},
		{"10.32.0.0/16", "db-258", "[10.32.1.2 invalid IP]"},
		{"10.32.6.9, 10.32.7.0/31,\r\n10.32.6.3\n", "db-2", "[10.32.7.1 invalid IP]"},
		{"10.32.6.9 10.32.7.0/31 10.32.6.3,", "db-3", "[10.32.6.3 invalid IP]"},
		{"fd00::/64,10.32.6.9,10.32.6.7", "db-1", "[10.32.6.7 fd00::1]"},
		{"10.32.6.16/28", "db-16", "has 16 addresses, but the ordinal 16 needs 17"},
		{"10.32.6.16/28,fd00::9", "db-1", "has 1 addresses"},
		{" , ", "db-0", "has 0 addresses"},
		{"10.32.6.17/28", "db-0", `contains "10.32.6.17/28"`},
		{"10.32.6.1,10.32.6.2-10.32.6.9", "db-0", `contains "10.32.6.2-10.32.6.9"`},
		{"10.32.6.16/28", "web-5d9c-x7k2p", "does not end in an ordinal"},
		{"10.32.6.16/28", "7", "does not end in an ordinal"},
		{"10.32.6.16/28", "", "does not end in an ordinal"},
	} {
		selected, err := selectByOrdinal(test.list, test.podName)
		if strings.HasPrefix(test.expected, "[") {
			require.NoError(t, err, test)
			require.Equal(t, test.expected, fmt.Sprint(selected), test)
		} else {
			require.ErrorContains(t, err, test.expected, test)
		}
	}
}

func TestReplicaRequestsItsAddressWithinThePolicy(t *testing.T) {
	for annotations, expectedError := range map[string]string{
		`"ringlet/addresses": "10.32.0.8/30"`:                                 "",
		`"ringlet/addresses": "10.32.0.16/30"`:                                "may not request the static address 10.32.0.17",
		`"ringlet/addresses": "10.32.0.8/30", "ringlet/address": "10.32.0.9"`: "both",
	} {
		daemon := startMockDaemon(t, http.StatusOK, allocationReply)
		config := daemon.formatConfig(`, "runtimeConfig": {"io.kubernetes.cri.pod-annotations": {`+annotations+`}}`,
			`, "staticAddresses": {"shop": ["10.32.0.8/30"]}`)
		variables := environment{"CNI_ARGS": "IgnoreUnknown=1;K8S_POD_NAMESPACE=shop;K8S_POD_NAME=db-1"}
		if expectedError != "" {
			require.Contains(t, requireError(t, config, variables, 7), expectedError)
			continue
		}
		requireResult(t, config, variables)
		require.Len(t, daemon.requests, 2, "the pending releases precede a static address")
		<-daemon.requests
		require.Contains(t, <-daemon.requests, `"10.32.0.9"`)
	}
}

func FuzzSelectByOrdinal(f *testing.F) {
	f.Add("10.32.6.9, 10.32.7.0/31 fd00::/8", uint32(2))
	f.Fuzz(func(t *testing.T, list string, ordinal uint32) {
		selected, err := selectByOrdinal(list, fmt.Sprint("db-", ordinal))
		require.Equal(t, err != nil, selected == staticAddresses{}, "an accepted list must never mean a dynamic address")
		require.False(t, selected[0].Is6() || selected[ipv6Index].Is4())
	})
}
