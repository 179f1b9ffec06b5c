package containers

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

// guest models a virtual machine. It answers a frame before it reads the next, so a scan sees its answer or its delay.
type guest struct {
	// isPaused ends the reading, and pausesAfterAnswer sets it.
	isPaused, pausesAfterAnswer atomic.Bool
	// isThrottled limits the guest to 500 frames per second.
	isThrottled atomic.Bool
}

// startGuest answers ARP for address on a new tap interface.
func startGuest(t *testing.T, name, address string) *guest {
	descriptor, machine := openTap(t, name), new(guest)
	go func() {
		octets, mac, frame := netip.MustParseAddr(address).AsSlice(), []byte{2, 0, 0, 0, 0, 1}, make([]byte, 2048)
		for !machine.isPaused.Load() {
			if count, err := unix.Read(descriptor, frame); errors.Is(err, unix.EBADFD) {
				return // The interface was deleted.
			} else if count >= 42 && bytes.Equal(frame[12:14], []byte{8, 6}) && bytes.Equal(frame[38:42], octets) && !machine.isPaused.Load() {
				_, _ = unix.Write(descriptor, slices.Concat(frame[6:12], mac, frame[12:21], []byte{2}, mac, octets, frame[22:32]))
				machine.isPaused.CompareAndSwap(false, machine.pausesAfterAnswer.Load())
			}
			if machine.isThrottled.Load() {
				time.Sleep(2 * time.Millisecond)
			}
		}
	}()
	return machine
}

// sendFrames queues count frames of 1,000 bytes for the tap interface name.
func sendFrames(t *testing.T, name string, count int) {
	tap, err := net.InterfaceByName(name)
	require.NoError(t, err)
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 1<<26))
	for range count {
		require.NoError(t, unix.Sendto(descriptor, make([]byte, 1000), 0, &unix.SockaddrLinklayer{Ifindex: tap.Index}))
	}
	require.NoError(t, unix.Close(descriptor))
}

// requireGated checks that every request for address fails until a scan has found it. One whose deadline precedes the end of its scan fails with not_ready.
func (h *host) requireGated(address string) {
	waitUntil(h.t, "a scan has found "+address, func() bool {
		return strings.Contains(h.failRinglet("allocate", "next-"+address, "--address", address), "in use")
	})
}

// sampleGuests gives a guest that is descheduled during one scan further scans to answer.
func (h *host) sampleGuests() {
	for range 4 {
		h.runRinglet("check")
	}
}

func TestReleasedAddressOfAVirtualMachineStaysGatedWhileItAnswers(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		runCommand(t, "ip", "link", "add", "guests", "up", "type", "bridge")
		for name, address := range map[string]string{"routed": "10.32.0.8", "bridged": "10.32.0.9"} {
			host.runRinglet("allocate", name, "--address", address)
			startGuest(t, name, address)
			if name == "bridged" {
				runCommand(t, "ip", "link", "set", name, "master", "guests")
				waitForSuccess(t, "sh", "-c", "ip -details link show bridged | grep 'state forwarding'")
			}
			host.runRinglet("release", name)
			host.requireGated(address)
			// The guest has answered, and was not merely found to be late.
			waitUntil(t, "check names the guest", func() bool {
				report, _ := newCommand(host.formatCommand("check")...).CombinedOutput()
				return strings.Contains(string(report), "the guest of a tap interface")
			})
			runCommand(t, "ip", "link", "delete", name)
			waitForSuccess(t, host.formatCommand("allocate", name+"-next", "--address", address)...)
		}
	})
}

func TestReleasedAddressOfAPausedVirtualMachineStaysGated(t *testing.T) {
	runIsolated(t, nil, func() {
		const address = "10.32.0.8"
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("allocate", "machine", "--address", address)
		startGuest(t, "tap0", address).isPaused.Store(true)
		host.runRinglet("allocate", "running", "--address", "10.32.0.9")
		startGuest(t, "running", "10.32.0.9")
		host.sampleGuests()
		host.runRinglet("allocate", "later", "--address", "10.32.0.10")
		runCommand(t, "ip", "link", "delete", "running")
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
		runCommand(t, "ip", "link", "delete", "tap0")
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
		knownbug.ExpectFailure(t, "K13", err, "the address was allocated again")
	})
}

func TestReleasedAddressOfAGuestBehindABandwidthLimitStaysGated(t *testing.T) {
	runIsolated(t, []string{"tc"}, func() {
		const address = "10.32.0.8"
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("allocate", "machine", "--address", address)
		startGuest(t, "tap0", address)
		runCommand(t, "tc", "qdisc", "add", "dev", "tap0", "root", "tbf", "rate", "2mbit", "burst", "4k", "limit", "20m")
		sendFrames(t, "tap0", 10000)
		host.runRinglet("release", "machine")
		host.requireGated(address)
	})
}

