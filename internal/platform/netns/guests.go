package netns

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A guest gets probeCount probes for each address, and probeInterval to answer each.
	probeCount    = 3
	probeInterval = 50 * time.Millisecond
	// maxProbeBatchSize fits the queue of a tap interface, which its guest empties within batchInterval.
	maxProbeBatchSize = 256
	batchInterval     = 2 * time.Millisecond
)

// Guest is the reaction of the virtual machine behind one tap interface to the probes.
type Guest struct {
	// Addresses holds those of the probed addresses that the guest has.
	Addresses []netip.Addr
	// IsReading means that the tap has queued every probe, that in each round the guest has read as many frames, and that no answer was lost.
	IsReading bool
	// IsCurrent means that, besides, no older frames can have delayed the probes: the guest
	// has read nothing else, or has answered two rounds.
	IsCurrent bool
	// ReadCount counts the frames that the guest has ever read. Behind a tap that is down, even a running guest reads none.
	ReadCount uint32
	IsTapDown bool
}

// FindGuestAddresses probes the addresses on each open tap interface of the caller's namespace,
// and returns the guests by the index of their tap. It returns at once if there is no such interface.
func (s *Scanner) FindGuestAddresses(addresses []netip.Addr) (map[int]Guest, error) {
	if len(addresses) == 0 {
		return nil, nil
	}
	taps, err := s.listTaps()
	if len(taps) == 0 || err != nil {
		return nil, err
	}
	socket, err := openProbeSocket()
	if errors.Is(err, unix.EPERM) || errors.Is(err, unix.EAFNOSUPPORT) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("open a socket for the probes of guests: %w", err)
	}
	defer unix.Close(socket.descriptor)
	isLate, isBusy, wasDown, isFlooded := map[int]bool{}, map[int]bool{}, map[int]bool{}, false
	for range probeCount {
		for batch := range slices.Chunk(addresses, maxProbeBatchSize) {
			for index, tap := range taps {
				for _, address := range batch {
					isLate[index] = socket.sendProbe(tap, address) != nil || isLate[index]
				}
				// During a flood, reading after each tap would multiply the duration of the scan.
				isFlooded = isFlooded || !socket.readQueue(taps)
			}
			socket.receiveSenders(taps, batchInterval)
		}
		socket.receiveSenders(taps, probeInterval)
		previous := taps
		if taps, err = s.listTaps(); err != nil {
			return nil, err
		}
		maps.DeleteFunc(taps, func(index int, _ link) bool { return previous[index].index == 0 })
		for index, tap := range taps {
			wasDown[index] = wasDown[index] || previous[index].flags&unix.IFF_UP == 0
			readCount := int(tap.sentCount - previous[index].sentCount)
			isLate[index], isBusy[index] = isLate[index] || readCount < len(addresses), isBusy[index] || readCount > len(addresses)
		}
	}
	guests, hasAllAnswers := make(map[int]Guest, len(taps)), socket.finishReceiving(taps)
	for index, tap := range taps {
		isReading := hasAllAnswers && !isLate[index]
		guest := Guest{IsReading: isReading, IsCurrent: isReading && !isBusy[index], ReadCount: tap.sentCount, IsTapDown: wasDown[index] || tap.flags&unix.IFF_UP == 0}
		for _, address := range addresses {
			if replyCount, isSender := socket.replyCounts[guestAddress{index, address}]; isSender {
				guest.Addresses, guest.IsCurrent = append(guest.Addresses, address), guest.IsCurrent || (guest.IsReading && replyCount > 1)
			}
		}
		guests[index] = guest
	}
	return guests, nil
}

// ListGuestTaps returns, in order, the indexes of the caller's tap interfaces that a process has open.
func (s *Scanner) ListGuestTaps() ([]int, error) {
	taps, err := s.listTaps()
	return slices.Sorted(maps.Keys(taps)), err
}

// listTaps returns, by index, the tap interfaces that a process has open.
func (s *Scanner) listTaps() (map[int]link, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.index.applyEvents(); err != nil {
		return nil, err
	}
	links, err := s.index.taps.listTunLinks(s.index.buffer, func() ([]link, error) { return s.index.readLinks(s.index.byID[noPeerID], tunKind) })
	taps := map[int]link{}
	for _, candidate := range links {
		if candidate.isOpenEthernet() {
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
