package netns

import (
	"errors"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// eventQueueBytes holds about 5,000 announcements. The kernel allocates only what is queued.
const eventQueueBytes = 2 << 20

// subscription queues the kernel's announcements until the next scan reads them.
// A nil subscription loses all of them.
type subscription struct{ routeSocket }

// subscribeToGroups joins the bit mask groups. With includesPeers, which requires
// CAP_NET_BROADCAST, it also receives from every namespace that has a peer ID.
func subscribeToGroups(groups uint32, includesPeers bool) (*subscription, error) {
	socket, err := openRouteSocket(nil)
	if err != nil {
		return nil, err
	}
	// Without CAP_NET_ADMIN the queue keeps its default size.
	_ = unix.SetsockoptInt(socket.Descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, eventQueueBytes)
	if includesPeers {
		err = unix.SetsockoptInt(socket.Descriptor, unix.SOL_NETLINK, unix.NETLINK_LISTEN_ALL_NSID, 1)
	}
	if err = errors.Join(err, unix.Bind(socket.Descriptor, &unix.SockaddrNetlink{Groups: groups})); err != nil {
		socket.Close()
		return nil, fmt.Errorf("subscribe to the netlink groups %#x: %w", groups, err)
	}
	return &subscription{socket}, nil
}

func (s *subscription) closeSubscription() {
	if s != nil {
		s.Close()
	}
}

// drainEvents calls visit with each queued message and the peer ID of the namespace
// that it comes from. It returns false if a message may have been lost.
func (s *subscription) drainEvents(buffer []byte, visit func(origin peerID, message syscall.NetlinkMessage)) (isComplete bool) {
	if s == nil {
		return false
	}
	control := make(rtnetlink.Attributes, unix.CmsgSpace(4))
	for isComplete = true; ; {
		count, controlCount, _, _, err := unix.Recvmsg(s.Descriptor, buffer, control, 0)
		if errors.Is(err, unix.ENOBUFS) {
			// The kernel reports no further loss until the queue has been empty.
			isComplete = false
			continue
		} else if err != nil {
			return isComplete && errors.Is(err, unix.EAGAIN)
		}
		origin := noPeerID
		if controlCount > 0 {
			origin = peerID(control[unix.CmsgLen(0):].GetUint32(0))
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:count])
		isComplete = isComplete && err == nil
		for _, message := range messages {
			visit(origin, message)
		}
	}
}
