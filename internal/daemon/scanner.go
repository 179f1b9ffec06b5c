package daemon

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/platform/netns"
	"ringlet/internal/protocol/gate"
)

const (
	// firstScanTimeout is how long the first scan may delay the socket. Until that scan has
	// ended, the allocator assigns no address.
	firstScanTimeout = time.Second
	// maxUntrackedCount limits the namespaces that wait to be tracked. A search finds any others.
	maxUntrackedCount = 1024
)

// namespaceScanner runs a netns.Scanner off the event loop.
type namespaceScanner struct {
	netns.Scanner
	instance *instance
	holders  holderSearcher
	guests   guestProber
	// The gate runs one scan at a time, so a send never blocks.
	scans      chan func()
	untracked  chan netns.Reference
	hasStarted bool
}

func (i *instance) newScanner() (gate.Scanner, error) {
	mode := strings.ToLower(i.config.Runtimes.Scan)
	if i.config.Runtimes.isScanOff() {
		return i.startEmptyScan, nil
	} else if mode != "all" && mode != "peers" {
		return nil, fmt.Errorf("--scan is %q, expected all, peers or off", i.config.Runtimes.Scan)
	}
	s := &namespaceScanner{instance: i, scans: make(chan func(), 1), untracked: make(chan netns.Reference, maxUntrackedCount)}
	s.ReadsOnlyPeers, i.runtimes.untracked = mode == "peers", s.untracked
	s.guests.findAddresses = s.FindGuestAddresses
	s.holders = holderSearcher{
		searchHolders: s.TrackHeldNamespaces, requests: make(chan chan error, 1), backgroundRequests: make(chan struct{}, 1),
		beginSearch: func() func(bool) { return i.node.Allocator.BeginSearch() },
	}
	// The instance does not wait for these goroutines, which the kernel can block.
	go s.runWorkers()
	return s.startScan, nil
}

// identifyHostNamespace returns an unknown namespace if /proc is absent, where every scan fails.
func identifyHostNamespace() allocator.Namespace {
	reference, _ := netns.Resolve("/proc/thread-self/ns/net")
	return allocator.Namespace(reference)
}

// trackNamespace lets the gate read a new allocation's namespace even after its path is gone.
func (i *instance) trackNamespace(namespace allocator.Namespace) {
	if namespace.IsKnown() {
		select {
		case i.runtimes.untracked <- netns.Reference(namespace):
		default:
		}
	}
}

func (s *namespaceScanner) runWorkers() {
	stopped, runJob := s.instance.lifetime.Done(), func(job func()) { job() }
	var workers sync.WaitGroup
	workers.Go(func() { consumeQueue(stopped, s.scans, runJob) })
	workers.Go(func() { s.holders.runSearches(stopped) })
	consumeQueue(stopped, s.untracked, s.TrackNamespace)
	workers.Wait()
	s.Close()
}

func consumeQueue[Item any](stopped <-chan struct{}, queue <-chan Item, handle func(Item)) {
	for {
		select {
		case <-stopped:
			return
		case item := <-queue:
			handle(item)
		}
	}
}

// startScan implements gate.Scanner. It normally ends the first scan before it returns,
// so that the first requests need not wait.
func (s *namespaceScanner) startScan(ticket allocator.ScanTicket, done func(gate.Scan)) {
	queue := s.instance.runtimes.cleanup
	queue.BeginScan(ticket, s.instance.loop.Now())
	result := make(chan gate.Scan, 1)
	s.scans <- func() {
		scan := queue.RunScan(ticket, func() gate.Scan { return s.readNamespaces(ticket) })
		result <- scan
		s.instance.loop.Post(func() {
			if len(result) > 0 {
				done(<-result)
			}
		})
	}
	if !s.hasStarted {
		s.hasStarted = true
		select {
		case scan := <-result:
			done(scan)
		case <-time.After(firstScanTimeout):
			s.instance.logger.Warn("the first namespace scan is slow; new allocations wait for it")
		}
	}
}

