package netns

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// IsConnected reports whether an interface of the namespace has one of addresses, is up and has a carrier.
func (r Reference) IsConnected(addresses []netip.Addr) (isConnected bool, err error) {
	err = r.visitLinksWithAddress(addresses, func(_ routeSocket, current link) error {
		isConnected = isConnected || current.flags&unix.IFF_LOWER_UP != 0
		return nil
	})
	return isConnected, err
}

// Disconnect sets each interface of the namespace that has one of addresses down. It does the same to
// the other end of a veth pair in the caller's namespace, whose routes the kernel then deletes.
func (r Reference) Disconnect(addresses []netip.Addr) (isFound bool, err error) {
	own, err := OpenHandle(currentThreadPath, make([]byte, rtnetlink.DatagramBytes))
	if err != nil {
		return false, err
	}
	defer own.Close()
	err = r.visitLinksWithAddress(addresses, func(socket routeSocket, current link) error {
		isFound = true
		hostID, err := socket.getPeerID(own.Descriptor)
		if current.kind == "veth" && hostID != noPeerID && current.remoteID == hostID {
			err = routeSocket{own.Socket}.setLinkDown(current.parentIndex)
		}
		return errors.Join(err, socket.setLinkDown(current.index))
	})
	return isFound, err
}

// visitLinksWithAddress skips the loopback interface, whose addresses no other machine reaches by itself.
func (r Reference) visitLinksWithAddress(addresses []netip.Addr, visit func(routeSocket, link) error) error {
	return r.useSocket(make([]byte, linkBufferBytes), func(socket routeSocket) error {
		listed, err := socket.listAddresses(unix.AF_UNSPEC, noPeerID)
		for _, configured := range listed {
			if !slices.Contains(addresses, configured.Addr) {
				continue
			}
			current, linkErr := socket.queryLink(make([]byte, unix.SizeofIfInfomsg), configured.linkIndex)
			if linkErr == nil && current.flags&unix.IFF_LOOPBACK == 0 {
				linkErr = visit(socket, current)
			}
			err = errors.Join(err, linkErr)
		}
		return err
	})
}

func (s routeSocket) setLinkDown(index uint32) error {
	// The offsets are those of ifi_index and ifi_change in struct ifinfomsg.
	payload := make([]byte, unix.SizeofIfInfomsg)
	binary.NativeEndian.PutUint32(payload[4:], index)
	binary.NativeEndian.PutUint32(payload[12:], unix.IFF_UP)
	return s.Send(rtnetlink.Request{Kind: unix.RTM_SETLINK, Payload: payload})
}