func TestReleasedAddressOfAGuestThatPausesAfterAnAnswerStaysGated(t *testing.T) {
	runIsolated(t, nil, func() {
		const address = "10.32.0.8"
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("allocate", "machine", "--address", address)
		machine := startGuest(t, "tap0", address)
		machine.pausesAfterAnswer.Store(true)
		host.runRinglet("release", "machine")
		host.requireGated(address)
		waitUntil(t, "the guest has paused", machine.isPaused.Load)
		host.requireGated(address)
	})
}

func TestReleasedAddressOfAGuestWithAReceiveBacklogStaysGated(t *testing.T) {
	runIsolated(t, nil, func() {
		const address = "10.32.0.8"
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("allocate", "machine", "--address", address)
		machine := startGuest(t, "tap0", address)
		host.sampleGuests()
		machine.isThrottled.Store(true)
		runCommand(t, "ip", "link", "set", "tap0", "txqueuelen", "20000")
		sendFrames(t, "tap0", 10000)
		host.runRinglet("release", "machine")
		host.requireGated(address)
		runCommand(t, "ip", "link", "delete", "tap0")
		waitForSuccess(t, host.formatCommand("allocate", "next", "--address", address)...)
	})
}

func TestReleasedAddressOfAGuestWithTheHostsNamespaceStaysGated(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		call := pluginCall{containerID: "machine", namespacePath: "/proc/1/ns/net"}
		address := host.addContainer(call)
		startGuest(t, "tap0", address)
		host.deleteContainer(call)
		host.requireGated(address)
		runCommand(t, "ip", "link", "delete", "tap0")
		waitForSuccess(t, host.formatCommand("allocate", "next", "--address", address)...)
	})
}

func TestReleasedAddressOfAGuestStaysGatedWhileItsOpenTapIsDown(t *testing.T) {
	runIsolated(t, nil, func() {
		const address = "10.32.0.8"
		host := startSingleHost(t, fleetBlock)
		runCommand(t, "ip", "tuntap", "add", "closed", "mode", "tap")
		host.runRinglet("allocate", "machine", "--address", address)
		startGuest(t, "tap0", address)
		host.sampleGuests()
		runCommand(t, "ip", "link", "set", "tap0", "down")
		host.runRinglet("release", "machine")
		host.requireGated(address)
		runCommand(t, "ip", "link", "delete", "tap0")
		waitForSuccess(t, host.formatCommand("allocate", "next", "--address", address)...)
	})
}

func TestReleasedAddressIsReusedOnceAPersistentTapIsClosed(t *testing.T) {
	runIsolated(t, nil, func() {
		const address = "10.32.0.8"
		host := startSingleHost(t, fleetBlock)
		runCommand(t, "ip", "tuntap", "add", "tap0", "mode", "tap")
		host.runRinglet("allocate", "machine", "--address", address)
		descriptor := openTap(t, "tap0")
		host.runRinglet("release", "machine")
		host.requireGated(address)
		require.NoError(t, unix.Close(descriptor))
		waitForSuccess(t, host.formatCommand("allocate", "next", "--address", address)...)
	})
}

// The guest is the kernel's own stack, behind a second tap whose frames this test copies.
func TestReleasedAddressOfAGuestWithOnlyIPv6StaysGated(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		host.runRinglet("allocate", "machine", "--address", "10.32.0.8")
		outer, inner := openTap(t, "outer"), openTap(t, "inner")
		// The scan takes no address of another user's namespace on a tap for connected.
		runCommand(t, "sh", "-ec", `mkfifo /run/pid; unshare --user --map-root-user --net sh -c 'echo $$ >/run/pid; exec sleep 600' >/dev/null 2>&1 &
			ip netns attach machine $(cat /run/pid); ip link set inner netns machine up; ip -n machine address add $0/128 dev inner nodad`,
			netip.MustParsePrefix(ipv6Prefix).Addr().String()+"8")
		for from, to := range map[int]int{outer: inner, inner: outer} {
			go func() {
				for frame := make([]byte, 2048); ; {
					if count, err := unix.Read(from, frame); err == nil {
						_, _ = unix.Write(to, frame[:count])
					} else if errors.Is(err, unix.EBADFD) {
						return
					}
				}
			}()
		}
		host.runRinglet("release", "machine")
		host.requireGated("10.32.0.8")
		runCommand(t, "ip", "link", "delete", "outer")
		waitForSuccess(t, host.formatCommand("allocate", "next", "--address", "10.32.0.8")...)
	})
}
