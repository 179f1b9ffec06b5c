package audit

import (
	"cmp"
	"fmt"
	"net/netip"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/overlap"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/joiners"
	"ringlet/internal/protocol/query"
	"ringlet/internal/protocol/view"
)

// Limits on what a peer may ask.
const (
	// MaxSuspectCount limits the addresses whose holders one poll asks for.
	MaxSuspectCount       = 1024
	maxDelayedReportCount = 64
)

// maxUnprotectedCount keeps a report of IPv6 addresses below messaging.MaxPayloadBytes.
const maxUnprotectedCount = 1 << 16

// segmentCount is the number of parts of the ring that are compared separately.
const segmentCount = 64

type pollRequest struct {
	ID uint64 `cbor:"1,keyasint"`
	// MaxDelay spreads the reports of a large fleet over time.
	MaxDelay    time.Duration  `cbor:"2,keyasint,omitempty"`
	NeedsSets   bool           `cbor:"3,keyasint,omitempty"`
	NeedsHashes bool           `cbor:"4,keyasint,omitempty"`
	Offsets     []block.Offset `cbor:"5,keyasint,omitempty"`
	// HeldSpan asks for the first MaxSuspectCount allocations inside it.
	HeldSpan block.Span `cbor:"20,keyasint,omitzero"`
	// NeedsUnprotected asks for a scan, and for the addresses that are unprotected under the plan after Change.
	NeedsUnprotected bool         `cbor:"30,keyasint,omitempty"`
	Change           block.Change `cbor:"31,keyasint,omitzero"`
	// NeedsFleetView asks for report.Fleet and report.Refusals.
	NeedsFleetView bool `cbor:"6,keyasint,omitempty"`
	// SnapshotID, if not 0, names a snapshot of the ring. The host takes it, or compares it with Bounds if that is set.
	SnapshotID uint64      `cbor:"32,keyasint,omitempty"`
	Bounds     *ringBounds `cbor:"33,keyasint,omitempty"`
	// HeldPool, if not nil, limits report.Held and the allocations of HeldSpan to those that were requested from that pool.
	HeldPool   *string `cbor:"70,keyasint,omitempty"`
	NeedsPools bool    `cbor:"71,keyasint,omitempty"`
	// Probe is a step of a connectivity check.
	Probe     *ProbeRequest `cbor:"50,keyasint,omitempty"`
	NeedsKeys bool          `cbor:"60,keyasint,omitempty"`
}

func (r *pollRequest) isFirstCheckPass() bool { return r.NeedsSets && r.NeedsHashes }

func (r *pollRequest) needsScan() bool { return r.isFirstCheckPass() || r.NeedsUnprotected }

type report struct {
	PollID       uint64 `cbor:"1,keyasint"`
	HostID       string `cbor:"2,keyasint,omitempty"`
	Name         string `cbor:"3,keyasint,omitempty"`
	Site         string `cbor:"4,keyasint,omitempty"`
	HasImported  bool   `cbor:"5,keyasint,omitempty"`
	HasConflicts bool   `cbor:"6,keyasint,omitempty"`
	// Held and Claimed are Roaring bitmaps. Claimed is the owned and the held addresses.
	Held    []byte `cbor:"7,keyasint,omitempty"`
	Claimed []byte `cbor:"8,keyasint,omitempty"`
	// Hashes has one element per segment of the ring.
	Hashes []uint32 `cbor:"9,keyasint,omitempty"`
	// Holdings covers those of the request's Offsets that the host owns or holds.
	Holdings []holding `cbor:"10,keyasint,omitempty"`
	// MaxVersion is that of messaging.Peer.
	MaxVersion replica.Version `cbor:"20,keyasint,omitempty"`
	// Kernel is set after a scan, if it has findings, suspected leaks or a restriction.
	Kernel *api.KernelReport `cbor:"30,keyasint,omitempty"`
	// Unprotected holds the first maxUnprotectedCount addresses that NeedsUnprotected asks for.
	Unprotected []netip.Addr `cbor:"31,keyasint,omitempty"`
	// Unimported accompanies Unprotected.
	Unimported []netip.Addr `cbor:"37,keyasint,omitempty"`
	// Reserved accompanies Unprotected. It holds the first MaxSuspectCount addresses of KernelState.Reserved.
	Reserved []netip.Addr `cbor:"45,keyasint,omitempty"`
	// Overlaps and LacksIPv6 accompany Unprotected.
	Overlaps  overlap.Findings `cbor:"11,keyasint,omitempty"`
	LacksIPv6 bool             `cbor:"12,keyasint,omitempty"`
	Fleet     fleetView        `cbor:"13,keyasint,omitzero"`
	Refusals  []Refusal        `cbor:"14,keyasint,omitempty"`
	// Joiners accompanies Unprotected.
	Joiners []joiners.Joiner `cbor:"15,keyasint,omitempty"`
	// UnknownSandboxCount accompanies a scan.
	UnknownSandboxCount int `cbor:"36,keyasint,omitempty"`
	// Comparison answers Bounds, if the host has the snapshot.
	Comparison *boundsComparison `cbor:"32,keyasint,omitempty"`
	// Probe answers that of the request, unless the daemon is too old.
	Probe *ProbeReport `cbor:"50,keyasint,omitempty"`
	// RouteProblems accompanies the first pass of a check.
	RouteProblems []string `cbor:"51,keyasint,omitempty"`
	// KeyFingerprints answers NeedsKeys, unless the daemon is too old.
	KeyFingerprints []string `cbor:"60,keyasint,omitempty"`
	// Pools answers NeedsPools.
	Pools map[string]api.PoolCounts `cbor:"71,keyasint,omitempty"`

	// held and claimed are the decoded bitmaps.
	held, claimed block.Set
}

