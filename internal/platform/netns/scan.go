package netns

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A scan yields its processor once per yieldInterval, because the kernel often wakes a
	// request's thread there. After maxYieldingTime the host is busy, and the scan must end.
	yieldInterval   = 400 * time.Microsecond
	maxYieldingTime = 100 * time.Millisecond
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

// Scan is the result of Scanner.ReadNamespaces.
type Scan struct {
	// Namespaces starts with the caller's own.
	Namespaces []Namespace
	// Err is not nil if a namespace may be missing that another scan can find.
	Err error
	// Restriction, if not empty, says why the caller cannot inspect every namespace.
	Restriction string
}

// Scanner reads network namespaces. The zero value is ready, and is not safe for concurrent use.
type Scanner struct {
	// ReadsOnlyPeers limits a scan to the caller's namespace, and those with a peer ID in it.
	ReadsOnlyPeers bool
	peers          peerCache
	links          processLinks
	buffer         []byte
	mountTable     bytes.Buffer
}

// Close releases the descriptors that the scanner keeps between scans.
func (s *Scanner) Close() {
	s.peers.closeCache()
	s.links.retain(nil)
}

// runningScan is one call of ReadNamespaces.
type runningScan struct {
	*Scanner
	Scan
	family       uint8
	beganAt      time.Time
	yieldedAfter time.Duration
	// own stays in the caller's namespace while the thread moves.
	own    routeSocket
	isRead map[uint64]bool
	// unreadPeerIDs holds the peer IDs whose namespace has not been read.
	unreadPeerIDs map[int32]bool
}

// ReadNamespaces reads every network namespace that is mounted, has a process, or has a peer
// ID in the caller's. Unless Err or Restriction is set, it finds each such namespace that
// exists throughout the call.
func (s *Scanner) ReadNamespaces(includesIPv6 bool) Scan {
	if s.buffer == nil {
		s.buffer = make([]byte, datagramBytes)
	}
	own, err := openRouteSocket(s.buffer)
	if err != nil {
		return Scan{Err: fmt.Errorf("open a netlink socket: %w", err)}
	}
	defer own.closeSocket()
	running := &runningScan{Scanner: s, beganAt: time.Now(), family: unix.AF_INET, own: own, isRead: map[uint64]bool{}, unreadPeerIDs: map[int32]bool{}}
	if includesIPv6 {
		running.family = unix.AF_UNSPEC
	}
	// The first read also tells the kernel the buffer's size, which the next dump needs.
	err = errors.Join(running.readOwnNamespace(), running.listPeerIDs(), running.scanPaths())
	running.Err = errors.Join(err, running.readPeers(slices.Sorted(maps.Keys(running.unreadPeerIDs))))
	return running.Scan
}

func (s *runningScan) scanPaths() error {
	if s.ReadsOnlyPeers {
		s.restrict("it scans only peer namespaces")
		return nil
	}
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
}

func (s *runningScan) yieldProcessor() {
	if elapsed := time.Since(s.beganAt); elapsed-s.yieldedAfter >= yieldInterval && elapsed < maxYieldingTime {
		_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		s.yieldedAfter = time.Since(s.beganAt)
	}
}

func (s *runningScan) addNamespace(reference Reference, addresses []netip.Addr) {
	s.yieldProcessor()
	s.isRead[reference.Inode] = true
	s.Namespaces = append(s.Namespaces, Namespace{reference, addresses})
}

func (s *runningScan) restrict(reason string) { s.Restriction = cmp.Or(s.Restriction, reason) }

// canListProcesses is false in a container that has a PID namespace of its own.
func canListProcesses() bool {
	var status unix.Stat_t
	hasInitialPIDs := unix.Stat("/proc/self/ns/pid", &status) == nil && status.Ino == initialPIDNamespace
	return hasInitialPIDs || os.Getpid() != 1 && unix.Access(initialNetworkPath, unix.F_OK) != nil
}

func (s *runningScan) readOwnNamespace() error {
	reference, resolveErr := Resolve(currentThreadPath)
	reference.Path, reference.Cookie = "/proc/self/ns/net", s.own.getCookie()
	addresses, err := s.own.listAddresses(s.family, noPeerID)
	s.addNamespace(reference, addresses)
	return errors.Join(resolveErr, err)
}

// readNamespace moves the thread to the namespace at path, unless that has been read.
func (s *runningScan) readNamespace(path string, expectedInode uint64) error {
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
	addresses, err := socket.listAddresses(s.family, noPeerID)
	if err != nil {
		return fmt.Errorf("list the addresses of network namespace %q: %w", path, err)
	}
	reference := Reference{path, inode, socket.getCookie()}
	s.addNamespace(reference, addresses)
	return s.recordPeerID(descriptor, reference)
}
