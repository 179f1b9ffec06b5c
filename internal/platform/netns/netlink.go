package netns

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

const (
	maxDumpAttempts = 4
	// noPeerID is the peer ID of a namespace that has none. As a target it selects the socket's own.
	noPeerID peerID = -1
	// peerHeaderBytes is the size of struct rtgenmsg with its padding.
	peerHeaderBytes = unix.NLMSG_ALIGNTO
)

// peerID is the number by which one network namespace refers to another: the kernel's
// NETNSA_NSID. It keeps no namespace alive, and lasts until the namespace ends.
type peerID int32

// routeSocket is a netlink socket. It belongs to the namespace in which it was opened.
type routeSocket struct{ rtnetlink.Socket }

func openRouteSocket(buffer []byte) (routeSocket, error) {
	socket, err := rtnetlink.Open(buffer)
	return routeSocket{socket}, err
}

// interfaceAddress is an address with the index of its interface.
type interfaceAddress struct {
	netip.Addr
	linkIndex uint32
	// prefixLength is zero if it is unknown.
	prefixLength uint8
}

// getBroadcast returns the zero address unless the kernel treats the last address of the prefix as a broadcast.
func (a interfaceAddress) getBroadcast() netip.Addr {
	if !a.Is4() || a.prefixLength == 0 || a.prefixLength > 30 {
		return netip.Addr{}
	}
	octets := a.As4()
	binary.BigEndian.PutUint32(octets[:], binary.BigEndian.Uint32(octets[:])|math.MaxUint32>>a.prefixLength)
	return netip.AddrFrom4(octets)
}

// dumpObjects returns the result of parse for each message of an uninterrupted dump.
// With rtnetlink.ErrInterrupted, it returns those of all its attempts.
func dumpObjects[Object any](socket routeSocket, kind uint16, payload []byte, parse func(message rtnetlink.Attributes) Object) (objects []Object, err error) {
	for range maxDumpAttempts {
		earlierCount := len(objects)
		err = socket.Send(rtnetlink.Request{Kind: kind, Flags: unix.NLM_F_DUMP, Payload: payload, Visit: func(message []byte) { objects = append(objects, parse(message)) }})
		if !errors.Is(err, rtnetlink.ErrInterrupted) {
			return objects[earlierCount:], err
		}
	}
	return objects, err
}

// listAddresses returns the addresses of family in the namespace target, on interfaces that are up or down.
func (s routeSocket) listAddresses(family uint8, target peerID) ([]interfaceAddress, error) {
	if family == unix.AF_UNSPEC {
		// From Linux 6.9, only the dump of all families takes the RTNL mutex.
		addresses, err := s.listAddresses(unix.AF_INET, target)
		if err != nil && !errors.Is(err, rtnetlink.ErrInterrupted) {
			return addresses, err
		}
		// A kernel without IPv6 answers with the addresses of all families.
		ipv6Addresses, ipv6Err := s.listAddresses(unix.AF_INET6, target)
		return append(addresses, slices.DeleteFunc(ipv6Addresses, interfaceAddress.Is4)...), cmp.Or(ipv6Err, err)
	}
	payload := make(rtnetlink.Attributes, unix.SizeofIfAddrmsg)
	payload[0] = family
	if target != noPeerID {
		payload = payload.AddUint32(unix.IFA_TARGET_NETNSID, uint32(target))
	}
	return dumpObjects(s, unix.RTM_GETADDR, payload, parseAddress)
}

func parseAddress(message rtnetlink.Attributes) interfaceAddress {
	// IFA_ADDRESS is the remote end if IFA_LOCAL is present.
	address := message[unix.SizeofIfAddrmsg:].FindAddress(unix.IFA_LOCAL)
	if !address.IsValid() {
		address = message[unix.SizeofIfAddrmsg:].FindAddress(unix.IFA_ADDRESS)
	}
	return interfaceAddress{address, message.GetUint32(1), message[1]}
}

func newPeerPayload(attribute uint16, value int) rtnetlink.Attributes {
	return make(rtnetlink.Attributes, peerHeaderBytes).AddUint32(attribute, uint32(value))
}

func parsePeerID(message rtnetlink.Attributes) peerID {
	return peerID(message[peerHeaderBytes:].FindUint32(unix.NETNSA_NSID))
}

// queryPeerID returns the peer ID that payload selects, or noPeerID.
func (s routeSocket) queryPeerID(payload []byte) (peerID, error) {
	id := noPeerID
	err := s.Send(rtnetlink.Request{Kind: unix.RTM_GETNSID, Payload: payload, Visit: func(message []byte) { id = parsePeerID(message) }})
	return id, err
}

// probePeerIDs returns the peer IDs above lastID, until maxPeerIDGap in a row are unused.
func (s routeSocket) probePeerIDs(lastID peerID) (ids []peerID) {
	for id := lastID + 1; id > 0 && id-lastID <= maxPeerIDGap; id++ {
		if _, err := s.listAddresses(unix.AF_INET, id); !errors.Is(err, unix.EINVAL) {
			if ids = append(ids, id); err == nil {
				lastID = id
			}
		}
	}
	return ids
}

// getPeerID returns the peer ID of the namespace that descriptor refers to, or noPeerID.
func (s routeSocket) getPeerID(descriptor int) (peerID, error) {
	return s.queryPeerID(newPeerPayload(unix.NETNSA_FD, descriptor))
}

// assignPeerID is getPeerID, but assigns the lowest free ID to a namespace that has none.
func (s routeSocket) assignPeerID(descriptor int) (peerID, error) {
	payload := newPeerPayload(unix.NETNSA_NSID, int(noPeerID)).AddUint32(unix.NETNSA_FD, uint32(descriptor))
	if err := s.Send(rtnetlink.Request{Kind: unix.RTM_NEWNSID, Payload: payload}); err != nil && !errors.Is(err, unix.EEXIST) {
		return noPeerID, err
	}
	return s.getPeerID(descriptor)
}
