// Package rtnetlink exchanges messages with the kernel's routing subsystem.
//
// The CNI plugins use it instead of a netlink library, because those link package net,
// whose initialization delays every container start. See journal/veth-plugin.md.
package rtnetlink

import (
	"cmp"
	"encoding/binary"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// DatagramBytes is the largest datagram in which the kernel sends a dump.
const DatagramBytes = 32 << 10

// TunnelName is the interface of the daemon's VXLAN tunnel, whose MTU the plugin ringlet-veth gives to containers.
const TunnelName = "ringlet0"

// HostRouteMark is the bit of the packet mark on a container's untranslated packet for a member's own address.
// kube-proxy, portmap, Calico and Cilium use others.
const HostRouteMark = 0x40

// HostAddressPrefix holds the IPv6 addresses that derive from members' IPv4 addresses.
const HostAddressPrefix = "fd52:696e:676c:6574::/96"

// ErrInterrupted means that the dumped objects changed during the dump.
var ErrInterrupted = errors.New("the kernel's state changed during the dump")

// Socket belongs to the network namespace in which it was opened.
type Socket struct {
	Descriptor int
	buffer     []byte
}

// Open returns a socket that receives into buffer, which has DatagramBytes.
func Open(buffer []byte) (Socket, error) { return OpenProtocol(unix.NETLINK_ROUTE, buffer) }

// OpenProtocol is Open for another netlink protocol that replies synchronously.
func OpenProtocol(protocol int, buffer []byte) (Socket, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, protocol)
	return Socket{descriptor, buffer}, err
}

// Close releases the socket and its reference to the namespace.
func (s Socket) Close() { _ = unix.Close(s.Descriptor) }

// GetCookie returns the cookie of the socket's namespace, or zero before Linux 5.14.
func (s Socket) GetCookie() uint64 {
	cookie, _ := unix.GetsockoptUint64(s.Descriptor, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
	return cookie
}

// Request is one message to the kernel.
type Request struct {
	Kind, Flags uint16
	Payload     []byte
	// Visit, unless nil, receives the payload of each reply, which is valid until it returns.
	Visit func(payload []byte)
	// IsComplete, unless nil, can end a dump early. The socket then serves no further request.
	IsComplete func() bool
	// HandleError, unless nil, replaces the error of a failed request, possibly with nil.
	HandleError func(error) error
}

// Send executes requests in order, with one system call, and returns the first error.
// A failure does not prevent the later requests. Only the last request may be a dump.
func (s Socket) Send(requests ...Request) error {
	datagram := s.buffer[:0]
	for index, request := range requests {
		datagram = binary.NativeEndian.AppendUint32(datagram, uint32(unix.NLMSG_HDRLEN+len(request.Payload)))
		datagram = binary.NativeEndian.AppendUint16(datagram, request.Kind)
		datagram = binary.NativeEndian.AppendUint16(datagram, unix.NLM_F_REQUEST|request.Flags)
		datagram = binary.NativeEndian.AppendUint32(datagram, uint32(index))
		datagram = binary.NativeEndian.AppendUint32(datagram, 0)
		datagram = appendPadding(append(datagram, request.Payload...))
	}
	if err := unix.Send(s.Descriptor, datagram, 0); err != nil {
		return err
	}
	// The kernel queues every reply before write returns, and each part of a dump
	// during the read of the previous part. So success needs no acknowledgement.
	var firstErr, overflowErr error
	for {
		count, err := unix.Read(s.Descriptor, s.buffer)
		if errors.Is(err, unix.EAGAIN) {
			return cmp.Or(firstErr, overflowErr)
		} else if errors.Is(err, unix.ENOBUFS) {
			// The kernel has dropped the last replies. The next call must not read the others.
			overflowErr = err
			continue
		} else if err != nil {
			return err
		}
		messages, err := syscall.ParseNetlinkMessage(s.buffer[:count])
		if err != nil {
			return err
		}
		for _, message := range messages {
			request := &requests[message.Header.Seq]
			if err := request.handleReply(message); firstErr == nil {
				firstErr = err
			}
			if message.Header.Type == unix.NLMSG_DONE || (request.IsComplete != nil && request.IsComplete()) {
				return cmp.Or(firstErr, overflowErr)
			}
		}
	}
}

func (r *Request) handleReply(message syscall.NetlinkMessage) (err error) {
	if message.Header.Flags&unix.NLM_F_DUMP_INTR != 0 {
		err = ErrInterrupted
	}
	if message.Header.Type == unix.NLMSG_DONE || message.Header.Type == unix.NLMSG_ERROR {
		if errno := -int32(binary.NativeEndian.Uint32(message.Data)); errno != 0 {
			err = unix.Errno(errno)
		}
	} else if r.Visit != nil {
		r.Visit(message.Data)
	}
	if err != nil && r.HandleError != nil {
		return r.HandleError(err)
	}
	return err
}
