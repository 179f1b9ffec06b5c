package netns

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The kernel doubles probeBufferBytes, and charges over 512 bytes per packet.
	probeBufferBytes     = 2 << 20
	maxQueuedPacketCount = 2 * probeBufferBytes / 512
)

type guestAddress struct {
	tapIndex int
	address  netip.Addr
}

// probeSocket exchanges ARP and neighbor discovery packets directly with tap interfaces, so that no
// queueing discipline, policer, bridge or switch of the host delays or takes them.
type probeSocket struct {
	descriptor int
	// replyCounts has a key for the sender of each packet, and counts its replies to probes.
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
	answerFilter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: packetTypeOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.PACKET_OUTGOING, Jt: 8},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: protocolOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.ETH_P_ARP, Jt: 5},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.ETH_P_IPV6, Jf: 5},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: nextHeaderOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.IPPROTO_ICMPV6, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: ipv6HeaderBytes},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: advertisementType, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: maxAnswerBytes},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	// Without CAP_NET_ADMIN the default remains, and finishReceiving reports an overflow.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, probeBufferBytes)
	// From Linux 4.20 this saves a copy of every frame that the host sends.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1)
	if err := errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_QDISC_BYPASS, 1),
		unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(answerFilter)), Filter: &answerFilter[0]}),
		// Only a socket for all protocols gets a frame before the interface's ingress filters and its master.
		unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: toNetworkOrder(unix.ETH_P_ALL)}),
	); err != nil {
		return probeSocket{}, errors.Join(err, unix.Close(descriptor))
	}
	return probeSocket{descriptor, map[guestAddress]int{}}, nil
}

// sendProbe fails if the queue of tap is full.
func (s probeSocket) sendProbe(tap link, address netip.Addr) error {
	packet, destination := encodeProbe(tap, address)
	return unix.Sendto(s.descriptor, packet, 0, destination)
}

// readQueue records the queued packets of taps. It returns false if a flood keeps filling the queue.
func (s probeSocket) readQueue(taps map[int]link) (isEmpty bool) {
	var packet [maxAnswerBytes]byte
	for range maxQueuedPacketCount {
		count, from, err := unix.Recvfrom(s.descriptor, packet[:], 0)
		if err != nil {
			return errors.Is(err, unix.EAGAIN)
		}
		origin, isLink := from.(*unix.SockaddrLinklayer)
		if !isLink || taps[origin.Ifindex].index == 0 {
			continue
		}
		if address, isReply := decodeAnswer(origin.Protocol, packet[:count]); address.IsValid() {
			sender := guestAddress{origin.Ifindex, address}
			replyCount := s.replyCounts[sender]
			if isReply {
				replyCount++
			}
			s.replyCounts[sender] = replyCount
		}
	}
	return false
}

// receiveSenders records each packet that arrives on one of taps within timeout.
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