type holding struct {
	Offset block.Offset `cbor:"1,keyasint"`
	// AllocationID is empty for a free address.
	AllocationID string `cbor:"2,keyasint,omitempty"`
	Name         string `cbor:"3,keyasint,omitempty"`
	// IsConfigured means that an interface has the address without an allocation.
	IsConfigured bool `cbor:"4,keyasint,omitempty"`
}

func (r *report) describeHost() api.Host { return api.Host{ID: r.HostID, Name: r.Name, Site: r.Site} }

func (r *report) getKernelReport() *api.KernelReport { return cmp.Or(r.Kernel, &api.KernelReport{}) }

func (a *Auditor) handlePoll(from hostid.Node, request *pollRequest) error {
	if len(request.Offsets) > MaxSuspectCount || request.MaxDelay < 0 || request.MaxDelay > query.MaxSpread {
		return fmt.Errorf("audit: a poll has %d offsets and a delay of %s; the limits are %d and %s",
			len(request.Offsets), request.MaxDelay, MaxSuspectCount, query.MaxSpread)
	}
	if a.delayedReportCount >= maxDelayedReportCount {
		a.environment.Counters.Increment("audit.polls_dropped")
		return nil // The sender retries.
	}
	a.delayedReportCount++
	a.environment.AfterFunc(a.environment.DrawDelay(request.MaxDelay), func() {
		a.delayedReportCount--
		a.sendReport(from, request)
	})
	return nil
}

// sendReport limits the requests that wait for a scan separately, so that a host whose scan hangs still answers a survey.
func (a *Auditor) sendReport(to hostid.Node, request *pollRequest) {
	switch {
	case request.Probe != nil:
		a.answerProbe(to, request)
	case !request.needsScan():
		a.network.Send(to, messaging.KindAuditReport, a.buildReport(request, KernelState{}))
	case !a.awaitsScan[request.ID] && len(a.awaitsScan) < maxDelayedReportCount:
		a.awaitsScan[request.ID] = true
		a.host.ReadKernel(request.Change, func(kernel KernelState) {
			delete(a.awaitsScan, request.ID)
			a.network.Send(to, messaging.KindAuditReport, a.buildReport(request, kernel))
		})
	}
}

