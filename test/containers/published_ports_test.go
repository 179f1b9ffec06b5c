package containers

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/knownbug"
)

func TestPortMappingsEndWithoutADelete(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		namespace, public := newVethContainer(t, "public")
		public.fields, public.arguments = portMappings, "IP=10.32.0.9"
		_, private := newVethContainer(t, "private")
		private.arguments = public.arguments
		hasMapping := func() bool { return strings.Contains(runCommand(t, "iptables-save"), "10.32.0.9:80") }

		t.Log("CNI GC")
		host.attachContainer(public)
		require.True(t, hasMapping())
		require.Zero(t, host.callPlugin(pluginCall{command: "GC", mainPlugin: vethPlugin, version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}))
		require.False(t, hasMapping())

		t.Log("the address gets another holder")
		host.attachContainer(public)
		namespace.Run("ip", "link", "delete", "eth0")
		host.deleteContainer(pluginCall{containerID: "public", namespacePath: namespace.Path})
		host.attachContainer(private)
		require.False(t, hasMapping())
		host.deleteContainer(private)

		t.Log("no command follows")
		private.fields, private.arguments = strings.Replace(portMappings, "8080", "9090", 1), "IP=10.32.0.10"
		host.attachContainer(private)
		host.attachContainer(public)
		namespace.Run("ip", "link", "delete", "eth0")
		waitUntil(t, "the daemon has removed the mapping", func() bool { return !hasMapping() })
		require.Contains(t, runCommand(t, "iptables-save"), "10.32.0.10:80")
	})
}

// In a pod, the daemon sees neither the runtime's plugins nor the host's iptables.
func TestDaemonInAContainerRemovesAbandonedPortMappings(t *testing.T) {
	runIsolated(t, nil, func() {
		wrapper := []string{"unshare", "--mount", "sh", "-ec", `mount -t tmpfs tmpfs /run/plugins; mount -t tmpfs tmpfs /usr/sbin; exec "$@"`, "sh"}
		host := startHost(t, wrapper, "--cidr", fleetBlock, "--name", "a-001", "--listen", "127.0.0.1:0")
		host.runRinglet("init")
		host.waitUntilServing()
		namespace, call := newVethContainer(t, "public")
		call.fields = portMappings
		host.attachContainer(call)
		namespace.Run("ip", "link", "delete", "eth0")
		waitUntil(t, "the daemon has removed the mapping", func() bool { return !strings.Contains(runCommand(t, "iptables-save"), "--to-destination") })
	})
}

func TestDeleteEndsTheFlowsOfItsAddresses(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		router := createUplink(t)
		host := startSingleHost(t, fleetBlock)
		_, public := newVethContainer(t, "public")
		public.fields, public.arguments = strings.Replace(portMappings, "tcp", "udp", 1), "IP=10.32.0.9"
		_, private := newVethContainer(t, "private")
		private.arguments = public.arguments
		router.Run("nft", "add table ip test { chain output { type filter hook output priority 0; udp dport 8080 udp sport set 5000; }; }")
		runCommand(t, "nft", `add table ip test {
			chain input { type filter hook input priority 0; udp sport 5000 counter drop; }
			chain forward { type filter hook forward priority 0; udp sport 5000 counter; }
		}`)
		// sendDatagram always uses the same flow.
		sendDatagram := func(expectedChain string, expectedCount int) {
			router.Run("bash", "-c", "echo >/dev/udp/"+uplinkAddress+"/8080")
			waitUntil(t, "the datagram reaches the chain "+expectedChain, func() bool {
				return strings.Contains(runCommand(t, "nft", "list chain ip test "+expectedChain), fmt.Sprint("packets ", expectedCount))
			})
		}
		host.attachContainer(public)
		sendDatagram("forward", 1)

		t.Log("the flow outlasts its rule, and the DEL of another container")
		runCommand(t, "iptables", "-t", "nat", "-F", "PREROUTING")
		_, other := newVethContainer(t, "other")
		host.attachContainer(other)
		host.deleteContainer(other)
		sendDatagram("forward", 2)

		host.deleteContainer(public)
		host.attachContainer(private)
		sendDatagram("input", 1)
	})
}

