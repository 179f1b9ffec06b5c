package containers

import (
	"debug/elf"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var webContainer = pluginCall{containerID: "web"}

func TestPluginIsStaticAndLinksNoSlowPackage(t *testing.T) {
	for _, plugin := range []string{"ringlet-ipam", vethPlugin} {
		executable, err := elf.Open(filepath.Join(binaryDirectory, plugin))
		require.NoError(t, err)
		defer executable.Close()
		require.Nil(t, executable.Section(".interp"))
		dependencies := strings.Fields(runCommand(t, "go", "list", "-deps", "ringlet/cmd/"+plugin))
		for _, name := range []string{"net", "encoding/json", "regexp", "crypto", "runtime/cgo"} {
			require.NotContains(t, dependencies, name)
		}
	}
}

// ADD is repeated with the same ID and no DEL, also after a reboot.
func TestRepeatedAddReturnsTheSameAddress(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, fleetBlock)
	host.fillBlock(2)
	address := host.addContainer(webContainer)
	require.Equal(t, address, host.addContainer(webContainer))
	host.rebootMachine()
	require.Equal(t, address, host.addContainer(webContainer))
	require.Equal(t, address, host.listAllocations()["cni/pods/web/eth0"])
	require.NotEqual(t, address, host.addContainer(pluginCall{containerID: "web", network: "other"}))
	host.addContainer(pluginCall{containerID: strings.Repeat("c", 240), network: strings.Repeat("n", 240)})
}

// Containers are deleted while the daemon is down.
func TestDeleteTakesEffectWhenTheDaemonReturns(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, fleetBlock)
	for _, startDaemon := range []func(){host.restartDaemon, host.rebootMachine} {
		host.addContainer(webContainer)
		host.stopWithSignal(os.Kill)
		host.deleteContainer(webContainer)
		require.Equal(t, 11, host.callPlugin(pluginCall{command: "ADD", containerID: "web"}).Code)
		startDaemon()
		require.Empty(t, host.listAllocations())

		host.addContainer(webContainer)
		startDaemon()
		require.Len(t, host.listAllocations(), 1, "the DEL was applied to a later ADD")
	}
}

// Requests time out in the socket of a paused daemon, which then resumes.
func TestRequestsToAPausedDaemonKeepTheirOrder(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, fleetBlock)
	host.addContainer(webContainer)
	host.pauseDaemon()
	var group errgroup.Group
	for index := range 20 {
		group.Go(func() error {
			containerID := fmt.Sprint("failed", index)
			_ = host.newPluginCommand(pluginCall{command: "ADD", containerID: containerID}).Run()
			return host.newPluginCommand(pluginCall{command: "DEL", containerID: containerID}).Run()
		})
	}
	host.deleteContainer(webContainer)
	require.NoError(t, group.Wait())
	require.NoError(t, host.Signal(syscall.SIGCONT))

	expected := map[string]string{"cni/pods/web/eth0": host.addContainer(webContainer)}
	require.Equal(t, expected, host.listAllocations())
	host.rebootMachine()
	require.Equal(t, expected, host.listAllocations())
}

func TestOrphanedPluginChangesNothing(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, fleetBlock)
	expected := map[string]string{"cni/pods/web/eth0": host.addContainer(webContainer)}
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	for _, call := range []pluginCall{{command: "ADD", containerID: "orphan"}, {command: "DEL", containerID: "web"}} {
		command := host.newPluginCommand(call)
		command.Stdout = writer
		require.Error(t, command.Run())
		require.Equal(t, expected, host.listAllocations())
	}
}