func (s *namespaceScanner) readNamespaces(ticket allocator.ScanTicket) gate.Scan {
	plan := s.instance.node.Allocator.Plan()
	if s.instance.config.InstallRoutes.IsEnabled() {
		s.instance.routeWatch.released.recordScan(ticket, plan)
	}
	newPredicate := func(offsets *block.Set) func(netip.Addr) bool {
		return func(address netip.Addr) bool {
			offset, isInside := plan.ToOffset(address)
			return isInside && offsets.Contains(offset)
		}
	}
	converted := netns.Request{
		// The guard of `block enable-ipv6` needs the IPv6 addresses before the plan has a prefix.
		IncludesIPv6: plan.IPv6Prefix.IsValid() || len(ticket.Commands) > 0, IsThorough: ticket.IsAwaited,
		IsInBlock: func(address netip.Addr) bool {
			// No container gets a block's own broadcast address.
			offset, isInside := plan.ToOffset(address)
			return isInside && offset+1 < plan.FindEntry(offset).Span().End
		},
		GetNamespace: func(address netip.Addr) (recorded netns.Reference) {
			if offset, isInside := plan.ToOffset(address); isInside && ticket.Assigned.Contains(offset) {
				recorded = netns.Reference(s.instance.node.Allocator.LookupNamespace(offset))
			}
			return recorded
		},
		IsAssigned: newPredicate(ticket.Assigned), IsGated: newPredicate(ticket.Gated),
	}
	for _, entry := range ticket.Attachable {
		converted.Releases = append(converted.Releases, netns.Release{Namespace: netns.Reference(entry.Namespace), Address: plan.ToAddress(entry.Offset)})
	}
	isSearchPending := ticket.IsExhaustive && !ticket.IsSearchAwaited
	if isSearchPending {
		s.holders.requestSearch()
	} else if ticket.IsExhaustive {
		converted.SearchHolders = func() (err error) {
			isSearchPending, err = s.holders.awaitSearch()
			return err
		}
	}
	scan := convertScan(s.ReadNamespaces(converted), plan)
	scan.IsSearchPending = isSearchPending
	s.guests.addGuestAddresses(&scan, ticket, plan)
	return scan
}

func convertScan(scan netns.Scan, plan *block.Plan) gate.Scan {
	converted := gate.Scan{
		Configured: make(map[block.Offset][]allocator.Namespace, len(scan.Namespaces)), Private: map[block.Offset][]allocator.Namespace{},
		Namespaces: make([]allocator.Namespace, len(scan.Namespaces)), Addresses: make([]netip.Addr, 0, 2*len(scan.Namespaces)),
		Err: scan.Err, Restriction: scan.Restriction,
	}
	for index, namespace := range scan.Namespaces {
		reference := allocator.Namespace(namespace.Reference)
		if index == 0 {
			converted.Host = reference
		}
		if namespace.IsSandbox {
			converted.Sandboxes = append(converted.Sandboxes, reference)
		}
		converted.Namespaces[index] = reference
		converted.Addresses = append(converted.Addresses, namespace.Addresses...)
		addHolder(converted.Configured, reference, namespace.Addresses, plan)
		addHolder(converted.Private, reference, namespace.PrivateAddresses, plan)
		for _, address := range namespace.Broadcasts {
			if offset, isUsable := plan.ToUsableOffset(address); isUsable && index > 0 {
				converted.Broadcasts = append(converted.Broadcasts, offset)
			}
		}
	}
	for _, address := range scan.Attached {
		if offset, isInside := plan.ToOffset(address); isInside {
			converted.Attached = append(converted.Attached, offset)
		}
	}
	return converted
}

func addHolder(holders map[block.Offset][]allocator.Namespace, holder allocator.Namespace, addresses []netip.Addr, plan *block.Plan) {
	for _, address := range addresses {
		if offset, isInside := plan.ToOffset(address); isInside && !slices.Contains(holders[offset], holder) {
			holders[offset] = append(holders[offset], holder)
		}
	}
}
