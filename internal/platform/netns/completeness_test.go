package netns

import (
	"errors"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/knownbug"
)

// createMacvlanContainer creates /run/netns/pod with the address 10.32.0.2 and without a peer ID.
func createMacvlanContainer(t *testing.T) {
	runScript(t, `ip link add uplink type veth; ip netns add pod
		ip link add eth0 link uplink netns pod type macvlan; ip -n pod address add 10.32.0.2 dev eth0`)
}

func TestScanIsCompleteWhileAContainerKeepsChangingAddresses(t *testing.T) {
	runIsolated(t, func() {
		createMacvlanContainer(t)
		runScript(t, `for subnet in $(seq 12); do seq -f "address add 172.30.$subnet.%g dev eth0" 250; done | ip -n pod -batch -`)
		require.NoError(t, exec.Command("sh", "-c", "yes 'address add 172.31.0.1 dev eth0\naddress delete 172.31.0.1/32 dev eth0' | ip -n pod -batch -").Start())
		reference, err := Identify("/run/netns/pod")
		require.NoError(t, err)
		// An entry is not current after a scan only if all its dumps were interrupted.
		for scanCount, interruptedCount := 0, 0; scanCount < 500 && interruptedCount < 3; scanCount++ {
			require.Equal(t, 1, countNamespaces(t, scanner.ReadNamespaces(Request{}), "10.32.0.2"))
			if !scanner.index.findEntry(reference).isCurrent {
				interruptedCount++
			}
		}
	})
}

func TestScanCompletesInterruptedDumpsFromTheLocalRoutes(t *testing.T) {
	runIsolated(t, func() {
		createMacvlanContainer(t)
		require.NoError(t, scanner.ReadNamespaces(Request{}).Err)
		reference, err := Identify("/run/netns/pod")
		require.NoError(t, err)
		entry := scanner.index.findEntry(reference)
		describeInterrupted := func() ([]netip.Addr, error) {
			entry.addresses = nil // The dumps have skipped the address.
			entry.completeAddresses(unix.AF_UNSPEC, scanner.index.buffer)
			links := newTopology(&scanner.index)
			return links.describeNamespaces([]*indexEntry{entry}, Request{})[0].Addresses, links.err
		}
		addresses, err := describeInterrupted()
		require.NoError(t, err)
		require.Equal(t, []netip.Addr{netip.MustParseAddr("10.32.0.2")}, addresses)
		entry.Path = "/run/netns/absent"
		_, err = describeInterrupted()
		require.Error(t, err, "the routes are unreadable")
		runScript(t, "ip -n pod link delete eth0")
		_, err = describeInterrupted()
		require.NoError(t, err, "no address of the namespace reaches the host")
	})
}

func TestScanFindsAnIPv6AddressThatTheKernelHasNotAnnounced(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, `ip netns add pod; ip link add pod type veth peer name eth0 netns pod
			ip link set pod addrgenmode none; ip link set pod up; ip -n pod link set eth0 addrgenmode none; ip -n pod link set eth0 up
			ip netns exec pod sh -c 'cd /proc/sys/net/ipv6/conf/eth0; echo 600 >dad_transmits; [ ! -e optimistic_dad ] || echo 1 >optimistic_dad'`)
		request := Request{IncludesIPv6: true}
		require.Zero(t, countNamespaces(t, scanner.ReadNamespaces(request), "fd00::2"))
		runScript(t, "ip -n pod address add fd00::2 dev eth0 optimistic")
		require.Equal(t, 1, countNamespaces(t, scanner.ReadNamespaces(request), "fd00::2"))
	})
}

