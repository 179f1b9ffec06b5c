// Package gate schedules the scans that pass the allocator's gated addresses, and compares
// their results with the host's allocations.
//
// A released address becomes allocatable, grantable or claimable only after a complete
// scan of the host's network namespaces, begun after the release, has not found it.
package gate

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/quarantine"
)

const (
	// batchDelay is the time from a release to its scan, while other addresses are free.
	batchDelay = time.Second
	// idleInterval is the longest time between two scans. It exceeds the default interval
	// of garbage collection, whose scans then suffice.
	idleInterval = 75 * time.Second
	// slowScanTime is the duration from which a scan can cause a refusal: a request may have to
	// wait for two scans and the pause between them, which is at most this long.
	slowScanTime = 250 * time.Millisecond
	// teardownPollInterval separates the scans of AwaitTeardown.
	teardownPollInterval = 10 * time.Millisecond
	// maxPendingClaimCount limits the claims of configured addresses that run at once.
	maxPendingClaimCount = 1024
)

// Scan is the state of the host's network namespaces.
type Scan struct {
	// Configured holds the namespaces that have each address of the block.
	Configured map[block.Offset][]allocator.Namespace
	// Private is Configured for the addresses that do not reach the host's network, except in namespaces that any process can create.
	Private map[block.Offset][]allocator.Namespace
	// Broadcasts holds the addresses that a container takes for broadcasts, as an imported one does with the last of its old subnet.
	Broadcasts []block.Offset
	// Addresses holds every address that was found, also outside the blocks, except the private ones.
	Addresses []netip.Addr
	// Namespaces holds every namespace that was found, and Host is the daemon's own.
	Namespaces []allocator.Namespace
	Host       allocator.Namespace
	// Sandboxes holds the namespaces that may hide an address, and a description of each guest of the host, if the scan was awaited.
	Sandboxes []allocator.Namespace
	// Attached holds the offsets of the ticket's Located whose namespace has the address or may hide it.
	Attached []block.Offset
	// IsSearchPending means that the search of an exhaustive scan continues in the background.
	IsSearchPending bool
	// Err is not nil if the scan may have missed a namespace that the next one can find.
	Err error
	// Restriction, if not empty, says why this daemon cannot inspect every namespace.
	// Such a scan passes addresses, but does not show that a container is gone.
	Restriction string
}

// These are the Restriction of a scan that its setting limits to no namespace, and to those with a peer ID.
const (
	DisabledRestriction = "--scan is off"
	PeersRestriction    = "it scans only peer namespaces"
)

// Scanner starts a scan, and calls done on the event loop.
type Scanner func(ticket quarantine.Ticket, done func(Scan))

// Host is the rest of the node.
type Host struct {
	// Claim asks the owner of offset for it, and calls done with the result of allocator.Claim.
	Claim func(offset block.Offset, done func(error))
	// IsImporting reports whether the cluster accepts only claims.
	IsImporting func() bool
}

// Gate runs one scan at a time. It may be used only on the event loop.
type Gate struct {
	environment *env.Environment
	local       *allocator.Allocator
	scanner     Scanner
	host        Host
	task        *env.Task

	// isScanning is also true before Start. Requests meanwhile lower nextDelay.
	isScanning bool
	nextDelay  time.Duration
	// restUntil delays urgent scans, which thus take at most half of one processor unless they are slow.
	restUntil time.Duration
	latest    Scan
	// scannedSize is the plan's size when latest began, or 0 before the first scan.
	scannedSize uint32
	// beganAt is the start of the newest scan, and scannedAt that of latest, which took latestDuration.
	beganAt, scannedAt time.Duration
	latestDuration     time.Duration
	gated              []quarantine.Entry
	// claimErrors holds the latest failure to claim each configured address of another host.
	claimErrors  map[block.Offset]error
	isClaiming   map[block.Offset]bool
	claimWaiters []func()
	// nextSharedClaimAt is the earliest time of the next claims of the addresses that hosts share.
	nextSharedClaimAt time.Duration
	// nextClaimRetryAt is the same for the claims that have failed. A claim makes the owner
	// scan, so two hosts that have each other's addresses would otherwise never rest.
	nextClaimRetryAt time.Duration
	subscribers      []func()
}

