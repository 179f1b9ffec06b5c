package containers

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/testing/knownbug"
)

func openTap(t *testing.T, name string) (descriptor int) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	request, err := unix.NewIfreq(name)
	require.NoError(t, err)
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	require.NoError(t, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	runCommand(t, "ip", "link", "set", name, "up")
	return descriptor
}

// startKernelGuest connects a new tap interface to a namespace that has address only as a local route, which no scan lists.
// The kernel answers each ARP probe while it is sent, whereas a descheduled startGuest can miss the scan's timeout.
func startKernelGuest(t *testing.T, name, address string) {
	openTap(t, name)
	relay := name + "-relay"
	netnstest.Create(t, "/run", name).Run("sh", "-ec", "ip link add eth0 up type veth peer name "+relay+" netns 1; ip link set lo up; ip route add local "+address+" dev lo")
	runCommand(t, "ip", "link", "set", relay, "up")
	waitForSuccess(t, "sh", "-c", "ip link show "+relay+" | grep 'state UP'")
	redirectFrames := func(direction, source, target string) {
		runCommand(t, "tc", "qdisc", "add", "dev", source, "clsact")
		runCommand(t, "tc", "filter", "add", "dev", source, direction, "u32", "match", "u32", "0", "0", "action", "mirred", direction, "redirect", "dev", target)
	}
	redirectFrames("egress", name, relay)
	redirectFrames("ingress", relay, name)
}

// startGuest answers ARP for address on a new tap interface, as a virtual machine does. It reads no further frame once isPaused.
func startGuest(t *testing.T, name, address string) (isPaused *atomic.Bool) {
	descriptor := openTap(t, name)
	isPaused = new(atomic.Bool)
	go func() {
		octets, mac, frame := netip.MustParseAddr(address).AsSlice(), []byte{2, 0, 0, 0, 0, 1}, make([]byte, 2048)
		for !isPaused.Load() {
			if count, _ := unix.Read(descriptor, frame); count >= 42 && bytes.Equal(frame[12:14], []byte{8, 6}) && bytes.Equal(frame[38:42], octets) && !isPaused.Load() {
				_, _ = unix.Write(descriptor, slices.Concat(frame[6:12], mac, frame[12:21], []byte{2}, mac, octets, frame[22:32]))
			}
		}
	}()
	return isPaused
}

func TestReleasedAddressOfAVirtualMachineStaysGatedWhileItAnswers(t *testing.T) {
	runIsolated(t, []string{"tc"}, func() {
		host := startSingleHost(t, fleetBlock)
		runCommand(t, "ip", "link", "add", "guests", "up", "type", "bridge")
		for name, address := range map[string]string{"routed": "10.32.0.8", "bridged": "10.32.0.9"} {
			host.runRinglet("allocate", name, "--address", address)
			startKernelGuest(t, name, address)
			if name == "bridged" {
				runCommand(t, "ip", "link", "set", name, "master", "guests")
				waitForSuccess(t, "sh", "-c", "ip -details link show bridged | grep 'state forwarding'")
			}
			host.runRinglet("release", name)
			// Every attempt must fail. One whose deadline precedes the end of its scan fails with not_ready.
			waitUntil(t, "a scan has found "+address, func() bool {
				return strings.Contains(host.failRinglet("allocate", name+"-next", "--address", address), "in use")
			})
			runCommand(t, "ip", "link", "set", name, "down")
			waitForSuccess(t, host.formatCommand("allocate", name+"-next", "--address", address)...)
		}
	})
}

func TestReleasedAddressOfAPausedVirtualMachineStaysGated(t *testing.T) {
	runIsolated(t, []string{"tc"}, func() {
		const address = "10.32.0.8"
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("allocate", "machine", "--address", address)
		startGuest(t, "tap0", address).Store(true)
		host.runRinglet("allocate", "running", "--address", "10.32.0.9")
		startKernelGuest(t, "running", "10.32.0.9")
		host.runRinglet("check")
		host.runRinglet("allocate", "later", "--address", "10.32.0.10")
		runCommand(t, "ip", "link", "set", "running", "down")
		for _, id := range []string{"machine", "running", "later"} {
			host.runRinglet("release", id)
		}
		waitUntil(t, "a scan has kept "+address+" gated", func() bool {
			return strings.Contains(host.failRinglet("allocate", "next", "--address", address), "in use")
		})
		// The paused guest cannot have an address that another guest has answered for, or that was allocated during its pause.
		waitForSuccess(t, host.formatCommand("allocate", "running-next", "--address", "10.32.0.9")...)
		waitForSuccess(t, host.formatCommand("allocate", "later-next", "--address", "10.32.0.10")...)
		host.failRinglet("allocate", "next", "--address", address)
		runCommand(t, "ip", "link", "set", "tap0", "down")
		startGuest(t, "tap1", "10.32.0.11") // A guest that reads its probes keeps no other address gated.
		waitForSuccess(t, host.formatCommand("allocate", "next", "--address", address)...)
	})
}

func TestReleasedAddressOfAGuestWithItsTapInAnotherNamespaceStaysGated(t *testing.T) {
	runIsolated(t, nil, func() {
		const address = "10.32.0.8"
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("allocate", "machine", "--address", address)
		startGuest(t, "tap0", address)
		runCommand(t, "sh", "-ec", `ip netns add monitor; ip -n monitor link add lan up type bridge
			ip link add monitor up type veth peer name eth0 netns monitor; ip link set tap0 netns monitor
			for name in eth0 tap0; do ip -n monitor link set $name master lan up; done`)
		host.runRinglet("release", "machine")
		_ = newCommand(host.formatCommand("check")...).Run() // It waits for a scan.
		var err error
		if newCommand(host.formatCommand("allocate", "next", "--address", address)...).Run() == nil {
			err = errors.New("the address was allocated again")
		}
		knownbug.ExpectFailure(t, "K13", err)
	})
}
