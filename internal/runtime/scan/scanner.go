// Package scan runs the gate's scans on a real kernel. It decides which namespaces to read, when to search
// all processes for hidden ones, and which addresses the virtual machines on tap interfaces may have.
package scan

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/container"
	"ringlet/internal/core/env"
	"ringlet/internal/core/quarantine"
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

// Mode selects the namespaces that a scan reads.
type Mode uint8

// The modes.
const (
	// Off reads none.
	Off Mode = iota
	// Peers reads those that have a peer ID in the daemon's own.
	Peers
	// All also searches for the others.
	All
)

// ParseMode parses the value of --scan. Empty means Off, for tests.
func ParseMode(text string) (Mode, error) {
	mode, isKnown := map[string]Mode{"": Off, "off": Off, "peers": Peers, "all": All}[strings.ToLower(text)]
	if !isKnown {
		return Off, fmt.Errorf("--scan is %q, expected all, peers or off", text)
	}
	return mode, nil
}

// Cleanup removes what would lead to the next holder of each address that a scan is about to pass.
type Cleanup interface {
	// BeginScan runs on the event loop, whose time is now. It reports whether RunScan may have work for ticket.
	BeginScan(ticket quarantine.Ticket, now time.Duration) bool
	// RunScan runs off the event loop, and returns the result of readNamespaces.
	RunScan(ticket quarantine.Ticket, readNamespaces func() gate.Scan) gate.Scan
}

// Config holds the settings of a Scanner and the components that it uses.
type Config struct {
	Mode      Mode
	Loop      env.Loop
	Logger    *slog.Logger
	Allocator *allocator.Allocator
	Cleanup   Cleanup
	// RecentReleases, if not nil, receives the released addresses of each scan that reads namespaces.
	RecentReleases *RecentReleases
}

// Scanner runs a netns.Scanner off the event loop.
type Scanner struct {
	config     Config
	namespaces netns.Scanner
	holders    holderSearcher
	guests     guestProber
	// The gate runs one scan at a time, so a send never blocks.
	scans      chan func()
	untracked  chan netns.Reference
	hasStarted bool
}

// Start returns a scanner that works until ctx is done. Nothing waits for its goroutines, which the kernel can block.
func Start(ctx context.Context, config Config) *Scanner {
	s := &Scanner{config: config, scans: make(chan func(), 1), untracked: make(chan netns.Reference, maxUntrackedCount)}
	s.namespaces.ReadsOnlyPeers = config.Mode == Peers
	s.guests.findAddresses = s.namespaces.FindGuestAddresses
	s.holders = holderSearcher{
		searchHolders: s.namespaces.TrackHeldNamespaces, beginSearch: config.Allocator.Quarantine.BeginSearch,
		hasHiddenMacvlan: s.namespaces.HasHiddenMacvlan, requests: make(chan chan error, 1), backgroundRequests: make(chan struct{}, 1),
	}
	go s.runWorkers(ctx.Done())
	return s
}

func (s *Scanner) runWorkers(stopped <-chan struct{}) {
	var workers sync.WaitGroup
	workers.Go(func() { consumeQueue(stopped, s.scans, func(runScan func()) { runScan() }) })
	workers.Go(func() { s.holders.runSearches(stopped) })
	consumeQueue(stopped, s.untracked, s.namespaces.TrackNamespace)
	workers.Wait()
	s.namespaces.Close()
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

// IdentifyHostNamespace returns the daemon's own namespace. It is unknown if /proc is absent, where every scan fails.
func IdentifyHostNamespace() container.Namespace {
	reference, _ := netns.Resolve("/proc/thread-self/ns/net")
	return container.Namespace(reference)
}

// TrackNamespace lets later scans read a new allocation's namespace even after its path is gone. It never blocks.
func (s *Scanner) TrackNamespace(namespace container.Namespace) {
	if namespace.IsKnown() && s.config.Mode != Off {
		select {
		case s.untracked <- netns.Reference(namespace):
		default:
		}
	}
}

// StartScan implements gate.Scanner. It normally ends the first scan before it returns,
// so that the first requests need not wait.
func (s *Scanner) StartScan(ticket quarantine.Ticket, done func(gate.Scan)) {
	isFirst := !s.hasStarted
	s.hasStarted = true
	hasCleanup := s.config.Cleanup.BeginScan(ticket, s.config.Loop.Now())
	if s.config.Mode == Off && !hasCleanup {
		done(s.readNamespaces(ticket))
		return
	}
	result := make(chan gate.Scan, 1)
	s.scans <- func() {
		result <- s.config.Cleanup.RunScan(ticket, func() gate.Scan { return s.readNamespaces(ticket) })
		s.config.Loop.Post(func() {
			if len(result) > 0 {
				done(<-result)
			}
		})
	}
	if isFirst {
		select {
		case scan := <-result:
			done(scan)
		case <-time.After(firstScanTimeout):
			s.config.Logger.Warn("the first namespace scan is slow; new allocations wait for it")
		}
	}
}