// New makes local gate its released addresses. A nil scanner finds no namespace.
func New(environment *env.Environment, local *allocator.Allocator, scanner Scanner, host Host) *Gate {
	if scanner == nil {
		scanner = func(_ quarantine.Ticket, done func(Scan)) { done(Scan{Restriction: DisabledRestriction}) }
	}
	g := &Gate{
		environment: environment, local: local, scanner: scanner, host: host, isScanning: true,
		claimErrors: map[block.Offset]error{}, isClaiming: map[block.Offset]bool{},
	}
	g.task = env.NewTask(environment, g.beginScan)
	local.Quarantine.EnableGate(g.requestScan)
	return g
}

// Start begins the first scan, which covers the releases in the restored log.
func (g *Gate) Start() { g.beginScan() }

// SubscribeToScans calls subscriber after each scan.
func (g *Gate) SubscribeToScans(subscriber func()) { g.subscribers = append(g.subscribers, subscriber) }

// LatestScan returns the result of the last scan that has ended. No part of it changes later.
func (g *Gate) LatestScan() Scan { return g.latest }

// MayHaveUnprotectedAddress is false if the latest scan is complete, covers every block, and found no gated address that the host neither holds nor owns.
// The host must also own the address of each of its allocations.
func (g *Gate) MayHaveUnprotectedAddress() bool {
	for offset := range g.latest.Configured {
		_, isGated := g.local.Quarantine.LookupGated(offset)
		if _, isHeld := g.local.LookupHolder(offset); isGated && !isHeld && !g.isOwned(offset) && !g.isShared(offset) {
			return true
		}
	}
	return g.scannedSize < g.local.Plan().Size() || g.latest.Err != nil || len(g.local.ListUnowned()) > 0
}

// GetScanError returns an error if the running scan is overdue, or else that of the latest scan.
func (g *Gate) GetScanError() error { return cmp.Or(g.checkRunningTime(batchDelay), g.latest.Err) }

// ExplainDelay returns an error if a slow or failed scan may have kept a request from a gated address.
func (g *Gate) ExplainDelay() error {
	err := cmp.Or(g.checkRunningTime(slowScanTime), g.latest.Err)
	if err == nil && g.latestDuration >= slowScanTime && g.local.Quarantine.CountUnconfigured() > 0 {
		return fmt.Errorf("the previous one took %s", g.latestDuration.Round(time.Millisecond))
	}
	return err
}

func (g *Gate) checkRunningTime(limit time.Duration) error {
	if elapsed := g.environment.Now() - g.beganAt; g.isScanning && elapsed >= limit {
		return fmt.Errorf("it has waited for the kernel for %s", elapsed.Round(time.Second/10))
	}
	return nil
}

// AwaitTeardown is Quarantine.AwaitGate for one address. If an ID has released it, the scan is
// repeated until isUsable, for a short time: the kernel ends a namespace some time after its deletion.
func (g *Gate) AwaitTeardown(offset block.Offset, isUsable func() bool, done func()) {
	deadline := g.environment.Now() + teardownTime/4
	var awaitGate func()
	awaitGate = func() {
		g.local.Quarantine.AwaitGate(block.NewSet(block.NewSpan(offset, offset+1)), func() {
			if entry, _ := g.local.Quarantine.LookupGated(offset); entry.ReleasedID == "" || isUsable() || g.environment.Now() >= deadline {
				done()
			} else {
				g.environment.AfterFunc(teardownPollInterval, awaitGate)
			}
		})
	}
	awaitGate()
}

// AwaitClaims calls done once the claims that follow from the latest scan have ended.
func (g *Gate) AwaitClaims(done func()) {
	g.claimWaiters = append(g.claimWaiters, done)
	g.notifyClaimWaiters()
}