func TestContainerCannotPublishAPortOfTheDaemon(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startHost(t, nil, "--cidr", fleetBlock, "--name", "a-001", "--listen", "127.0.0.1:6790", "--metrics-listen", ":6791")
		host.runRinglet("init")
		host.waitUntilServing()
		_, call := newVethContainer(t, "web")
		for mapping, isRefused := range map[string]bool{
			`"hostPort": 6790, "protocol": "tcp"`: true, `"HostPort": 6790, "Protocol": "TCP", "HostIP": "127.0.0.1"`: true,
			`"hostPort": 6791, "protocol": "tcp", "hostIP": "127.0.0.2"`: true,
			`"hostPort": 6790, "protocol": "udp"`:                        false, `"hostPort": 6790, "protocol": "tcp", "hostIP": "127.0.0.2"`: false,
		} {
			call.fields = `"runtimeConfig": {"portMappings": [{"containerPort": 80, ` + mapping + `}]},`
			if message := host.runPluginCommand("ADD", call).Msg; isRefused {
				require.Contains(t, message, "the ringlet daemon listens", mapping)
				requireNoAttachment(t, host)
			} else {
				require.Empty(t, message, mapping)
			}
			host.deleteContainer(call)
		}
	})
}

func TestPortmapGetsTheEnvironmentOfTheRuntime(t *testing.T) {
	runIsolated(t, nil, func() {
		_, call := newVethContainer(t, "web")
		call.command, call.fields = "ADD", portMappings
		writeFile(t, pluginDirectory+"/portmap", "#!/bin/sh\ntest \"$XTABLES_LIBDIR\" = /extensions\n")
		command := startSingleHost(t, fleetBlock).newPluginCommand(call)
		command.Env = append(command.Env, "XTABLES_LIBDIR=/extensions")
		output, err := command.Output()
		require.NoError(t, err, "%s", output)
	})
}

// A portmap is as slow as this one while many containers start.
func TestSlowPortmapFailsNoStart(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		_, call := newVethContainer(t, "web")
		call.fields = portMappings
		writeFile(t, pluginDirectory+"/portmap", "#!/bin/sh\nsleep 3\n")
		host.attachContainer(call)
	})
}

func TestAddDoesNotWaitForABlockedPortmap(t *testing.T) {
	runIsolated(t, []string{"flock"}, func() {
		host := startSingleHost(t, fleetBlock)
		_, call := newVethContainer(t, "web")
		call.fields = portMappings
		writeFile(t, pluginDirectory+"/portmap", "#!/bin/sh\nflock /run/xtables.lock true\n")
		lock, err := os.Create("/run/xtables.lock")
		require.NoError(t, err)
		require.NoError(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
		unlock := time.AfterFunc(4*time.Second, func() { _ = lock.Close() })
		if host.runPluginCommand("ADD", call); !unlock.Stop() {
			err = errors.New("ADD waited 4 s for the xtables lock, expected a result within 2 s")
		}
		knownbug.ExpectFailure(t, "N175", err)
	})
}

func TestOutdatedRecordRemovesNoPortOfARunningContainer(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		_, web := newVethContainer(t, "web")
		_, other := newVethContainer(t, "other")
		web.fields, web.arguments, other.arguments = portMappings, "IP=10.32.0.9", "IP=10.32.0.9"
		host.attachContainer(web)

		t.Log("a restart under an older release does not change the records")
		records := host.runtimeDirectory + "/published-ports"
		require.NoError(t, os.Rename(records, records+".saved"))
		host.deleteContainer(web)
		web.arguments = "IP=10.32.0.10"
		host.attachContainer(web)
		require.NoError(t, errors.Join(os.RemoveAll(records), os.Rename(records+".saved", records)))

		host.attachContainer(other)
		require.Contains(t, runCommand(t, "iptables-save"), "10.32.0.10:80")
	})
}
