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
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/platform/rtnetlink"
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

// addUnconnectedInterface gives namespace no peer ID, so that only a search finds it.
func addUnconnectedInterface(namespace netnstest.Namespace, address string) {
	namespace.Run("ip", "link", "add", "eth0", "type", "veth", "peer", "name", "peer0")
	namespace.Run("ip", "address", "add", address, "dev", "eth0")
}

// addMacvlanInterface connects the namespace at path to the host without giving it a peer ID.
func addMacvlanInterface(t *testing.T, path string) {
	runScript(t, "ip link show uplink || ip link add uplink type veth; ip link add eth0 link uplink netns '"+path+"' type macvlan")
}

// createMacvlanNamespace mounts a namespace with address, which only a search finds.
func createMacvlanNamespace(t *testing.T, name, address string) netnstest.Namespace {
	namespace := netnstest.Create(t, "/run", name)
	addMacvlanInterface(t, namespace.Path)
	namespace.Run("ip", "address", "add", address, "dev", "eth0")
	return namespace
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
		mounted := createMacvlanNamespace(t, `name with \ and spaces`, "10.32.0.2/12")
		mounted.Run("ip", "address", "add", "fd00::2/64", "dev", "eth0")
		mounted.Run("ip", "address", "add", "10.99.0.1", "peer", "10.99.0.2", "dev", "eth0")

		withProcess := createMacvlanNamespace(t, "process", "10.32.0.3/12")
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

		require.Len(t, (&Scanner{ReadsOnlyPeers: true}).ReadNamespaces(Request{}).Namespaces, 3)
		scan, cachedScan := scanner.ReadNamespaces(Request{IncludesIPv6: true}), scanner.ReadNamespaces(Request{IncludesIPv6: true})
		require.ElementsMatch(t, scan.Namespaces, cachedScan.Namespaces)
		for _, address := range strings.Fields("10.32.0.2 fd00::2 10.99.0.1 10.32.0.3 10.32.0.4 fd00::4 10.32.0.5 fd00::5 10.32.0.6") {
			require.Equal(t, 1, countNamespaces(t, scan, address), address)
		}
		require.Zero(t, countNamespaces(t, scan, "10.99.0.2"))
		reference, err := Identify(mounted.Path)
		require.NoError(t, err)
		require.NotZero(t, reference.Cookie)
		require.True(t, slices.ContainsFunc(scan.Namespaces, func(namespace Namespace) bool { return namespace.Reference == reference }))
	})
}

// A new namespace takes the path and the inode of a cached one, and has no peer ID.
func TestScanFindsANamespaceThatReusesAnInode(t *testing.T) {
	runIsolated(t, func() {
		for range 20 {
			runScript(t, "ip netns add pod; ip link add veth type veth peer name eth0 netns pod")
			require.Eventually(t, func() bool { return len(scanner.ReadNamespaces(Request{}).Namespaces) == 2 }, time.Minute, time.Millisecond)
			runScript(t, `ip netns delete pod; while ip link show veth; do sleep 0.01; done; sleep 0.05
				ip netns add other; ip netns add pod; ip link add veth type veth peer name eth0 netns pod
				ip -n other address add 10.32.0.2/32 dev lo; ip -n pod address add 10.32.0.3/32 dev lo`)
			addMacvlanInterface(t, "/run/netns/other")
			scan := scanner.ReadNamespaces(Request{})
			require.Equal(t, []int{1, 1}, []int{countNamespaces(t, scan, "10.32.0.2"), countNamespaces(t, scan, "10.32.0.3")})
			runScript(t, "ip -all netns delete; while ip link show veth; do sleep 0.01; done")
		}
	})
}

