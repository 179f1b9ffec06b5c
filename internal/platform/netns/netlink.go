package netns

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// datagramBytes is the largest datagram in which the kernel sends a dump.
	datagramBytes   = 32 << 10
	maxDumpAttempts = 4
	// noPeerID is the peer ID of a namespace that has none. As a target it selects the socket's own.
	noPeerID = -1
)

var errInterrupted = errors.New("the addresses changed during each dump")

// routeSocket is a netlink socket. It belongs to the namespace in which it was opened.
type routeSocket struct {
	descriptor int
	buffer     []byte
}

func openRouteSocket(buffer []byte) (routeSocket, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	return routeSocket{descriptor, buffer}, err
}

func (s routeSocket) closeSocket() { _ = unix.Close(s.descriptor) }

// getCookie returns zero before Linux 5.14.
func (s routeSocket) getCookie() uint64 {
	cookie, _ := unix.GetsockoptUint64(s.descriptor, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
	return cookie
}

// sendRequest calls visit with each message of the reply, which is valid until visit returns.
func (s routeSocket) sendRequest(kind, flags uint16, payload []byte, visit func(payload []byte)) (err error) {
	request := append(s.buffer[:unix.NLMSG_HDRLEN], payload...)
	clear(request[:unix.NLMSG_HDRLEN])
	binary.NativeEndian.PutUint32(request, uint32(len(request)))
	binary.NativeEndian.PutUint16(request[4:], kind)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST|flags)
	if _, err := unix.Write(s.descriptor, request); err != nil {
		return err
	}
	for {
		count, readErr := unix.Read(s.descriptor, s.buffer)
		if readErr != nil {
			return readErr
		}
		messages, parseErr := syscall.ParseNetlinkMessage(s.buffer[:count])
		if parseErr != nil {
			return parseErr
		}
		for _, message := range messages {
			if message.Header.Flags&unix.NLM_F_DUMP_INTR != 0 {
				err = errInterrupted
			}
			if message.Header.Type == unix.NLMSG_DONE || message.Header.Type == unix.NLMSG_ERROR {
				if errno := -int32(binary.NativeEndian.Uint32(message.Data)); errno != 0 {
					return unix.Errno(errno)
				}
				return err
			}
			visit(message.Data)
			if message.Header.Flags&unix.NLM_F_MULTI == 0 {
				return nil
			}
		}
	}
}

// visitAddresses calls visit with each address of family in the namespace with
// peerID, on interfaces that are up or down, and with the message that describes it.
func (s routeSocket) visitAddresses(family uint8, peerID int32, visit func(address netip.Addr, message []byte)) error {
	payload := make([]byte, unix.SizeofIfAddrmsg)
	payload[0] = family
	if peerID != noPeerID {
		payload = appendAttribute(payload, unix.IFA_TARGET_NETNSID, peerID)
	}
	return s.sendRequest(unix.RTM_GETADDR, unix.NLM_F_DUMP, payload, func(message []byte) {
		// IFA_ADDRESS is the remote end if IFA_LOCAL is present.
		value := findAttribute(message[unix.SizeofIfAddrmsg:], unix.IFA_LOCAL)
		if value == nil {
			value = findAttribute(message[unix.SizeofIfAddrmsg:], unix.IFA_ADDRESS)
		}
		if address, isIP := netip.AddrFromSlice(value); isIP {
			visit(address, message)
		}
	})
}

// listAddresses omits loopback and link-local IPv6 addresses, which every namespace has.
func (s routeSocket) listAddresses(family uint8, peerID int32) (addresses []netip.Addr, err error) {
	for range maxDumpAttempts {
		addresses = nil
		err = s.visitAddresses(family, peerID, func(address netip.Addr, _ []byte) {
			if address.Is4() || address.IsGlobalUnicast() {
				addresses = append(addresses, address)
			}
		})
		if !errors.Is(err, errInterrupted) {
			break
		}
	}
	return addresses, err
}

func appendAttribute(payload []byte, kind uint16, value int32) []byte {
	payload = binary.NativeEndian.AppendUint16(payload, unix.SizeofRtAttr+4)
	payload = binary.NativeEndian.AppendUint16(payload, kind)
	return binary.NativeEndian.AppendUint32(payload, uint32(value))
}

// findAttribute returns nil if no attribute has kind.
func findAttribute(attributes []byte, kind uint16) []byte {
	for len(attributes) >= unix.SizeofRtAttr {
		length := int(binary.NativeEndian.Uint16(attributes))
		if binary.NativeEndian.Uint16(attributes[2:]) == kind {
			return attributes[unix.SizeofRtAttr:length]
		}
		attributes = attributes[min(len(attributes), (length+unix.RTA_ALIGNTO-1)&^(unix.RTA_ALIGNTO-1)):]
	}
	return nil
}
