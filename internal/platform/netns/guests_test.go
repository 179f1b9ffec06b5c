package netns

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func openTap(t *testing.T, name string) (descriptor int) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	request, err := unix.NewIfreq(name)
	require.NoError(t, err)
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	require.NoError(t, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	return descriptor
}

func encodeProbeReply(address netip.Addr) []byte {
	mac := []byte{2, 0, 0, 0, 0, 1}
	return slices.Concat(mac, mac, []byte{8, 6, 0, 1, 8, 0, 6, 4, 0, 2}, mac, address.AsSlice(), make([]byte, 10))
}

func answerProbes(descriptor int, addresses []netip.Addr) {
	const ethernetHeaderBytes = 14
	frame := make([]byte, 2048)
	for count, err := unix.Read(descriptor, frame); err == nil; count, err = unix.Read(descriptor, frame) {
		for _, address := range addresses {
			if count == ethernetHeaderBytes+arpPacketBytes && bytes.HasSuffix(frame[:count], address.AsSlice()) {
				_, _ = unix.Write(descriptor, encodeProbeReply(address))
			}
		}
	}
}

// A socket's default buffer holds 256 answers.
func TestProbesMissNoAnswerOfManyGuests(t *testing.T) {
	runIsolated(t, func() {
		const guestCount = 16
		var addresses []netip.Addr
		for index := range maxProbeBatchSize {
			addresses = append(addresses, netip.AddrFrom4([4]byte{10, 32, 1, byte(index)}))
		}
		for index := range guestCount {
			go answerProbes(openTap(t, fmt.Sprint("tap", index)), addresses)
			runScript(t, fmt.Sprint("ip link set up dev tap", index))
		}
		guests, err := scanner.FindGuestAddresses(addresses)
		require.NoError(t, err)
		require.Len(t, guests, guestCount)
		for _, guest := range guests {
			require.True(t, len(guest.Addresses) == len(addresses) || !guest.IsReading, "a guest that reads its probes has %d addresses", len(guest.Addresses))
		}
	})
}

func TestProbeSocketReportsAnOverflow(t *testing.T) {
	runIsolated(t, func() {
		tap := openTap(t, "tap0")
		runScript(t, "ip link set tap0 up")
		socket, err := openProbeSocket()
		require.NoError(t, err)
		require.True(t, socket.finishReceiving(nil))
		require.NoError(t, unix.SetsockoptInt(socket.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, 1))
		for range 100 {
			_, err := unix.Write(tap, encodeProbeReply(netip.MustParseAddr("10.32.0.8")))
			require.NoError(t, err)
		}
		require.False(t, socket.finishReceiving(nil))
	})
}