// The only process of the namespace replaces itself with a child, again and again.
func TestScanFindsANamespaceWhoseProcessesKeepExiting(t *testing.T) {
	runIsolated(t, func() {
		namespace := createMacvlanNamespace(t, "forking", "10.32.0.2/12")
		require.NoError(t, os.WriteFile("/run/fork", []byte("sh /run/fork &\n"), 0o600))
		startIdleProcesses(t)
		startScript(t, namespace, "echo; exec sh /run/fork")
		reference, err := Resolve(namespace.Path)
		require.NoError(t, err)
		namespace.Unmount()
		// A scan would index the namespace at its first success, so this repeats only the search.
		var processes processTable
		for range 300 {
			isFound := false
			require.NoError(t, processes.visitNamespaces(func(_ string, inode uint64) error {
				isFound = isFound || inode == reference.Inode
				return nil
			}))
			require.True(t, isFound)
		}
		require.Equal(t, 1, countNamespaces(t, scanner.ReadNamespaces(Request{}), "10.32.0.2"))
	})
}

// The kernel silently ends a dump of peer IDs after one datagram, which holds about 1,150.
func TestScanFindsMorePeersThanOneDumpLists(t *testing.T) {
	runIsolated(t, func() {
		const namespaceCount = 1300
		own, err := openRouteSocket(make([]byte, rtnetlink.DatagramBytes))
		require.NoError(t, err)
		require.NoError(t, restoreNamespaceAfter(func() error {
			for range namespaceCount {
				require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
				descriptor, _, err := openNamespace(currentThreadPath)
				require.NoError(t, err)
				_, err = own.assignPeerID(descriptor)
				require.NoError(t, err)
			}
			return nil
		}))
		scan := scanner.ReadNamespaces(Request{IncludesIPv6: true})
		require.NoError(t, scan.Err)
		require.Equal(t, 1+namespaceCount, len(scan.Namespaces), fmt.Sprint("last: ", scan.Namespaces[len(scan.Namespaces)-1].Path))
	})
}

func TestRemoveAddress(t *testing.T) {
	netnstest.IsolateThread(t)
	namespace := netnstest.Create(t, t.TempDir(), "container")
	addUnconnectedInterface(namespace, "192.0.2.2/24")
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

// startIdleProcesses starts 300 processes whose PIDs are above those of later ones, as after a wraparound.
func startIdleProcesses(t *testing.T) {
	runScript(t, `echo $(($(cat /proc/sys/kernel/pid_max) - 400)) >/proc/sys/kernel/ns_last_pid
		for _ in $(seq 300); do sleep 600 >/dev/null 2>&1 & done`)
}

func TestScanIsCompleteAmongForkLoops(t *testing.T) {
	runIsolated(t, func() {
		startIdleProcesses(t)
		runScript(t, "for _ in $(seq 8); do unshare --net sh -c 'while :; do (:); done' >/dev/null 2>&1 & done")
		for range 40 {
			require.NoError(t, scanner.ReadNamespaces(Request{}).Err)
		}
	})
}

func TestScanLeavesMostDescriptorsToRequests(t *testing.T) {
	runIsolated(t, func() {
		startIdleProcesses(t)
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 256, Max: 256}))
		require.NoError(t, scanner.ReadNamespaces(Request{}).Err)
		descriptors, err := listDirectory("/proc/self/fd")
		require.NoError(t, err)
		require.Less(t, len(descriptors), 64)
	})
}

func TestScanFollowsAddressChanges(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, "ip netns add quiet; ip netns add noisy")
		addMacvlanInterface(t, "/run/netns/quiet")
		// The second round overflows the queue of announcements.
		for _, changeCount := range []int{0, 10000} {
			require.Zero(t, countNamespaces(t, scanner.ReadNamespaces(Request{}), "10.32.0.2"))
			runScript(t, fmt.Sprintf(`yes 'address replace 10.99.0.1/32 dev lo' | head -n %d | ip -n noisy -batch -
				ip -n quiet address add 10.32.0.2/32 dev lo; ip address add 10.32.0.2/32 dev lo`, changeCount))
			require.Equal(t, 2, countNamespaces(t, scanner.ReadNamespaces(Request{}), "10.32.0.2"))
			runScript(t, "ip -n quiet address del 10.32.0.2/32 dev lo; ip address del 10.32.0.2/32 dev lo")
		}
	})
}

