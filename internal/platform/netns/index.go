package netns

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

const (
	// Newer kernels end a dump of peer IDs after its first datagram, without an error, so
	// one of fullDumpCount IDs may be truncated: without free memory, a datagram is one page.
	// The kernel assigns the lowest free ID, so a new index then tries the higher IDs, until
	// maxPeerIDGap in a row are unused.
	fullDumpCount = 100
	maxPeerIDGap  = 16384
	// heldPathPrefix starts the Path of a namespace that TrackHeldNamespaces has found. The rest names its holder.
	heldPathPrefix = "held by "
)

var errOldKernel = fmt.Errorf("the kernel is older than Linux 4.20: %w", fs.ErrPermission)

// indexEntry is what the index knows about one namespace.
type indexEntry struct {
	// Reference is zero until a path of the namespace has been opened.
	Reference
	id        peerID
	addresses []interfaceAddress
	// mayLackAddresses means that the addresses changed during each attempt to read them.
	mayLackAddresses bool
	// isHostOwned means that the kernel has named the host's user namespace as the owner. Any process can create another namespace.
	isHostOwned bool
	// hasLostPath means that a thorough scan has found the namespace alive without its Path.
	hasLostPath bool
	// isCurrent means that no change of addresses has been announced since they were read.
	isCurrent bool
	// hasExisted means that RTM_DELNSID will follow, and hasEnded that it is overdue.
	hasExisted, hasEnded bool
	// isAmbiguous means that the next RTM_DELNSID may be that of an earlier namespace.
	isAmbiguous bool
}

// index caches the addresses of the caller's namespace and of each with a peer ID in it.
// The kernel announces every change of an IPv4 address, so that only the changed namespaces are read again.
// It also announces the end of a namespace before it reuses the inode.
type index struct {
	buffer []byte
	// own is nil until the first successful applyEvents.
	own                       *Handle
	canReadPeers              bool
	family                    uint8
	peerEvents, addressEvents *subscription
	taps                      tapWatch
	// byID has the caller's namespace at noPeerID.
	byID    map[peerID]*indexEntry
	byInode map[uint64]*indexEntry
	// lossCount rises whenever the Reference of a namespace that may still exist is dropped.
	lossCount int
}

func (x *index) getSocket() routeSocket { return routeSocket{x.own.Socket} }

func (x *index) closeIndex() {
	x.peerEvents.closeSubscription()
	x.addressEvents.closeSubscription()
	x.taps.linkEvents.closeSubscription()
	if x.own != nil {
		x.own.Close()
	}
	*x = index{buffer: x.buffer, lossCount: x.lossCount + 1}
}

// rebuildIndex lists the peer IDs, and knows nothing else about their namespaces.
func (x *index) rebuildIndex() error {
	x.closeIndex()
	if x.buffer == nil {
		x.buffer = make([]byte, linkBufferBytes)
	}
	descriptor, inode, err := openNamespace(currentThreadPath)
	if err != nil {
		return err
	}
	socket, err := openRouteSocket(x.buffer)
	x.own = &Handle{Reference{"/proc/self/ns/net", inode, socket.GetCookie()}, descriptor, socket.Socket}
	if err != nil {
		return fmt.Errorf("open a netlink socket: %w", err)
	}
	host := &indexEntry{Reference: x.own.Reference, id: noPeerID, isHostOwned: true}
	x.byID, x.byInode = map[peerID]*indexEntry{noPeerID: host}, map[uint64]*indexEntry{inode: host}
	// Without strict checking, the kernel would ignore IFA_TARGET_NETNSID.
	x.canReadPeers = unix.SetsockoptInt(socket.Descriptor, unix.SOL_NETLINK, unix.NETLINK_GET_STRICT_CHK, 1) == nil
	if x.peerEvents, err = subscribeToGroups(1<<(unix.RTNLGRP_NSID-1), false); err != nil {
		return err
	}
	// The first read tells the kernel the buffer's size, which the dump needs.
	if _, err := socket.getPeerID(descriptor); err != nil {
		return err
	}
	ids, err := dumpObjects(socket, unix.RTM_GETNSID, make([]byte, peerHeaderBytes), parsePeerID)
	if len(ids) >= fullDumpCount && x.canReadPeers {
		ids = append(ids, socket.probePeerIDs(ids[len(ids)-1])...)
	} else if err != nil {
		return fmt.Errorf("list the peer IDs of network namespaces: %w", err)
	}
	for _, id := range ids {
		x.byID[id] = &indexEntry{id: id}
	}
	return nil
}

// applyEvents adds the namespaces that have got a peer ID, and removes those that have ended.
func (x *index) applyEvents() error {
	if x.peerEvents.drainEvents(x.buffer, x.applyPeerEvent) {
		return nil
	}
	err := x.rebuildIndex()
	if err != nil {
		x.closeIndex()
	}
	return err
}

