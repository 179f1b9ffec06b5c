package netns

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// The offsets of the IPv4 addresses in an ARP packet, and its size.
const arpSenderOffset, arpTargetOffset, arpPacketBytes = 14, 24, 28

const (
	// The kernel doubles probeBufferBytes, and charges over 512 bytes per packet.
	probeBufferBytes     = 2 << 20
	maxQueuedPacketCount = 2 * probeBufferBytes / 512
)

type guestAddress struct {
	tapIndex int
	address  netip.Addr
}

// probeSocket exchanges ARP packets directly with tap interfaces, so that no
// queueing discipline, policer, bridge or switch of the host delays or takes them.
type probeSocket struct {
	descriptor int
	// replyCounts has a key for the sender of each ARP packet, and counts its replies to probes.
	replyCounts map[guestAddress]int
}

func toNetworkOrder(protocol uint16) uint16 {
	return binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, protocol))
}

func openProbeSocket() (probeSocket, error) {
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return probeSocket{}, err
	}
	// These are SKF_AD_OFF plus SKF_AD_PROTOCOL and SKF_AD_PKTTYPE, of linux/filter.h.
	const protocolOffset, packetTypeOffset = 0xfffff000, 0xfffff004
	incomingARP := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: protocolOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.ETH_P_ARP, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: packetTypeOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.PACKET_OUTGOING, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: arpPacketBytes},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	// Without CAP_NET_ADMIN the default remains, and finishReceiving reports an overflow.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, probeBufferBytes)
	// From Linux 4.20 this saves a copy of every frame that the host sends.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1)
	if err := errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_QDISC_BYPASS, 1),
		unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(incomingARP)), Filter: &incomingARP[0]}),
		// Only a socket for all protocols gets a frame before the interface's ingress filters and its master.
		unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: toNetworkOrder(unix.ETH_P_ALL)}),
	); err != nil {
		return probeSocket{}, errors.Join(err, unix.Close(descriptor))
	}
	return probeSocket{descriptor, map[guestAddress]int{}}, nil
}

// sendProbe fails if the queue of tap is full.
func (s probeSocket) sendProbe(tap link, address netip.Addr) error {
	broadcast := unix.SockaddrLinklayer{Protocol: toNetworkOrder(unix.ETH_P_ARP), Ifindex: int(tap.index), Halen: 6, Addr: [8]byte{255, 255, 255, 255, 255, 255}}
	// RFC 5227: a request without a sender's address, which changes no ARP cache.
	packet := slices.Concat([]byte{0, unix.ARPHRD_ETHER, 8, 0, 6, 4, 0, 1}, tap.hardwareAddress[:], make([]byte, 10), address.AsSlice())
	return unix.Sendto(s.descriptor, packet, 0, &broadcast)
}

// readQueue records the queued ARP packets of taps. It returns false if a flood keeps filling the queue.
func (s probeSocket) readQueue(taps map[int]link) (isEmpty bool) {
	var packet [arpPacketBytes]byte
	for range maxQueuedPacketCount {
		count, from, err := unix.Recvfrom(s.descriptor, packet[:], 0)
		if err != nil {
			return errors.Is(err, unix.EAGAIN)
		}
		if origin, isLink := from.(*unix.SockaddrLinklayer); isLink && count == len(packet) && taps[origin.Ifindex].index != 0 {
			sender := guestAddress{origin.Ifindex, netip.AddrFrom4([4]byte(packet[arpSenderOffset:]))}
			replyCount := s.replyCounts[sender]
			if [4]byte(packet[arpTargetOffset:]) == [4]byte{} {
				replyCount++
			}
			s.replyCounts[sender] = replyCount
		}
	}
	return false
}

// receiveSenders records each ARP packet that arrives on one of taps within timeout.
func (s probeSocket) receiveSenders(taps map[int]link, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); timeout > 0; timeout = time.Until(deadline) {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.descriptor), Events: unix.POLLIN}}, int(timeout.Milliseconds())+1)
		s.readQueue(taps)
	}
}

// finishReceiving reports whether every packet since the socket was opened has been read.
func (s probeSocket) finishReceiving(taps map[int]link) (isComplete bool) {
	isEmpty := s.readQueue(taps)
	statistics, err := unix.GetsockoptTpacketStats(s.descriptor, unix.SOL_PACKET, unix.PACKET_STATISTICS)
	return isEmpty && err == nil && statistics.Drops == 0
}
