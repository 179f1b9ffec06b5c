package containers

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The message types RTM_DELLINK and IPCTNL_MSG_CT_GET. strace splits the latter if it can identify the socket.
var (
	linkDeletionPattern = regexp.MustCompile(`nlmsg_type=0x11\b`)
	flowDumpPattern     = regexp.MustCompile(`nlmsg_type=(0x101|0x1<<8\|0x1)\b`)
)

// traceNetlinkRequests runs command, and returns the datagrams that the plugin has sent.
func (h *host) traceNetlinkRequests(command string, call pluginCall) string {
	call.command = command
	plugin, tracePath := h.newPluginCommand(call), filepath.Join(h.t.TempDir(), "trace")
	tracer := exec.Command("strace", "--follow-forks", "--const-print-style=raw", "--trace=sendto", "--output", tracePath, plugin.Path)
	tracer.Env, tracer.Stdin = plugin.Env, plugin.Stdin
	output, err := tracer.CombinedOutput()
	require.NoError(h.t, err, "%s", output)
	trace, err := os.ReadFile(tracePath)
	require.NoError(h.t, err)
	return string(trace)
}

// waitForDelegation repeats attempt, because a plugin does the work itself if the daemon needs over 100 ms.
func waitForDelegation(t *testing.T, attempt func() (isDelegated bool)) {
	waitUntil(t, "the daemon does the plugin's work", attempt)
}

func TestDeleteRemovesThePairWithOrWithoutTheDaemon(t *testing.T) {
	runIsolated(t, []string{"strace"}, func() {
		host := startSingleHost(t, fleetBlock)
		namespace, call := newVethContainer(t, "web")
		deleteContainer := func() (isDelegated bool) {
			trace := host.traceNetlinkRequests("DEL", call)
			require.NotContains(t, namespace.Run("ip", "link"), "eth0")
			require.NotRegexp(t, `(?m)^veth`, runCommand(t, "ip", "-brief", "link"))
			return !linkDeletionPattern.MatchString(trace)
		}
		waitForDelegation(t, func() bool {
			host.attachContainer(call)
			return deleteContainer()
		})
		requireNoAttachment(t, host)

		t.Log("the request that a paused daemon reads later spares the next pair of that name")
		host.attachContainer(call)
		require.NoError(t, host.Signal(syscall.SIGSTOP))
		require.False(t, deleteContainer())
		require.NoError(t, host.Signal(syscall.SIGCONT))
		attached, _ := host.attachContainer(call)
		require.Zero(t, host.runPluginCommand("CHECK", attached))
	})
}

// createLoopbackFlows adds count entries to the conntrack table.
func createLoopbackFlows(t *testing.T, count int) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(socket)
	for index := range count {
		require.NoError(t, unix.Sendto(socket, []byte{0}, 0, &unix.SockaddrInet4{Port: 20000 + index, Addr: [4]byte{127, 0, 0, 1}}))
	}
}

func TestUDPPortBesideManyFlowsDoesNotMakeThePluginReadThem(t *testing.T) {
	runIsolated(t, []string{"nft", "strace"}, func() {
		router := createUplink(t)
		host := startSingleHost(t, fleetBlock)
		runCommand(t, "iptables", "-A", "INPUT", "-m", "conntrack", "--ctstate", "NEW")
		runCommand(t, "busybox", "sysctl", "-w", "net.netfilter.nf_conntrack_udp_timeout=3600")
		createLoopbackFlows(t, 2000)
		router.Run("nft", "add table ip test { chain output { type filter hook output priority 0; udp dport 8080 udp sport set 5000; }; }")
		hasFlowTo := func(replySource string) bool {
			return strings.Contains(runCommand(t, "cat", "/proc/net/nf_conntrack"), "dport=8080 [UNREPLIED] src="+replySource+" ")
		}
		startFlow := func(expectedReplySource string) {
			router.Run("bash", "-c", "echo >/dev/udp/"+uplinkAddress+"/8080")
			waitUntil(t, "the flow leads to "+expectedReplySource, func() bool { return hasFlowTo(expectedReplySource) })
		}
		waitForFlowEnd := func(replySource string) {
			waitUntil(t, "the flow to "+replySource+" has ended", func() bool { return !hasFlowTo(replySource) })
		}
		_, call := newVethContainer(t, "agent")
		call.arguments, call.fields = "IP="+flowAddress, strings.Replace(portMappings, "tcp", "udp", 1)
		waitForDelegation(t, func() bool {
			host.deleteContainer(call)
			waitForFlowEnd(flowAddress)
			startFlow(uplinkAddress)
			trace := host.traceNetlinkRequests("ADD", call)
			waitForFlowEnd(uplinkAddress)
			startFlow(flowAddress)
			return !flowDumpPattern.MatchString(trace)
		})

		t.Log("a start of the daemon ends a stale flow that its predecessor has left, and keeps a current one")
		host.stopWithSignal(os.Kill)
		runCommand(t, "iptables", "-t", "nat", "-A", "OUTPUT", "-p", "udp", "--dport", "8080", "-j", "DNAT", "--to-destination", routerAddress)
		runCommand(t, "bash", "-c", fmt.Sprintf("echo >/dev/udp/%s/8080", uplinkAddress))
		require.True(t, hasFlowTo(routerAddress))
		host.restartDaemon()
		waitForFlowEnd(routerAddress)
		require.True(t, hasFlowTo(flowAddress))

		t.Log("without a daemon, the plugin reads the table")
		host.stopWithSignal(os.Kill)
		require.Regexp(t, flowDumpPattern, host.traceNetlinkRequests("DEL", call))
		require.False(t, hasFlowTo(flowAddress))
	})
}
