package netns

import (
	"bufio"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/testing/prerequisite"
)

const isolationVariable = "NETNS_TEST_IS_ISOLATED"

// scanner serves the one test of an isolated process.
var scanner Scanner

// runIsolated runs body in a copy of the test process with its own namespaces and /run.
func runIsolated(t *testing.T, body func()) {
	if os.Getenv(isolationVariable) != "" {
		require.NoError(t, unix.Mount("tmpfs", "/run", "tmpfs", 0, ""))
		body()
		return
	}
	t.Parallel()
	prerequisite.RequireRoot(t)
	command := exec.Command("unshare", "--mount", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", `"$@"; exit $?`, "sh", os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), isolationVariable+"=1")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func runScript(t *testing.T, script string) {
	output, err := exec.Command("sh", "-ec", script).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// countNamespaces returns how many namespaces of a complete scan have address.
func countNamespaces(t *testing.T, scan Scan, address string) (count int) {
	require.NoError(t, scan.Err)
	require.Empty(t, scan.Restriction)
	for _, namespace := range scan.Namespaces {
		if slices.Contains(namespace.Addresses, netip.MustParseAddr(address)) {
			count++
		}
	}
	return count
}

// startScript starts a script in namespace, and waits for its first line.
func startScript(t *testing.T, namespace netnstest.Namespace, script string) {
	process := namespace.Command("sh", "-c", script)
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
}

func TestScanFindsEachKindOfNamespaceOnce(t *testing.T) {
	runIsolated(t, func() {
		mounted := netnstest.Create(t, "/run", `name with \ and spaces`)
		mounted.AddInterface("10.32.0.2/12")
		mounted.Run("ip", "address", "add", "fd00::2/64", "dev", "eth0")
		mounted.Run("ip", "address", "add", "10.99.0.1", "peer", "10.99.0.2", "dev", "peer0")

		withProcess := netnstest.Create(t, "/run", "process")
		withProcess.AddInterface("10.32.0.3/12")
		startScript(t, withProcess, "echo; exec sleep 600")
		withProcess.Unmount()

		runScript(t, `for number in 4 5; do
			ip netns add peer$number; ip link add veth$number type veth peer name eth0 netns peer$number
			ip -n peer$number address add 10.32.0.$number/12 dev eth0; ip -n peer$number address add fd00::$number/64 dev eth0; done
			ip address add 10.32.0.6/12 dev veth4`)
		descriptor, err := os.Open("/run/netns/peer4")
		require.NoError(t, err)
		defer descriptor.Close()
		runScript(t, "ip netns delete peer4")

		scan, cachedScan := scanner.ReadNamespaces(true), scanner.ReadNamespaces(true)
		require.ElementsMatch(t, scan.Namespaces, cachedScan.Namespaces)
		for _, address := range strings.Fields("10.32.0.2 fd00::2 10.99.0.1 10.32.0.3 10.32.0.4 fd00::4 10.32.0.5 fd00::5 10.32.0.6") {
			require.Equal(t, 1, countNamespaces(t, scan, address), address)
		}
		require.Zero(t, countNamespaces(t, scan, "10.99.0.2"))
		reference, err := Identify(mounted.Path)
		require.NoError(t, err)
		require.NotZero(t, reference.Cookie)
		require.Equal(t, reference, scan.Namespaces[1].Reference)
		require.Len(t, (&Scanner{ReadsOnlyPeers: true}).ReadNamespaces(false).Namespaces, 3)
	})
}

// A new namespace takes the path and the inode of a cached one, and has no peer ID.
func TestScanFindsANamespaceThatReusesAnInode(t *testing.T) {
	runIsolated(t, func() {
		for range 20 {
			runScript(t, "ip netns add pod; ip link add veth type veth peer name eth0 netns pod")
			require.Len(t, scanner.ReadNamespaces(false).Namespaces, 2)
			runScript(t, `ip netns delete pod; while ip link show veth; do sleep 0.01; done; sleep 0.05
				ip netns add other; ip netns add pod; ip link add veth type veth peer name eth0 netns pod
				ip -n other address add 10.32.0.2/32 dev lo; ip -n pod address add 10.32.0.3/32 dev lo`)
			scan := scanner.ReadNamespaces(false)
			require.Equal(t, []int{1, 1}, []int{countNamespaces(t, scan, "10.32.0.2"), countNamespaces(t, scan, "10.32.0.3")})
			runScript(t, "ip -all netns delete; while ip link show veth; do sleep 0.01; done")
		}
	})
}

// The only process of the namespace replaces itself with a child, again and again.
func TestScanFindsANamespaceWhoseProcessesKeepExiting(t *testing.T) {
	runIsolated(t, func() {
		namespace := netnstest.Create(t, "/run", "forking")
		namespace.AddInterface("10.32.0.2/12")
		require.NoError(t, os.WriteFile("/run/fork", []byte("sh /run/fork &\n"), 0o600))
		runScript(t, "for _ in $(seq 200); do sleep 600 >/dev/null 2>&1 & done")
		startScript(t, namespace, "echo; exec sh /run/fork")
		namespace.Unmount()
		for completeCount := 0; completeCount < 300; {
			if scan := scanner.ReadNamespaces(true); scan.Err == nil {
				require.Equal(t, 1, countNamespaces(t, scan, "10.32.0.2"))
				completeCount++
			}
		}
	})
}

// The kernel silently ends a dump of peer IDs after one datagram, which holds about 1,150.
func TestScanFindsMorePeersThanOneDumpLists(t *testing.T) {
	runIsolated(t, func() {
		const namespaceCount = 1300
		own, err := openRouteSocket(make([]byte, datagramBytes))
		require.NoError(t, err)
		require.NoError(t, restoreNamespaceAfter(func() error {
			for range namespaceCount {
				require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
				descriptor, _, err := openNamespace(currentThreadPath)
				require.NoError(t, err)
				request := appendAttribute(appendAttribute(make([]byte, unix.NLMSG_ALIGNTO), unix.NETNSA_FD, int32(descriptor)), unix.NETNSA_NSID, noPeerID)
				require.NoError(t, own.sendRequest(unix.RTM_NEWNSID, unix.NLM_F_ACK, request, nil))
			}
			return nil
		}))
		scan := scanner.ReadNamespaces(true)
		require.NoError(t, scan.Err)
		require.Equal(t, 1+namespaceCount, len(scan.Namespaces), fmt.Sprint("last: ", scan.Namespaces[len(scan.Namespaces)-1].Path))
	})
}

func TestRemoveAddress(t *testing.T) {
	namespace := netnstest.Create(t, t.TempDir(), "container")
	namespace.AddInterface("192.0.2.2/24")
	namespace.Run("ip", "address", "add", "198.51.100.1", "dev", "peer0")
	reference, err := Resolve(namespace.Path)
	require.NoError(t, err)
	require.True(t, reference.CanInspect())

	require.NoError(t, reference.RemoveAddress(netip.MustParseAddr("192.0.2.2")))
	output := namespace.Run("ip", "-4", "address")
	require.NotContains(t, output, "192.0.2.2")
	require.Contains(t, output, "198.51.100.1")

	reference.Inode++
	require.False(t, reference.CanInspect())
}

func TestResolveRejectsOtherFiles(t *testing.T) {
	for _, path := range []string{t.TempDir(), filepath.Join(t.TempDir(), "missing"), os.DevNull, os.DevNull + "/child"} {
		_, err := Resolve(path)
		require.ErrorIs(t, err, ErrNotVisible, path)
	}
}