func (g *Gate) requestScan(isUrgent bool) {
	delay := batchDelay
	if isUrgent {
		delay = 0
	}
	if g.isScanning {
		g.nextDelay = min(g.nextDelay, delay)
	} else {
		g.task.ScheduleWithin(max(delay, g.restUntil-g.environment.Now()))
	}
}

func (g *Gate) beginScan() {
	g.isScanning, g.nextDelay = true, idleInterval
	ticket, beganAt, planSize := g.local.Quarantine.BeginScan(), g.environment.Now(), g.local.Plan().Size()
	g.beganAt = beganAt
	g.scanner(ticket, func(scan Scan) {
		g.recordScan(scan)
		g.scannedAt, g.scannedSize = beganAt, planSize
		ticket.IsSearchPending, ticket.Attached = scan.IsSearchPending, scan.Attached
		g.gated = g.local.Quarantine.FinishScan(ticket, g.selectConfigured(scan), scan.Err == nil)
		now := g.environment.Now()
		g.isScanning, g.latestDuration = false, now-beganAt
		g.restUntil = now + min(g.latestDuration, slowScanTime)
		g.task.Reschedule(max(min(g.nextDelay, g.computeRetryDelay()), g.restUntil-now))
		if len(ticket.Commands) > 0 {
			g.nextClaimRetryAt = 0
		}
		g.claimConfigured()
		for _, callback := range ticket.Commands {
			g.environment.Post(callback)
		}
		for _, subscriber := range g.subscribers {
			subscriber()
		}
	})
}

func (g *Gate) recordScan(scan Scan) {
	g.environment.Counters.Increment("gate.scans")
	if scan.Err != nil {
		g.environment.Counters.Increment("gate.incomplete_scans")
		if g.latest.Err == nil {
			g.environment.Logger.Warn("the namespace scan is incomplete, so released addresses stay gated", "error", scan.Err)
		}
	}
	g.latest = scan
}

// computeRetryDelay backs off while an address stays on its interface.
func (g *Gate) computeRetryDelay() time.Duration {
	now, delay := g.environment.Now(), idleInterval
	if g.latest.Err != nil {
		return batchDelay
	}
	for _, entry := range g.gated {
		delay = min(delay, max(batchDelay, (now-entry.Since)/2))
	}
	return delay
}

// claimConfigured asks for the configured addresses that other hosts own. The claim
// moves the ownership and allocates nothing, because the address is gated.
func (g *Gate) claimConfigured() {
	if g.local.Mode() == allocator.Closed {
		return
	}
	maps.DeleteFunc(g.claimErrors, func(offset block.Offset, _ error) bool { return g.latest.Configured[offset] == nil })
	claimsShared := g.environment.Now() >= g.nextSharedClaimAt
	if claimsShared {
		g.nextSharedClaimAt = g.environment.Now() + sharedClaimInterval
	}
	retriesClaims := g.environment.Now() >= g.nextClaimRetryAt
	if retriesClaims {
		g.nextClaimRetryAt = g.environment.Now() + batchDelay
	}
	for _, entry := range g.gated {
		offset := entry.Offset
		isDue := entry.IsConfigured && (claimsShared || !g.isShared(offset)) && (retriesClaims || g.claimErrors[offset] == nil)
		if !isDue || g.isOwned(offset) || g.isClaiming[offset] || len(g.isClaiming) >= maxPendingClaimCount {
			continue
		}
		g.isClaiming[offset] = true
		g.host.Claim(offset, func(err error) {
			if errors.Is(err, allocator.ErrGated) {
				g.environment.Counters.Increment("gate.addresses_claimed")
			} else if err != nil {
				g.claimErrors[offset] = err
			}
			delete(g.isClaiming, offset)
			g.notifyClaimWaiters()
		})
	}
}

func (g *Gate) notifyClaimWaiters() {
	if len(g.isClaiming) == 0 {
		for _, done := range g.claimWaiters {
			g.environment.Post(done)
		}
		g.claimWaiters = nil
	}
}

func (g *Gate) isOwned(offset block.Offset) bool {
	return g.local.CountOwned(block.NewSpan(offset, offset+1)) > 0
}
