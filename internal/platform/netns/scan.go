package netns

import (
	"cmp"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// socketLingerTime bounds the wait for a closed netlink socket to release its namespace,
// which takes the kernel one RCU grace period.
const socketLingerTime = 300 * time.Millisecond

// Namespace is a network namespace with its addresses. One that is known only by
// its peer ID has no Inode, and a description as its Path.
type Namespace struct {
	Reference
	// Addresses holds the global addresses that reach the host's network, or were allocated for this namespace.
	// Unless the scan is thorough, it may have others that are outside the blocks, or allocated and in no other namespace.
	Addresses []netip.Addr
	// PrivateAddresses holds the other global addresses, unless an unprivileged process may have created the namespace.
	PrivateAddresses []netip.Addr
	// Broadcasts holds the broadcast addresses of the prefixes of Addresses, if they are in a block.
	Broadcasts []netip.Addr
	// IsSandbox means that a connected interface shows no address, as under gVisor, or leads to
	// a virtual machine. Their own network stacks have the address. Only a thorough scan sets it.
	IsSandbox bool
}

// Release is an address that was allocated for a known namespace, and has been released.
type Release struct {
	Namespace Reference
	Address   netip.Addr
}

// Request selects the work of one scan.
type Request struct {
	IncludesIPv6 bool
	// IsThorough reads every namespace again, and not only those that have announced a change.
	// Otherwise the result may include a namespace that has just ended.
	IsThorough bool
	// SearchHolders, unless nil, runs between the search and the read. It may call TrackHeldNamespaces.
	SearchHolders func() error
	Releases      []Release
	// IsInBlock, unless nil, selects the addresses that the caller allocates.
	IsInBlock func(netip.Addr) bool
	// GetNamespace, unless nil, returns the namespace for which an address was allocated, or the zero value.
	GetNamespace func(netip.Addr) Reference
	// IsAssigned, unless nil, reports whether this host has given an address to a container.
	IsAssigned func(netip.Addr) bool
	// IsGated, unless nil, selects the addresses whose holders are read as in a thorough scan.
	IsGated func(netip.Addr) bool
}

// isAllocated reports whether a container holds address, and has not released it.
func (r Request) isAllocated(address netip.Addr) bool {
	return r.IsAssigned != nil && r.IsGated != nil && r.IsAssigned(address) && !r.IsGated(address)
}

func (r Request) isInBlock(address netip.Addr) bool {
	return r.IsInBlock == nil || r.IsInBlock(address)
}

// isRecorded reports whether address was allocated for namespace.
func (r Request) isRecorded(address netip.Addr, namespace Reference) bool {
	return r.GetNamespace != nil && namespace.Inode != 0 && namespace.mayEqual(r.GetNamespace(address))
}

// Scan is the result of Scanner.ReadNamespaces.
type Scan struct {
	// Namespaces starts with the caller's own.
	Namespaces []Namespace
	// Attached holds the address of each of Request.Releases whose namespace has it, or an interface that may hide it.
	Attached []netip.Addr
	// Err is not nil if a namespace may be missing that another scan can find.
	Err error
	// Restriction, if not empty, says why the caller cannot inspect every namespace.
	Restriction string
}

// Scanner reads network namespaces. The zero value is ready. Scans must not
// overlap, but TrackNamespace may run during one.
type Scanner struct {
	// ReadsOnlyPeers limits a scan to the caller's namespace, and those with a peer ID in it.
	ReadsOnlyPeers bool
	search         searchState

	mutex sync.Mutex
	index index
}

// Close releases the descriptors that the scanner keeps between scans. No other call may be running.
func (s *Scanner) Close() {
	s.index.closeIndex()
	closeMountTables(s.search.tables)
	closeLinks(s.search.processes.links)
	s.search = searchState{}
}

// TrackNamespace lets later scans locate the namespace without a search, even after its
// path is gone. It does nothing if the path does not lead to that namespace.
func (s *Scanner) TrackNamespace(reference Reference) {
	if s.isIndexed(reference) {
		return
	}
	if handle, err := reference.openHandle(nil); err == nil {
		_ = s.addToIndex(handle) // A search reports the same error.
		handle.Close()
	}
}

func (s *Scanner) isIndexed(reference Reference) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.index.findEntry(reference) != nil
}

func (s *Scanner) addToIndex(handle *Handle) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.index.addNamespace(handle)
}