func TestConcurrentPluginsLeakNothing(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, fleetBlock)
	const containerCount = 50
	var group errgroup.Group
	for index := range containerCount {
		group.Go(func() error {
			for _, command := range []string{"DEL", "ADD", "DEL", "DEL", "ADD", "DEL", "ADD"} {
				if output, err := host.newPluginCommand(pluginCall{command: command, containerID: fmt.Sprint(index)}).Output(); err != nil {
					return fmt.Errorf("%s: %w: %s", command, err, output)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	host.restartDaemon()
	require.Len(t, host.listAllocations(), containerCount)
}

// Under rapid churn, reuse waits for the reuse delay while other space is free.
func TestChurnUsesOtherSpaceBeforeReuse(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, smallBlock, "--reuse-delay", "1h")
	var addresses []string
	for range smallBlockCapacity {
		address := host.addContainer(webContainer)
		require.NotContains(t, addresses, address)
		addresses = append(addresses, address)
		host.deleteContainer(webContainer)
	}
	require.Equal(t, addresses[0], host.addContainer(webContainer))
}

// TestChurnUsesOtherSpaceBeforeReuse overrides the default, so that it does not depend on timing.
func TestReuseDelayIsEnabledByDefault(t *testing.T) {
	t.Parallel()
	require.Regexp(t, `--reuse-delay .*\(default 30s\)`, runCommand(t, binaryDirectory+"/ringlet", "daemon", "--help"))
}

func TestStaticAddressIsExclusive(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, fleetBlock)
	require.Equal(t, "10.40.0.9", host.addContainer(pluginCall{containerID: "web", arguments: "IP=10.40.0.9"}))
	require.Equal(t, 100, host.callPlugin(pluginCall{command: "ADD", containerID: "other", arguments: "IP=10.40.0.9"}).Code)
	require.Equal(t, 7, host.callPlugin(pluginCall{command: "ADD", containerID: "other", arguments: "IP=10.99.0.9"}).Code)
}

func TestCheckComparesThePreviousResult(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, fleetBlock)
	checkAddress := func(address string) int {
		return host.callPlugin(pluginCall{command: "CHECK", containerID: "web", fields: `"prevResult": {"ips": [{"address": "` + address + `/12"}]},`}).Code
	}
	address := host.addContainer(webContainer)
	require.Zero(t, checkAddress(address))
	require.Equal(t, 101, checkAddress("10.40.0.9"))
	host.deleteContainer(webContainer)
	require.Equal(t, 101, checkAddress(address))
}

func TestStatusFailsOnlyIfAddWould(t *testing.T) {
	t.Parallel()
	host := startHost(t, nil, "--cidr", smallBlock, "--name", "a-001", "--listen", "127.0.0.1:0")
	status := pluginCall{command: "STATUS", version: "1.1.0"}
	require.Equal(t, 50, host.callPlugin(status).Code, "before init")
	host.runRinglet("init")
	host.waitUntilServing()
	require.Zero(t, host.callPlugin(status))
	host.fillBlock(smallBlockCapacity)
	require.Equal(t, 50, host.callPlugin(status).Code, "exhausted")
	host.deleteContainer(pluginCall{containerID: "filler0"})
	require.Zero(t, host.callPlugin(status))
	host.stopWithSignal(os.Kill)
	require.Equal(t, 50, host.callPlugin(status).Code, "daemon down")
}

func TestGCReleasesOnlyInvalidAttachmentsOfItsNetwork(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, fleetBlock)
	host.runRinglet("allocate", "manual")
	host.addContainer(pluginCall{containerID: "stale", network: "other"})
	host.addContainer(webContainer)
	expected := host.listAllocations()
	for _, key := range []string{"cni.dev/valid-attachments", "cni.dev/attachments"} {
		host.addContainer(pluginCall{containerID: "stale"})
		require.Zero(t, host.callPlugin(pluginCall{command: "GC", version: "1.1.0", fields: `"` + key + `": [{"containerID": "web", "ifname": "eth0"}],`}))
		require.Equal(t, expected, host.listAllocations())
	}
	require.Zero(t, host.callPlugin(pluginCall{command: "GC", version: "1.1.0", fields: `"cni.dev/valid-attachments": null,`}))
	delete(expected, "cni/pods/web/eth0")
	require.Equal(t, expected, host.listAllocations())
}