// applyPeerEvent allows for the kernel's order: it frees an ID before it announces
// that, so the RTM_NEWNSID of the next namespace can come first.
func (x *index) applyPeerEvent(_ peerID, message syscall.NetlinkMessage) {
	id, isNew := parsePeerID(message.Data), message.Header.Type == unix.RTM_NEWNSID
	previous := x.byID[id]
	x.byID[id] = &indexEntry{id: id, hasExisted: isNew, isAmbiguous: isNew && previous != nil && previous.hasExisted}
	if previous == nil || previous.Inode == 0 {
		return
	}
	delete(x.byInode, previous.Inode)
	if isNew || previous.isAmbiguous {
		x.lossCount++
	}
}

// findEntry returns nil unless the index has identified the namespace.
func (x *index) findEntry(reference Reference) *indexEntry {
	if entry := x.byInode[reference.Inode]; entry != nil && entry.mayEqual(reference) {
		return entry
	}
	return nil
}

// addNamespace identifies the namespace of handle, and gives it a peer ID if it has none.
func (x *index) addNamespace(handle *Handle) error {
	if err := x.applyEvents(); err != nil || handle.Inode == x.own.Inode {
		return err
	} else if !x.canReadPeers {
		return errOldKernel
	}
	isHostOwned, err := handle.isHostOwned()
	if err != nil {
		return err
	}
	id, err := x.getSocket().assignPeerID(handle.Descriptor)
	if err = errors.Join(err, x.applyEvents()); err != nil {
		return fmt.Errorf("assign a peer ID to the network namespace %q, which requires CAP_NET_ADMIN: %w", handle.Path, err)
	}
	entry := &indexEntry{Reference: handle.Reference, id: id, hasExisted: true, isHostOwned: isHostOwned}
	entry.hasLostPath = strings.HasPrefix(entry.Path, heldPathPrefix)
	if previous := x.byID[id]; previous != nil {
		isReplaced := previous.hasEnded || (previous.Inode != 0 && !previous.mayEqual(handle.Reference))
		entry.isAmbiguous = previous.isAmbiguous || isReplaced
		delete(x.byInode, previous.Inode)
	}
	x.byID[id], x.byInode[entry.Inode] = entry, entry
	return nil
}

// markChanged clears isCurrent of each namespace whose addresses of family may have changed, or of all.
func (x *index) markChanged(family uint8, marksAll bool) {
	// The kernel announces some IPv6 addresses only after duplicate address detection.
	x.family, marksAll = family, marksAll || family != unix.AF_INET
	if x.addressEvents == nil {
		// Without the subscription, each scan reads all namespaces.
		x.addressEvents, _ = subscribeToGroups(unix.RTMGRP_IPV4_IFADDR, true)
		marksAll = true
	}
	// A namespace can have a peer ID in itself.
	ownID, err := x.getSocket().getPeerID(x.own.Descriptor)
	if ownID != noPeerID {
		delete(x.byID, ownID)
	}
	isComplete := x.addressEvents.drainEvents(x.buffer, func(origin peerID, _ syscall.NetlinkMessage) {
		entry := x.byID[origin]
		if entry == nil {
			entry = x.byID[noPeerID]
		}
		entry.isCurrent = false
	})
	if marksAll || !isComplete || err != nil {
		for _, entry := range x.byID {
			entry.isCurrent = false
		}
	}
}

// readEntry reads the addresses of entry, or finds that its namespace has ended.
func (x *index) readEntry(entry *indexEntry) error {
	if entry.id != noPeerID && !x.canReadPeers {
		return errOldKernel
	}
	switch addresses, err := x.getSocket().listAddresses(x.family, entry.id); {
	case err == nil:
		entry.addresses, entry.mayLackAddresses, entry.isCurrent, entry.hasExisted = addresses, false, true, true
	case errors.Is(err, rtnetlink.ErrInterrupted):
		entry.addresses, entry.isCurrent, entry.hasExisted = addresses, false, true
		entry.completeAddresses(x.family, x.buffer)
	case errors.Is(err, fs.ErrPermission):
		return fmt.Errorf("it lacks CAP_NET_ADMIN: %w", err)
	case !errors.Is(err, unix.EINVAL) || entry.id == noPeerID:
		return fmt.Errorf("list the addresses of the network namespace %q: %w", entry.describeEntry().Path, err)
	case entry.hasExisted:
		entry.hasEnded = true
	default:
		delete(x.byID, entry.id)
	}
	return nil
}

// describeEntry returns the Reference, or else one that has only a description as its Path.
func (e *indexEntry) describeEntry() Reference {
	if e.Inode == 0 {
		return Reference{Path: fmt.Sprint("peer ID ", e.id)}
	}
	return e.Reference
}