func (a *Auditor) buildReport(request *pollRequest, kernel KernelState) *report {
	self := a.host.DescribeSelf()
	answer := &report{
		PollID: request.ID, HostID: self.Host.ID, Name: self.Host.Name, Site: self.Host.Site,
		HasImported: self.HasImported, HasConflicts: self.HasConflicts, MaxVersion: replica.MaxVersion, UnknownSandboxCount: kernel.UnknownSandboxCount,
	}
	if kernel.Err != nil {
		self.Kernel.ScanError = kernel.Err.Error()
	}
	if request.needsScan() && (self.Kernel.HasFindings() || self.Kernel.SuspectedLeakCount > 0 || self.Kernel.Restriction != "") {
		answer.Kernel = &self.Kernel
	}
	if request.isFirstCheckPass() && a.dataPlane.ListProblems != nil {
		answer.RouteProblems = a.dataPlane.ListProblems()
	}
	if request.NeedsKeys {
		answer.KeyFingerprints = self.KeyFingerprints
	}
	if request.NeedsFleetView {
		answer.Fleet, answer.Refusals = a.buildFleetView(self), self.Refusals
	}
	if request.NeedsUnprotected {
		answer.Unprotected = a.listUnprotected(request.Change, kernel.Configured)
		answer.Reserved = kernel.Reserved[:min(len(kernel.Reserved), MaxSuspectCount)]
		answer.Unimported = a.listUnimported(kernel.Configured)
		answer.Overlaps, answer.LacksIPv6, answer.Joiners = kernel.Overlaps, kernel.LacksIPv6, a.host.ListJoiners()
	}
	space := a.local.CopySpace()
	space.Held.AndNot(&space.Gated.Bitmap)
	if request.NeedsSets {
		claimed := space.Owned.Copy()
		claimed.Or(&space.Held.Bitmap)
		if request.HeldPool != nil {
			space.Held = a.local.CollectPoolAllocations(*request.HeldPool)
		} else if !request.HeldSpan.IsEmpty() {
			space.Held = a.local.CollectHeldOrReloadable()
		}
		// The container of an address without an allocation belongs to no pool.
		if request.HeldPool == nil || *request.HeldPool == block.DefaultPool {
			for _, offset := range space.Gated.CopyIntersection(block.NewSet(request.HeldSpan)).ToArray() {
				if _, isUsed := a.local.LookupHolder(offset); isUsed {
					space.Held.Add(offset)
				}
			}
		}
		answer.Held, answer.Claimed = encodeSet(space.Held), encodeSet(claimed)
	}
	if request.NeedsPools {
		answer.Pools = view.CountPools(a.local)
	}
	if request.NeedsHashes {
		answer.Hashes = hashSegments(a.state.Ring())
	}
	if request.Bounds != nil {
		answer.Comparison = a.compareSnapshot(request.SnapshotID, request.Bounds)
	} else if request.SnapshotID != 0 {
		a.takeSnapshot(request.SnapshotID)
	}
	for _, offset := range request.Offsets {
		if allocation, isHeld := a.local.LookupOffsetOrReload(offset); isHeld || space.Owned.Contains(offset) {
			_, isUsed := a.local.LookupHolder(offset)
			answer.Holdings = append(answer.Holdings, holding{offset, allocation.ID, allocation.Name, isUsed && !isHeld})
		}
	}
	for held := space.Held.Iterator(); !request.HeldSpan.IsEmpty() && held.HasNext() && len(answer.Holdings) < MaxSuspectCount; {
		if offset := held.Next(); request.HeldSpan.Contains(offset) {
			allocation, isHeld := a.local.LookupOffsetOrReload(offset)
			answer.Holdings = append(answer.Holdings, holding{offset, allocation.ID, allocation.Name, !isHeld})
		}
	}
	return answer
}

func getSegmentSpan(registers *ring.Ring, index int) block.Span {
	size := registers.Span().End
	return block.NewSpan(size*uint32(index)/segmentCount, size*uint32(index+1)/segmentCount)
}

func hashSegments(registers *ring.Ring) []uint32 {
	hashes := make([]uint32, segmentCount)
	for index := range hashes {
		hashes[index] = uint32(registers.Hash(getSegmentSpan(registers, index)))
	}
	return hashes
}

// decodeFields checks the report against its request, and decodes its bitmaps.
func (r *report) decodeFields(request *pollRequest, blockSize uint32) error {
	if (request.NeedsHashes && len(r.Hashes) != segmentCount) || len(r.Holdings) > len(request.Offsets)+request.HeldSpan.Count() {
		return fmt.Errorf("audit: a report with %d hashes and %d holdings does not match its poll", len(r.Hashes), len(r.Holdings))
	}
	if r.Comparison != nil && len(r.Comparison.Hashes) != segmentCount {
		return fmt.Errorf("audit: a comparison has %d hashes instead of %d", len(r.Comparison.Hashes), segmentCount)
	}
	if !request.NeedsSets {
		return nil
	}
	if err := decodeSet(r.Held, &r.held, blockSize); err != nil {
		return err
	}
	return decodeSet(r.Claimed, &r.claimed, blockSize)
}

func encodeSet(set *block.Set) []byte {
	set.RunOptimize()
	encoded, _ := set.ToBytes() // Writing to memory cannot fail.
	return encoded
}

func decodeSet(encoded []byte, set *block.Set, blockSize uint32) error {
	err := set.UnmarshalBinary(encoded)
	if err == nil {
		err = set.Validate()
	}
	if err != nil {
		return fmt.Errorf("audit: invalid bitmap: %w", err)
	}
	if !set.IsEmpty() && set.Maximum() >= blockSize {
		return fmt.Errorf("audit: offset %d is outside a block of %d addresses", set.Maximum(), blockSize)
	}
	return nil
}
