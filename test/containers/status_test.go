package containers

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

func TestStatusFailsWithoutSpaceOnTheSmallSideOfASplit(t *testing.T) {
	runIsolated(t, nil, func() {
		endpoints := []string{"127.0.0.1:6790", "127.0.0.2:6790", "127.0.0.3:6790", "127.0.0.4:6790", "127.0.0.5:6790"}
		var hosts []*host
		for index, endpoint := range endpoints {
			hosts = append(hosts, startHost(t, nil, "--cidr", "10.32.0.0/27", "--name", fmt.Sprint("a-", index), "--listen", endpoint, "--join", strings.Join(endpoints, ","), "--scan", "off"))
		}
		local, status := hosts[0], pluginCall{command: "STATUS", version: "1.1.0"}
		local.runRinglet("init")
		for _, member := range hosts {
			member.waitUntilServing()
		}
		for _, id := range []string{"first", "second", "third"} {
			waitForSuccess(t, hosts[1].formatCommand("allocate", id)...)
		}
		for _, member := range hosts[2:] {
			member.stopWithSignal(os.Kill)
		}
		waitForMissingCounts := func() {
			waitUntil(t, "the host has a neighbor, but not its site's counts", func() bool {
				var overview api.Overview
				return local.getJSON(api.OverviewPath, &overview) == nil && overview.NeighborCount > 0 && overview.Sites[0].IsFreeUnknown
			})
		}
		waitForMissingCounts()
		require.Zero(t, local.callPlugin(status))
		containerCount := 0
		waitUntil(t, "ADD and STATUS fail", func() bool {
			containerCount++
			return local.callPlugin(pluginCall{command: "ADD", containerID: fmt.Sprint(containerCount)}).Code != 0 && local.callPlugin(status).Code == 50
		})

		t.Log("no request has been refused recently")
		local.restartDaemon()
		waitForMissingCounts()
		allocationCount := len(local.listAllocations())
		// The search can outlast the plugin's deadline on a busy machine, and then answers the next STATUS.
		waitUntil(t, "STATUS fails", func() bool {
			startTime := time.Now()
			code := local.callPlugin(status).Code
			require.True(t, code == 50 || time.Since(startTime) >= 1900*time.Millisecond, "STATUS returned code %d before its deadline, expected 50", code)
			return code == 50
		})
		require.Len(t, local.listAllocations(), allocationCount)

		t.Log("the only neighbor has space, which no count shows")
		local.stopWithSignal(os.Kill)
		for id := range hosts[1].listAllocations() {
			hosts[1].runRinglet("release", id)
		}
		local.restartDaemon()
		waitForMissingCounts()
		waitUntil(t, "STATUS succeeds", func() bool { return local.callPlugin(status).Code == 0 })
		require.Len(t, local.listAllocations(), allocationCount)
		local.addContainer(pluginCall{containerID: "last"})
	})
}

func TestStatusJudgesThePoolOfItsNetwork(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, "10.32.0.0/28")
	getStatusCode := func(setting string) int {
		field := strings.Replace(host.formatIPAMField(), "{", "{"+setting, 1)
		return host.callPlugin(pluginCall{command: "STATUS", version: "1.1.0", ipamField: field}).Code
	}
	const inPool = `"pool": "red",`
	require.Equal(t, 50, getStatusCode(inPool), "the pool does not exist")
	host.runRinglet("pool", "add", "red", "10.32.0.8/30")
	host.runRinglet("reserve", "--static", "10.32.0.8/30")
	require.Zero(t, getStatusCode(inPool), "a request can name an address")
	host.runRinglet("unreserve", "10.32.0.8/30")
	host.fillBlock(13 - 4)
	require.Equal(t, 50, getStatusCode(""))
	require.Zero(t, getStatusCode(inPool))
	require.Zero(t, getStatusCode(`"poolsFromAgent": true,`), "a pod can select the pool")

	host.deleteContainer(pluginCall{containerID: "filler0"})
	for index := range 4 {
		host.runRinglet("allocate", fmt.Sprint("pooled-", index), "--pool", "red")
	}
	require.Equal(t, 50, getStatusCode(inPool))
	require.Zero(t, getStatusCode(""))
}

func TestStatusTakesNoAddressOfAPool(t *testing.T) {
	runIsolated(t, nil, func() {
		endpoints := []string{"127.0.0.1:6790", "127.0.0.2:6790"}
		var hosts []*host
		for index, endpoint := range endpoints {
			hosts = append(hosts, startHost(t, nil, "--cidr", "10.32.0.0/27", "--name", fmt.Sprint("a-", index), "--listen", endpoint, "--join", strings.Join(endpoints, ","), "--scan", "off"))
		}
		user, idle := hosts[0], hosts[1]
		user.runRinglet("init")
		idle.waitUntilServing()
		user.runRinglet("pool", "add", "red", "10.32.0.8/30")
		for index := range 4 {
			waitForSuccess(t, user.formatCommand("allocate", fmt.Sprint("pooled-", index), "--pool", "red")...)
		}
		status := pluginCall{command: "STATUS", version: "1.1.0", ipamField: strings.Replace(idle.formatIPAMField(), "{", `{"pool": "red",`, 1)}
		waitUntil(t, "STATUS fails", func() bool { return idle.callPlugin(status).Code == 50 })
		user.runRinglet("release", "pooled-0")
		waitUntil(t, "STATUS succeeds", func() bool { return idle.callPlugin(status).Code == 0 })
		require.Zero(t, idle.getOverview().Pools[0].FreeCount)

		t.Log("the only free address outside the pool is a released static one")
		static := strings.TrimSpace(user.runRinglet("allocate", "static", "--address", "10.32.0.2"))
		for index := range 29 - 4 - 1 {
			waitForSuccess(t, user.formatCommand("allocate", fmt.Sprint("plain-", index))...)
		}
		user.runRinglet("release", "static")
		waitUntil(t, "STATUS succeeds", func() bool { return idle.callPlugin(pluginCall{command: "STATUS", version: "1.1.0"}).Code == 0 })
		require.Contains(t, idle.runRinglet("lookup", static), "a-0")
	})
}
