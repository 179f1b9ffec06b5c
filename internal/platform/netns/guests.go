package netns

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A guest gets probeCount ARP probes for each address, and probeInterval to answer each.
	probeCount    = 3
	probeInterval = 50 * time.Millisecond
	// maxProbeBatchSize fits the queue of a tap interface, which its guest empties within batchInterval.
	maxProbeBatchSize = 256
	batchInterval     = 2 * time.Millisecond
)

// FindGuestAddresses returns those of the IPv4 addresses for which a virtual machine behind a tap interface
// of the caller's namespace answers ARP, and the indexes of the taps whose guest has not read all probes.
// It returns at once if there is no such interface.
func (s *Scanner) FindGuestAddresses(addresses []netip.Addr) (answered []netip.Addr, pausedTaps []int, _ error) {
	if len(addresses) == 0 {
		return nil, nil, nil
	}
	taps, err := s.listTaps()
	if len(taps) == 0 || err != nil {
		return nil, nil, err
	}
	protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ARP))
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, int(protocol))
	if errors.Is(err, unix.EPERM) || errors.Is(err, unix.EAFNOSUPPORT) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, fmt.Errorf("open a socket for ARP probes: %w", err)
	}
	defer unix.Close(descriptor)
	hasAnswered := map[netip.Addr]bool{}
	for range probeCount {
		for batch := range slices.Chunk(addresses, maxProbeBatchSize) {
			for index, tap := range taps {
				broadcast := unix.SockaddrLinklayer{Protocol: protocol, Ifindex: index, Halen: 6, Addr: [8]byte{255, 255, 255, 255, 255, 255}}
				for _, address := range batch {
					// RFC 5227: a request without a sender's address, which changes no ARP cache.
					packet := slices.Concat([]byte{0, unix.ARPHRD_ETHER, 8, 0, 6, 4, 0, 1}, tap.hardwareAddress[:], make([]byte, 10), address.AsSlice())
					_ = unix.Sendto(descriptor, packet, 0, &broadcast) // The guest may have stopped.
				}
			}
			receiveSenders(descriptor, taps, hasAnswered, batchInterval)
		}
		receiveSenders(descriptor, taps, hasAnswered, probeInterval)
	}
	probedTaps, err := s.listTaps()
	for index, tap := range probedTaps {
		if before, wasProbed := taps[index]; wasProbed && tap.sentCount-before.sentCount < uint32(probeCount*len(addresses)) {
			pausedTaps = append(pausedTaps, index)
		}
	}
	return slices.DeleteFunc(slices.Clone(addresses), func(address netip.Addr) bool { return !hasAnswered[address] }), pausedTaps, err
}

// listTaps returns, by index, the tap interfaces that a process has open.
func (s *Scanner) listTaps() (map[int]link, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.index.applyEvents(); err != nil {
		return nil, err
	}
	links, err := s.index.readLinks(s.index.byID[noPeerID], "tun")
	taps := map[int]link{}
	for _, candidate := range links {
		if candidate.kind == "tun" && candidate.isOpenEthernet() {
			// The filter of a dump can omit the statistics.
			if tap, queryErr := s.index.getSocket().queryLink(make([]byte, unix.SizeofIfInfomsg), candidate.index); queryErr == nil {
				taps[int(tap.index)] = tap
			} else if !errors.Is(queryErr, unix.ENODEV) {
				return nil, queryErr
			}
		}
	}
	return taps, err
}

// receiveSenders adds to senders the source of each ARP packet that arrives on one of taps within timeout.
func receiveSenders(descriptor int, taps map[int]link, senders map[netip.Addr]bool, timeout time.Duration) {
	const senderOffset = 14
	isGuestLink := map[int]bool{}
	for index, tap := range taps {
		// The packet of a bridged guest arrives on the bridge.
		isGuestLink[index], isGuestLink[int(tap.masterIndex)] = true, true
	}
	var packet [senderOffset + 4]byte
	for deadline := time.Now().Add(timeout); ; {
		count, from, err := unix.Recvfrom(descriptor, packet[:], 0)
		if origin, isLink := from.(*unix.SockaddrLinklayer); isLink && count == len(packet) && isGuestLink[origin.Ifindex] {
			senders[netip.AddrFrom4([4]byte(packet[senderOffset:]))] = true
		}
		// A late reader still empties the queue, unless a flood keeps filling it.
		remaining := time.Until(deadline)
		if (err != nil && remaining <= 0) || remaining < -timeout {
			return
		} else if err != nil {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, int(remaining.Milliseconds())+1)
		}
	}
}