func TestScanFollowsAReleaseInATrackedNamespace(t *testing.T) {
	runIsolated(t, func() {
		tracked := netnstest.Create(t, "/run", "tracked")
		addUnconnectedInterface(tracked, "10.32.0.2")
		reference, err := Identify(tracked.Path)
		require.NoError(t, err)
		request := Request{Releases: []Release{{reference, netip.MustParseAddr("10.32.0.2")}}}
		requireAttached := func(expected bool, description string) {
			scan := scanner.ReadNamespaces(request)
			require.NoError(t, scan.Err)
			require.Equal(t, expected, slices.Contains(scan.Attached, request.Releases[0].Address), description)
		}
		requireAttached(true, "configured")
		tracked.Run("ip", "address", "flush", "dev", "eth0")
		requireAttached(true, "hidden")
		tracked.DeleteInterface()
		requireAttached(false, "no interface")

		tracked.Run("ip", "link", "add", "eth0", "type", "veth")
		descriptor, err := os.Open(tracked.Path)
		require.NoError(t, err)
		tracked.Unmount()
		requireAttached(true, "hidden, and only a descriptor keeps the namespace")
		require.NoError(t, descriptor.Close())
		require.Eventually(t, func() bool { return len(scanner.ReadNamespaces(request).Attached) == 0 }, time.Minute, time.Millisecond, "ended")
	})
}

// The container has lost one interface, as by `docker network disconnect`, and keeps running.
func TestScanIgnoresInterfacesThatCannotHideARelease(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, `ip netns add pod; ip netns add inner; ip -n pod link add docker0 up type bridge
			ip -n pod link add port up master docker0 type veth peer name eth0 netns inner
			ip link add pod type veth peer name net1 netns pod; ip -n pod address add fd00::3 dev net1`)
		reference, err := Identify("/run/netns/pod")
		require.NoError(t, err)
		isGated := false
		request := Request{
			IncludesIPv6: true, Releases: []Release{{reference, netip.MustParseAddr("10.32.0.2")}},
			IsAssigned: func(netip.Addr) bool { return true }, IsGated: func(netip.Addr) bool { return isGated },
		}
		require.Empty(t, scanner.ReadNamespaces(request).Attached, "net1 belongs to another allocation")
		isGated = true
		require.NotEmpty(t, scanner.ReadNamespaces(request).Attached, "net1 may hide only its IPv4 address")
		runScript(t, "ip -n pod address flush net1; ip -n pod link set net1 master docker0")
		require.NotEmpty(t, scanner.ReadNamespaces(request).Attached, "net1 may lead to a virtual machine")
	})
}

// A namespace ends, and a new one is mounted with its inode, while a search waits for the mount table.
func TestScanVisitsAMountThatAppearsDuringASearchAgain(t *testing.T) {
	runIsolated(t, func() {
		require.NoError(t, scanner.ReadNamespaces(Request{}).Err)
		netnstest.Create(t, "/run", "earlier")
		require.NoError(t, scanner.prepareSearch())
		createMacvlanNamespace(t, "later", "10.32.0.2")
		skipAsIndexed := func(string, uint64) error { return nil }
		require.NoError(t, scanner.search.tables[0].visitNamespaces(skipAsIndexed))
		require.Equal(t, 1, countNamespaces(t, scanner.ReadNamespaces(Request{}), "10.32.0.2"))
	})
}

func TestSearchVisitsOnlyNewMounts(t *testing.T) {
	runIsolated(t, func() {
		tables, err := openMountTables()
		require.NoError(t, err)
		listVisited := func() (paths []string) {
			tables[0].pollChange()
			require.NoError(t, tables[0].visitNamespaces(func(path string, _ uint64) error {
				paths = append(paths, path)
				return nil
			}))
			return paths
		}
		var expected []string
		for _, name := range []string{"first", `second with \ and spaces`} {
			// Before Linux 6.8, a change means a visit of all mounts.
			if tables[0].listMountIDs() != nil {
				expected = nil
			}
			expected = append(expected, netnstest.Create(t, "/run", name).Path)
			require.Equal(t, expected, listVisited())
			require.Empty(t, listVisited())
		}
	})
}
