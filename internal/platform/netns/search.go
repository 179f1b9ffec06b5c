package netns

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

const (
	// initialPIDNamespace is the kernel's PROC_PID_INIT_INO.
	initialPIDNamespace = 0xeffffffc
	// initialNetworkPath exists only in the initial network namespace.
	initialNetworkPath = "/proc/sys/net/core/netdev_max_backlog"
)

// searchState is what one search leaves to the next. A search looks among the mounts and
// processes for namespaces that the index lacks, since the kernel announces no new namespace.
type searchState struct {
	tables    []*mountTable
	processes processTable
	// lossCount is that of the index at the previous search.
	lossCount int
}

// searchResult is the outcome of one search, apart from its additions to the index.
type searchResult struct {
	// unindexed holds, by inode, the namespaces that could be entered but not be given a peer ID.
	unindexed   map[uint64]*indexEntry
	restriction string
	err         error
}

// searchNamespaces holds the mutex of the index only briefly, because a mount table can block for seconds.
func (s *Scanner) searchNamespaces(family uint8) (result searchResult) {
	if s.ReadsOnlyPeers {
		return searchResult{restriction: "it scans only peer namespaces"}
	}
	if err := restoreNamespaceAfter(func() error { return nil }); errors.Is(err, fs.ErrPermission) {
		return searchResult{restriction: "it lacks CAP_SYS_ADMIN: " + err.Error()}
	}
	if !canListProcesses() {
		result.restriction = "it has its own PID namespace (in Kubernetes, set hostPID)"
	}
	result.unindexed = map[uint64]*indexEntry{}
	visit := func(path string, inode uint64) error {
		return s.visitPath(Reference{Path: path, Inode: inode}, family, &result)
	}
	// Mounts come first: a process can enter a mounted namespace before it is unmounted.
	if result.err = s.visitMountTables(visit); len(result.unindexed) > 0 {
		// The next search must read the mount tables again.
		s.search.lossCount = -1
	}
	result.err = errors.Join(result.err, s.search.processes.visitNamespaces(visit))
	result.absorbPermissionError(s.search.processes.permissionErr)
	return result
}

func (s *Scanner) visitMountTables(visit visitFunc) error {
	err := s.prepareSearch()
	if err != nil {
		return err
	}
	for _, table := range s.search.tables {
		err = errors.Join(err, table.visitNamespaces(visit))
	}
	return err
}

func (s *Scanner) prepareSearch() (err error) {
	if s.search.tables == nil {
		if s.search.tables, err = openMountTables(); err != nil {
			return err
		}
	}
	// A namespace that is mounted before the poll cannot have an inode that the index still has afterwards.
	for _, table := range s.search.tables {
		table.pollChange()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err = s.index.applyEvents()
	for _, table := range s.search.tables {
		if s.search.lossCount != s.index.lossCount {
			table.isVisited, table.visitedIDs = false, nil
		}
	}
	s.search.lossCount = s.index.lossCount
	return err
}

// visitPath adds the namespace of reference to the index, or else to result.
func (s *Scanner) visitPath(reference Reference, family uint8, result *searchResult) error {
	if result.unindexed[reference.Inode] != nil || s.updatePath(reference) {
		return nil
	}
	handle, err := reference.openHandle(nil)
	if result.absorbPermissionError(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer handle.Close()
	if err := s.addToIndex(handle); !result.absorbPermissionError(err) {
		return err
	}
	entry, buffer := &indexEntry{Reference: handle.Reference, id: noPeerID}, make([]byte, rtnetlink.DatagramBytes)
	entry.isHostOwned, _ = handle.isHostOwned() // Linux names the owner from version 4.9.
	err = handle.useSocket(buffer, func(socket routeSocket) (err error) {
		entry.addresses, err = socket.listAddresses(family, noPeerID)
		return err
	})
	if errors.Is(err, rtnetlink.ErrInterrupted) {
		entry.completeAddresses(family, buffer)
	} else if err != nil {
		return fmt.Errorf("list the addresses of the network namespace %q: %w", handle.Path, err)
	}
	result.unindexed[handle.Inode] = entry
	return nil
}

// updatePath reports whether the index has the namespace. A mount replaces the path of a process, which ends sooner.
func (s *Scanner) updatePath(reference Reference) (isIndexed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.index.findEntry(reference)
	if entry == nil || entry.id == noPeerID {
		return entry != nil
	}
	if isFirstMount := strings.HasSuffix(entry.Path, "/ns/net") && !strings.HasSuffix(reference.Path, "/ns/net"); isFirstMount || entry.hasLostPath {
		entry.Path, entry.hasLostPath = reference.Path, entry.hasLostPath && !strings.HasPrefix(entry.Path, heldPathPrefix)
	}
	return true
}

// absorbPermissionError makes err the restriction, if it denies a permission.
func (r *searchResult) absorbPermissionError(err error) (isAbsorbed bool) {
	if isAbsorbed = errors.Is(err, fs.ErrPermission); isAbsorbed {
		r.restriction = cmp.Or(r.restriction, err.Error())
	}
	return isAbsorbed
}

// canListProcesses is false in a container that has a PID namespace of its own.
func canListProcesses() bool {
	var status unix.Stat_t
	hasInitialPIDs := unix.Stat("/proc/self/ns/pid", &status) == nil && status.Ino == initialPIDNamespace
	return hasInitialPIDs || (os.Getpid() != 1 && unix.Access(initialNetworkPath, unix.F_OK) != nil)
}