// ReadNamespaces reads every network namespace that is mounted, has a process, or has a peer
// ID in the caller's. Unless Err or Restriction is set, it finds each such namespace that
// exists throughout the call. Later scans find it for as long as it exists.
func (s *Scanner) ReadNamespaces(request Request) Scan {
	family := uint8(unix.AF_INET)
	if request.IncludesIPv6 {
		family = unix.AF_UNSPEC
	}
	for _, release := range request.Releases {
		s.TrackNamespace(release.Namespace)
	}
	if request.IsThorough {
		s.awaitClosedSockets()
	}
	search := s.searchNamespaces(family)
	if request.SearchHolders != nil {
		search.err = errors.Join(search.err, request.SearchHolders())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var scan Scan
	if scan.Err = s.index.applyEvents(); scan.Err != nil {
		return scan
	}
	s.index.markChanged(family, request.IsThorough)
	entries, err := s.readChanged(request, &search)
	links := newTopology(&s.index)
	for _, release := range request.Releases {
		if err == nil && links.isAttached(request, release, search.unindexed[release.Namespace.Inode]) {
			scan.Attached = append(scan.Attached, release.Address)
		}
	}
	scan.Namespaces = links.describeNamespaces(entries, request)
	scan.Err, scan.Restriction = errors.Join(err, search.err, links.err), search.restriction
	return scan
}

// awaitClosedSockets gives a namespace that was deleted with its addresses time to end.
// Otherwise a socket that was closed just before, even the scanner's own, would make it look alive.
func (s *Scanner) awaitClosedSockets() {
	s.mutex.Lock()
	entries := slices.DeleteFunc(slices.Collect(maps.Values(s.index.byInode)), func(entry *indexEntry) bool { return entry.hasLostPath || entry.hasEnded })
	s.mutex.Unlock()
	entries = slices.DeleteFunc(entries, func(entry *indexEntry) bool {
		var status unix.Stat_t
		return entry.id == noPeerID || (unix.Stat(entry.Path, &status) == nil && status.Ino == entry.Inode)
	})
	for deadline := time.Now().Add(socketLingerTime); ; time.Sleep(time.Millisecond) {
		s.mutex.Lock()
		_ = s.index.applyEvents() // An error empties the index.
		entries = slices.DeleteFunc(entries, func(entry *indexEntry) bool {
			entry.hasLostPath = true
			return s.index.byID[entry.id] != entry || s.index.readEntry(entry) != nil || entry.hasEnded || !slices.ContainsFunc(entry.addresses, isGlobal)
		})
		s.mutex.Unlock()
		if len(entries) == 0 || time.Now().After(deadline) {
			return
		}
	}
}

// readChanged returns the entry of every namespace that exists, starting with the caller's.
func (s *Scanner) readChanged(request Request, search *searchResult) (entries []*indexEntry, firstErr error) {
	// The kernel announces the end of a namespace late, so those that hold up a release are always read.
	for _, release := range request.Releases {
		if entry := s.index.findEntry(release.Namespace); entry != nil {
			entry.isCurrent = false
		}
	}
	isGated := func(address interfaceAddress) bool { return request.IsGated != nil && request.IsGated(address.Addr) }
	entries = make([]*indexEntry, 0, len(s.index.byID))
	for _, entry := range s.index.byID {
		if !entry.hasEnded && (!entry.isCurrent || slices.ContainsFunc(entry.addresses, isGated)) {
			if err := s.index.readEntry(entry); !search.absorbPermissionError(err) {
				firstErr = cmp.Or(firstErr, err)
			}
		}
		if entry.id == noPeerID || (entry.hasExisted && !entry.hasEnded) {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(left, right *indexEntry) int { return cmp.Compare(left.id, right.id) })
	return slices.AppendSeq(entries, maps.Values(search.unindexed)), firstErr
}

// isAttached takes the entry, if any, that the search has read outside the index.
func (t *topology) isAttached(request Request, release Release, entry *indexEntry) bool {
	if entry == nil || !entry.mayEqual(release.Namespace) {
		entry = t.findEntry(release.Namespace)
	}
	switch {
	case entry == nil || entry.hasEnded || entry.Inode == t.own.Inode:
		return false
	case slices.ContainsFunc(entry.addresses, func(address interfaceAddress) bool { return address.Addr == release.Address }):
		return true
	}
	return t.getLinks(entry).hasLink(func(candidate link) bool { return entry.mayHideAddress(candidate, request) })
}
