package routes

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netwatch"
	"ringlet/internal/platform/routetable"
)

func TestBridgeDoesNotHideAPeerThatOwnsItsWholeNetwork(t *testing.T) {
	f := newFixture(t)
	f.runScript("ip link add pods up type bridge; ip address add 10.33.0.1/24 dev pods")
	f.ownership.Blocks, f.peer.CIDRs = append(f.ownership.Blocks, netip.MustParsePrefix("10.33.0.0/24")), parsePrefixes("10.33.0.0/24")
	f.applyChanges(netwatch.Changes{IsIncomplete: true})
	for _, address := range []string{"10.33.0.2", "10.33.0.254"} {
		require.Contains(t, f.runScript("ip route get "+address), "via 192.0.2.2")
	}
	require.Contains(t, f.runScript("ip route get 10.33.0.1"), "local")

	f.runScript("ip link delete pods")
	f.applyChanges(netwatch.Changes{IsIncomplete: true})
	f.requireRoutes(localRoute, "10.33.0.0/24 via 192.0.2.2")
}

func TestBlackholeReturnsWhenTheBridgeGoesDown(t *testing.T) {
	for _, script := range []string{"ip link delete pods", "ip link set pods down"} {
		t.Run(script, func(t *testing.T) {
			f := newFixture(t)
			f.runScript("ip link add pods up type bridge; ip address add 10.32.0.1/16 dev pods")
			f.applyChanges(netwatch.Changes{IsIncomplete: true})
			f.requireRoutes("10.32.1.0/24 dev pods", peerRoute)
			notifications := make(chan struct{}, 100)
			watcher, err := netwatch.Start(routetable.Protocol, func() { notifications <- struct{}{} })
			require.NoError(t, err)
			defer watcher.Close()
			require.NoError(t, watcher.WatchContainerRoutes())

			f.runScript(script)
			for !strings.Contains(f.runScript("ip route"), localRoute) {
				select {
				case <-notifications:
					f.applyChanges(watcher.TakeChanges())
				case <-time.After(10 * time.Second):
					require.FailNow(t, "no event has restored "+localRoute)
				}
			}
		})
	}
}

func TestProxyARPReturnsWithoutAnAudit(t *testing.T) {
	const settingPath = "/proc/sys/net/ipv4/conf/pods/proxy_arp"
	f := newFixture(t)
	f.runScript("ip link add pods up type bridge; ip address add 10.32.0.1/16 dev pods")
	f.applyChanges(netwatch.Changes{IsIncomplete: true})
	notifications := make(chan struct{}, 100)
	watcher, err := netwatch.Start(routetable.Protocol, func() { notifications <- struct{}{} })
	require.NoError(t, err)
	defer watcher.Close()

	f.runScript("echo 0 >" + settingPath)
	for f.runScript("cat "+settingPath) != "1\n" {
		select {
		case <-notifications:
			f.applyChanges(watcher.TakeChanges())
		case <-time.After(10 * time.Second):
			require.FailNow(t, "no event has restored proxy_arp")
		}
	}
}
