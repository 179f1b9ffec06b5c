package netns

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// Linux 6.9 and later end a dump of peer IDs after its first datagram, without an
	// error. One of fullDumpCount IDs may thus be truncated. The kernel assigns the lowest
	// free ID, so the scan then tries all IDs up to maxPeerID.
	fullDumpCount = 800
	maxPeerID     = 16384
	// initialPIDNamespace is the kernel's PROC_PID_INIT_INO.
	initialPIDNamespace = 0xeffffffc
	// initialNetworkPath exists only in the initial network namespace.
	initialNetworkPath = "/proc/sys/net/core/netdev_max_backlog"
)

// Namespace is a network namespace with its addresses. One that was found only by
// its peer ID has no Inode, and a description as its Path.
type Namespace struct {
	Reference
	Addresses []netip.Addr
}

// Scan is the result of ScanAll or ScanPeers.
type Scan struct {
	// Namespaces starts with the caller's own.
	Namespaces []Namespace
	// Err is not nil if a namespace may be missing that another scan can find.
	Err error
	// Restriction, if not empty, says why the caller cannot inspect every namespace.
	Restriction string
}

// ScanAll reads every network namespace that is mounted, has a process, or has a peer
// ID in the caller's. Unless Err or Restriction is set, it finds each such namespace
// that exists throughout the call.
func ScanAll() Scan {
	return runScan(func(s *scanner) error {
		if !canListProcesses() {
			s.restrict("it has its own PID namespace (in Kubernetes, set hostPID)")
		}
		// Mounts come first: a process can enter a mounted namespace before it is unmounted.
		err := restoreNamespaceAfter(func() error { return errors.Join(s.scanMounts(), s.scanProcesses()) })
		if errors.Is(err, fs.ErrPermission) {
			s.restrict("it lacks CAP_SYS_ADMIN: " + err.Error())
			return nil
		}
		return err
	})
}

// ScanPeers reads only the caller's namespace, and those with a peer ID in it.
func ScanPeers() Scan {
	return runScan(func(s *scanner) error {
		s.restrict("it scans only peer namespaces")
		return nil
	})
}

// scanner is one running scan.
type scanner struct {
	Scan
	// own stays in the caller's namespace while the thread moves.
	own    routeSocket
	isRead map[uint64]bool
	// unreadPeerIDs holds the peer IDs whose namespace has not been found by a path.
	unreadPeerIDs map[int32]bool
}

func runScan(scanPaths func(*scanner) error) Scan {
	own, err := openRouteSocket(make([]byte, datagramBytes))
	if err != nil {
		return Scan{Err: fmt.Errorf("open a netlink socket: %w", err)}
	}
	defer own.closeSocket()
	s := &scanner{own: own, isRead: map[uint64]bool{}, unreadPeerIDs: map[int32]bool{}}
	// The first read also tells the kernel the buffer's size, which the next dump needs.
	s.Err = errors.Join(s.readOwnNamespace(), s.listPeerIDs(), scanPaths(s), s.scanPeers())
	return s.Scan
}

func (s *scanner) restrict(reason string) { s.Restriction = cmp.Or(s.Restriction, reason) }

// canListProcesses is false in a container that has a PID namespace of its own.
func canListProcesses() bool {
	var status unix.Stat_t
	hasInitialPIDs := unix.Stat("/proc/self/ns/pid", &status) == nil && status.Ino == initialPIDNamespace
	return hasInitialPIDs || os.Getpid() != 1 && unix.Access(initialNetworkPath, unix.F_OK) != nil
}

func (s *scanner) readOwnNamespace() error {
	reference, resolveErr := Resolve(currentThreadPath)
	reference.Path, reference.Cookie = "/proc/self/ns/net", s.own.getCookie()
	addresses, err := s.own.listAddresses(noPeerID)
	s.isRead[reference.Inode] = true
	s.Namespaces = append(s.Namespaces, Namespace{reference, addresses})
	return errors.Join(resolveErr, err)
}

// readNamespace moves the thread to the namespace at path, unless that has been read.
func (s *scanner) readNamespace(path string, expectedInode uint64) error {
	if s.isRead[expectedInode] {
		return nil
	}
	descriptor, inode, err := openNamespace(path)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if inode != expectedInode {
		return ErrNotVisible
	}
	socket, err := enterNamespace(descriptor, s.own.buffer)
	if err != nil {
		return fmt.Errorf("enter network namespace %q: %w", path, err)
	}
	defer socket.closeSocket()
	addresses, err := socket.listAddresses(noPeerID)
	if err != nil {
		return fmt.Errorf("list the addresses of network namespace %q: %w", path, err)
	}
	s.isRead[inode] = true
	s.Namespaces = append(s.Namespaces, Namespace{Reference{path, inode, socket.getCookie()}, addresses})
	if len(s.unreadPeerIDs) == 0 {
		return nil
	}
	return s.own.visitPeerIDs(0, appendAttribute(nil, unix.NETNSA_FD, int32(descriptor)), func(peerID int32) { delete(s.unreadPeerIDs, peerID) })
}

func (s *scanner) listPeerIDs() error {
	// Without strict checking, the kernel would ignore IFA_TARGET_NETNSID.
	if unix.SetsockoptInt(s.own.descriptor, unix.SOL_NETLINK, unix.NETLINK_GET_STRICT_CHK, 1) != nil {
		s.restrict("the kernel is older than Linux 4.20")
		return nil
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
	return s.own.visitPeerIDs(0, appendAttribute(nil, unix.NETNSA_FD, int32(descriptor)), func(peerID int32) { delete(s.unreadPeerIDs, peerID) })
}

// scanPeers reads the namespaces that only a descriptor, a socket or a hidden mount keeps alive.
func (s *scanner) scanPeers() error {
	for _, peerID := range slices.Sorted(maps.Keys(s.unreadPeerIDs)) {
		switch addresses, err := s.own.listAddresses(peerID); {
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