func TestScanFindsANamespaceWithoutAProcessOrAMountIfItIsExhaustive(t *testing.T) {
	for name, holdNamespace := range map[string]func(*testing.T){
		"descriptor": func(t *testing.T) { runScript(t, "exec 3</run/netns/pod; sleep 600 >/dev/null 2>&1 &") },
		"mount": func(t *testing.T) {
			runScript(t, `touch /run/held; mkfifo /run/ready
				unshare --mount sh -c 'mount --bind /run/netns/pod /run/held; echo >/run/ready; exec sleep 600' >/dev/null 2>&1 &
				cat /run/ready`)
		},
		"thread": func(t *testing.T) {
			file, err := os.Open("/run/netns/pod")
			require.NoError(t, err)
			results := make(chan error)
			var enterNamespace func()
			enterNamespace = func() {
				if runtime.LockOSThread(); unix.Gettid() == os.Getpid() {
					go enterNamespace()
				} else {
					results <- unix.Setns(int(file.Fd()), unix.CLONE_NEWNET)
				}
				<-t.Context().Done()
			}
			go enterNamespace()
			require.NoError(t, errors.Join(<-results, file.Close()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runIsolated(t, func() {
				createMacvlanContainer(t)
				holdNamespace(t)
				runScript(t, "ip netns delete pod")
				require.Zero(t, countNamespaces(t, scanner.ReadNamespaces(Request{}), "10.32.0.2"))
				for _, request := range []Request{{SearchHolders: scanner.TrackHeldNamespaces}, {}} {
					scan := scanner.ReadNamespaces(request)
					require.Equal(t, 1, countNamespaces(t, scan, "10.32.0.2"))
					require.Len(t, scan.Namespaces[1].Addresses, 1)
				}
			})
		})
	}
}

func TestScanFindsANamespaceThatOnlyASocketKeepsAlive(t *testing.T) {
	runIsolated(t, func() {
		createMacvlanContainer(t)
		handle, err := OpenHandle("/run/netns/pod", nil)
		require.NoError(t, err)
		require.NoError(t, unix.Close(handle.Descriptor))
		runScript(t, "ip netns delete pod")
		if countNamespaces(t, scanner.ReadNamespaces(Request{SearchHolders: scanner.TrackHeldNamespaces}), "10.32.0.2") == 0 {
			err = errors.New("the scan has missed the namespace")
		}
		knownbug.ExpectFailure(t, "K11", err, "the scan has missed the namespace")
	})
}

func TestRestrictedScanFindsAMacvlanContainerOrFails(t *testing.T) {
	runIsolated(t, func() {
		createMacvlanContainer(t)
		scanner.ReadsOnlyPeers = true
		var err error
		if scan := scanner.ReadNamespaces(Request{SearchHolders: scanner.TrackHeldNamespaces}); scan.Err == nil && len(scan.Namespaces) == 1 {
			err = errors.New("the scan has missed the namespace, and lets its address pass the gate")
		}
		knownbug.ExpectFailure(t, "K11", err, "missed the namespace, and lets its address pass")
	})
}

func TestScanProbesPeerIDsBeyondTheFirstGap(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, "for id in 16000 17000; do ip netns add $id; ip netns set $id $id; done")
		require.NoError(t, scanner.index.applyEvents())
		require.Equal(t, []peerID{16000, 17000}, scanner.index.getSocket().probePeerIDs(fullDumpCount))
	})
}

// The kernel assigns peer IDs in the order in which the search finds the namespaces.
func TestSearchVisitsAProcessWithManyDescriptorsLast(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, "ip netns add large; ip netns add small")
		large, err := Identify("/run/netns/large")
		require.NoError(t, err)
		small, err := Identify("/run/netns/small")
		require.NoError(t, err)
		file, err := os.Open("/run/netns/large")
		require.NoError(t, err)
		holder := exec.Command("sleep", "600")
		holder.ExtraFiles = append(slices.Repeat([]*os.File{os.Stdin}, 300), file)
		require.NoError(t, errors.Join(holder.Start(), file.Close()))
		runScript(t, "exec 3</run/netns/small; sleep 600 >/dev/null 2>&1 & ip netns delete large; ip netns delete small")
		require.NoError(t, scanner.TrackHeldNamespaces())
		require.Less(t, scanner.index.findEntry(small).id, scanner.index.findEntry(large).id)
	})
}
