package netns

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// Newer kernels end a dump of peer IDs after its first datagram, without an error, so
	// one of fullDumpCount IDs may be truncated. The kernel assigns the lowest free ID, so
	// the scan then tries all IDs up to maxPeerID.
	fullDumpCount = 800
	maxPeerID     = 16384
	// peerHeaderBytes is the size of struct rtgenmsg with its padding.
	peerHeaderBytes = unix.NLMSG_ALIGNTO
)

// peerCache maps peer IDs to namespaces, which a scan then reads without entering them.
// The kernel announces the end of a peer ID before it reuses the namespace's inode.
type peerCache struct {
	// events is subscribed to those announcements, if byID is not nil.
	events routeSocket
	byID   map[int32]Reference
}

// refresh removes the namespaces that have ended, or all if an announcement was lost.
func (c *peerCache) refresh(buffer []byte) (err error) {
	if c.byID == nil {
		if c.events, err = openRouteSocket(nil); err != nil {
			return err
		}
		if err := unix.Bind(c.events.descriptor, &unix.SockaddrNetlink{Groups: 1 << (unix.RTNLGRP_NSID - 1)}); err != nil {
			c.events.closeSocket()
			return fmt.Errorf("subscribe to the peer IDs of network namespaces: %w", err)
		}
		c.byID = map[int32]Reference{}
	}
	for {
		count, _, err := unix.Recvfrom(c.events.descriptor, buffer, unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) {
			return nil
		} else if err != nil {
			c.closeCache()
			return c.refresh(buffer)
		}
		messages, _ := syscall.ParseNetlinkMessage(buffer[:count])
		for _, message := range messages {
			if message.Header.Type == unix.RTM_DELNSID {
				delete(c.byID, parsePeerID(message.Data))
			}
		}
	}
}

func (c *peerCache) closeCache() {
	if c.byID != nil {
		c.events.closeSocket()
		c.byID = nil
	}
}

func parsePeerID(message []byte) int32 {
	return int32(binary.NativeEndian.Uint32(findAttribute(message[peerHeaderBytes:], unix.NETNSA_NSID)))
}

// visitPeerIDs calls visit with the peer ID in each reply to RTM_GETNSID with attributes.
func (s routeSocket) visitPeerIDs(flags uint16, attributes []byte, visit func(peerID int32)) error {
	return s.sendRequest(unix.RTM_GETNSID, flags, append(make([]byte, peerHeaderBytes), attributes...), func(message []byte) { visit(parsePeerID(message)) })
}

// recordPeerID notes that the scan has read reference, which descriptor keeps alive.
func (s *runningScan) recordPeerID(descriptor int, reference Reference) error {
	if len(s.unreadPeerIDs) == 0 {
		return nil
	}
	return s.own.visitPeerIDs(0, appendAttribute(nil, unix.NETNSA_FD, int32(descriptor)), func(peerID int32) {
		if s.unreadPeerIDs[peerID] {
			delete(s.unreadPeerIDs, peerID)
			s.peers.byID[peerID] = reference
		}
	})
}

func (s *runningScan) listPeerIDs() error {
	// Without strict checking, the kernel would ignore IFA_TARGET_NETNSID.
	if unix.SetsockoptInt(s.own.descriptor, unix.SOL_NETLINK, unix.NETLINK_GET_STRICT_CHK, 1) != nil {
		s.restrict("the kernel is older than Linux 4.20")
		return nil
	}
	if err := s.peers.refresh(s.own.buffer); err != nil {
		return err
	}
	var lastID int32
	err := s.own.visitPeerIDs(unix.NLM_F_DUMP, nil, func(peerID int32) { s.unreadPeerIDs[peerID], lastID = true, peerID })
	if len(s.unreadPeerIDs) >= fullDumpCount {
		for peerID := lastID + 1; peerID <= maxPeerID; peerID++ {
			s.unreadPeerIDs[peerID] = true
		}
	} else if err != nil {
		return fmt.Errorf("list the peer IDs of network namespaces: %w", err)
	}
	// A namespace can have a peer ID in itself.
	descriptor, _, err := openNamespace(currentThreadPath)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	return errors.Join(s.recordPeerID(descriptor, s.Namespaces[0].Reference), s.readPeers(slices.Sorted(maps.Keys(s.peers.byID))))
}

// readPeers reads namespaces without entering them. One that is not in the cache has no
// path: only a descriptor, a socket or a hidden mount keeps it alive.
func (s *runningScan) readPeers(peerIDs []int32) error {
	for _, peerID := range peerIDs {
		delete(s.unreadPeerIDs, peerID)
		reference, isCached := s.peers.byID[peerID]
		if s.isRead[reference.Inode] {
			continue
		}
		switch addresses, err := s.own.listAddresses(s.family, peerID); {
		case err == nil && isCached:
			s.addNamespace(reference, addresses)
		case err == nil:
			s.Namespaces = append(s.Namespaces, Namespace{Reference{Path: fmt.Sprint("peer ID ", peerID)}, addresses})
		case errors.Is(err, unix.EINVAL): // No namespace has the ID.
		case errors.Is(err, fs.ErrPermission):
			s.restrict("it lacks CAP_NET_ADMIN")
		default:
			return fmt.Errorf("list the addresses of the network namespace with peer ID %d: %w", peerID, err)
		}
	}
	return nil
}
