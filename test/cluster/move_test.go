package cluster_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/localapi"
)

// A claim that directly follows the release on another host also waits for that host's scan.
func TestStaticAddressMovesBetweenHostsWithoutARefusal(t *testing.T) {
	t.Parallel()
	const moveCount = 300
	f := startCluster(t, 5)
	hosts, address := f.Hosts(), netip.MustParseAddr("10.32.1.17")
	require.Eventually(t, func() bool {
		_, err := hosts[0].RunCommand(f.newContext(), "reserve", "--static", "10.32.1.16/28")
		return err == nil
	}, waitTimeout, pollInterval)
	for _, releaseAge := range []time.Duration{0, 20 * time.Millisecond} {
		var latencies []time.Duration
		for index := range moveCount {
			time.Sleep(releaseAge)
			host, startTime := hosts[index%len(hosts)], time.Now()
			reply := f.startContainer(host, address)
			latencies = append(latencies, time.Since(startTime))
			require.Equal(t, localapi.OK, reply.Outcome, reply.Message)
			require.Equal(t, address, reply.Address)
			f.releaseContainers(host)
		}
		slices.Sort(latencies)
		t.Logf("%s after the release: p50 %s, p99 %s, maximum %s",
			releaseAge, latencies[moveCount/2], latencies[moveCount*99/100], latencies[moveCount-1])
	}
}
