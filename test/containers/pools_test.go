package containers

import (
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/trace"
)

const poolName, poolCIDR, poolCapacity = "payments", "10.32.0.32/28", 16

func (r *recorder) allocateFromPool(local *routedHost, id string) localapi.Reply {
	return r.RecordAction(trace.Allocate, local.address, func(record *history.Record) {
		record.Container, record.Pool, record.Reply = id, poolName, local.newClient().AllocateFromPool(id, poolName)
	}).Reply
}

// startDockerContainer returns the output of a failed start.
func (r *recorder) startDockerContainer(local *routedHost) (failure string) {
	r.RecordAction(trace.Allocate, local.address, func(record *history.Record) {
		before := local.listAllocations()
		output, err := newCommand("docker", "run", "--detach", "--network", "pooled", imageName, "sleep", "600").CombinedOutput()
		if record.Pool = poolName; err != nil {
			record.Container, record.Outcome, failure = "refused", localapi.NoSpace, string(output)
			return
		}
		shown := runCommand(r.t, "docker", "exec", strings.TrimSpace(string(output)), "ip", "address", "show", "eth0")
		record.Outcome, record.Address = localapi.OK, parseInterfaceAddresses(shown)[0]
		for id := range local.listAllocations() {
			if _, existed := before[id]; !existed {
				record.Container = id
			}
		}
	})
	return failure
}

func TestDockerAndAPIClientsUseAPoolThroughASplitUntilItIsFull(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		const cidr = "10.32.0.0/26"
		flags := []string{"--cidr", cidr, "--join", "127.0.0.1:6790,127.0.0.2:6791"}
		a := &routedHost{address: "a-1", site: "a"}
		a.host = startHost(t, nil, append(flags, "--name", a.address, "--site", a.site, "--listen", "127.0.0.1:6790", "--scan", "off")...)
		b := &routedHost{address: "b-1", site: "b"}
		b.host = startHost(t, nil, append(flags, "--name", b.address, "--site", b.site, "--listen", "127.0.0.2:6791", "--docker")...)
		a.runRinglet("init")
		a.waitUntilServing()
		b.waitUntilServing()
		r := newRecorder(t, cidr, []*routedHost{a, b})
		startContainerd(t)
		defer startDockerd(t).stopWithSignal(os.Interrupt)
		runCommand(t, "docker", "load", "--input", imageArchive)
		createNetwork := strings.Fields("docker network create --ipam-driver ringlet --ipam-opt pool=" + poolName + " pooled")
		output, _ := newCommand(createNetwork...).CombinedOutput()
		require.Contains(t, string(output), `there is no pool "payments"`)
		r.runRinglet(a, "pool", "add", poolName, poolCIDR)
		require.Equal(t, poolCapacity, a.getOverview().Sites[0].PooledCount+a.getOverview().Sites[1].PooledCount)
		runCommand(t, createNetwork...)

		t.Log("each site uses its share in a split")
		r.RecordAction(trace.Partition, "", func(record *history.Record) {
			record.Groups = [][]string{{"a"}, {"b"}}
			runCommand(t, "iptables", "--append", "INPUT", "--protocol", "tcp", "--match", "multiport", "--ports", "6790,6791", "--jump", "DROP")
			runCommand(t, "iptables", "--append", "INPUT", "--protocol", "udp", "--match", "multiport", "--ports", "6791,6792", "--jump", "DROP")
		})
		for index := range 3 {
			require.Empty(t, r.startDockerContainer(b))
			require.Equal(t, localapi.OK, r.allocateFromPool(a, fmt.Sprint("split-", index)).Outcome)
			require.Equal(t, localapi.OK, r.allocateAddress(b, fmt.Sprint("plain-", index)).Outcome)
		}
		r.RecordAction(trace.Heal, "", func(*history.Record) { runCommand(t, "iptables", "--flush", "INPUT") })
		r.WaitForAgreement()
		waitForSuccess(t, a.formatCommand("check")...)

		t.Log("the pool fills up")
		for index := range poolCapacity - 7 {
			require.Equal(t, localapi.OK, r.allocateFromPool(a, fmt.Sprint("filler-", index)).Outcome)
		}
		require.Empty(t, r.startDockerContainer(b))
		require.Contains(t, r.startDockerContainer(b), `no free address in pool "payments"`)
		require.Equal(t, localapi.NoSpace, r.allocateFromPool(a, "refused").Outcome)
		require.Equal(t, localapi.OK, r.allocateAddress(a, "plain").Outcome)
		require.Regexp(t, `payments +a +12 +0 +1\npayments +b +4 +0 +1`, a.runRinglet("pool", "list"))
		require.Contains(t, b.runRinglet("status"), "4 allocated and 0 free on this host")
		require.Contains(t, a.failRinglet("pool", "remove", poolName), `"filler-0" on host "a-1"`)
		r.RequireCleanHistory()
		runCommand(t, "sh", "-c", "docker ps --quiet | xargs docker rm --force")
	})
}

func TestOnlyAPoolWithTheOptionIsMasqueraded(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		const ipv6Router, ipv6Uplink = "2001:db8::1", "2001:db8::2"
		router := createUplink(t)
		router.Run("sh", "-ec", "ip address add "+ipv6Router+"/64 dev lan nodad; ip route add default via "+uplinkAddress+
			"; ip route add default via "+ipv6Uplink)
		runCommand(t, "ip", "address", "add", ipv6Uplink+"/64", "dev", "uplink", "nodad")
		serveSourceAddress(t, router)
		host := startSingleHost(t, fleetBlock, "--masquerade")
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		require.Contains(t, host.runRinglet("pool", "add", poolName, poolCIDR), "fd00:32::20/124")
		plain, call := newVethContainer(t, "plain")
		host.attachContainer(call)
		pooled, call := newVethContainer(t, "pooled")
		call.fields = `"pool": "payments",`
		_, addresses := host.attachContainer(call)
		require.True(t, netip.MustParsePrefix(poolCIDR).Contains(netip.MustParseAddr(addresses[0])), addresses)

		require.Equal(t, uplinkAddress, getSourceAddress(plain, routerAddress))
		require.Equal(t, addresses[0], getSourceAddress(pooled, routerAddress))
		require.Equal(t, addresses[1], getSourceAddress(pooled, "["+ipv6Router+"]"))
		host.runRinglet("pool", "add", poolName, poolCIDR, "--masquerade")
		waitUntil(t, "the pool is masqueraded", func() bool { return getSourceAddress(pooled, routerAddress) == uplinkAddress })
		// Each family has its own transaction.
		waitUntil(t, "its IPv6 range is masqueraded", func() bool { return getSourceAddress(pooled, "["+ipv6Router+"]") == ipv6Uplink })
	})
}
