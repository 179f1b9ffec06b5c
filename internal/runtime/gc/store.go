package gc

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/request"
	"ringlet/internal/runtime/cni"
)

// ErrStaleBatch means that a batch's revisions are those of another allocator.
var ErrStaleBatch = errors.New("the daemon restarted during garbage collection; run it again")

// Host is the part of request.Service that collection uses.
type Host interface {
	Now() time.Duration
	Plan() *block.Plan
	Lookup(request.Selector) ([]allocator.Allocation, error)
	Scan() (gate.Scan, error)
	ReleaseUnchanged([]allocator.Allocation) ([]allocator.Allocation, error)
	Commit(func(*allocator.Allocator) (sequence uint64, err error)) error
}

// LocalStore is the Store inside the daemon. It is safe for concurrent use.
type LocalStore struct {
	host   Host
	boot   allocator.Boot
	logger *slog.Logger
	// instance is random, because revisions start again in each allocator.
	instance string
}

// NewLocalStore returns a store that logs each release to logger. boot is the current one.
func NewLocalStore(host Host, boot allocator.Boot, logger *slog.Logger) *LocalStore {
	return &LocalStore{host: host, boot: boot, logger: logger, instance: rand.Text()}
}

// isCollectable is false for plain API allocations, which stay until they are released.
func isCollectable(allocation allocator.Allocation) bool {
	kind := getKind(allocation)
	return kind != container.KindPlain && kind != container.KindHostInterface
}

// getKind is KindPlain for an ID that has the prefix and the slashes of an attachment, but that no plugin can send.
func getKind(allocation allocator.Allocation) container.Kind {
	if _, isAttachment := cni.ParseAllocationID(allocation.ID); allocation.Kind == container.KindCNI && !isAttachment {
		return container.KindPlain
	}
	return allocation.Kind
}

// ListCandidates implements Store.
func (s *LocalStore) ListCandidates(context.Context) (Batch, error) {
	now := s.host.Now()
	allocations, err := s.host.Lookup(request.SelectAll)
	if err != nil {
		return Batch{}, err
	}
	candidates, err := s.inspectAllocations(allocations, now)
	return Batch{Instance: s.instance, Candidates: candidates}, err
}

func (s *LocalStore) describeAllocation(allocation allocator.Allocation, now time.Duration) Candidate {
	plan := s.host.Plan()
	return Candidate{
		ID: allocation.ID, Kind: getKind(allocation), Address: plan.ToAddress(allocation.Offset), IPv6Address: plan.ToIPv6Address(allocation.Offset),
		Revision: allocation.Revision, Age: now - allocation.RequestedAt, hasOtherEngine: allocation.Name == OtherEngineName,
	}
}

// inspectAllocations compares allocations with a new scan. It records the namespace of
// each that has none, or whose own is gone, if the scan finds its address in a container.
func (s *LocalStore) inspectAllocations(allocations []allocator.Allocation, now time.Duration) ([]Candidate, error) {
	candidates := make([]Candidate, len(allocations))
	if len(allocations) == 0 {
		return candidates, nil
	}
	scan, err := s.host.Scan()
	if err = cmp.Or(err, scan.Err); err != nil {
		return nil, fmt.Errorf("nothing was released, because the namespace scan is incomplete: %w", err)
	}
	var located []allocator.Allocation
	for index, allocation := range allocations {
		candidate, isAlive := s.inspectAllocation(allocation, scan, now)
		holders := scan.Configured[allocation.Offset]
		candidates[index] = candidate
		if !isAlive && len(holders) == 1 && holders[0].IsKnown() && !holders[0].Matches(scan.Host) && isCollectable(allocation) {
			located = append(located, allocation)
		}
	}
	return candidates, s.host.Commit(func(local *allocator.Allocator) (sequence uint64, _ error) {
		for _, allocation := range located {
			sequence = max(sequence, local.SetAttributes(allocation, allocator.Attributes{Namespace: scan.Configured[allocation.Offset][0]}).Sequence)
		}
		return sequence, nil
	})
}

// inspectAllocation also reports whether the allocation's recorded namespace exists. scan must be complete.
func (s *LocalStore) inspectAllocation(allocation allocator.Allocation, scan gate.Scan, now time.Duration) (Candidate, bool) {
	holders, hasRebooted := scan.Configured[allocation.Offset], allocation.Boot != s.boot
	isAlive := !hasRebooted && !allocation.Namespace.Matches(scan.Host) && slices.ContainsFunc(scan.Namespaces, allocation.Namespace.Matches)
	candidate := s.describeAllocation(allocation, now)
	candidate.IsInUse = isAlive || len(holders) > 0 || (!allocation.Namespace.IsKnown() && scan.Private[allocation.Offset] != nil)
	// Without a namespace, only a CNI allocation is known to be a container's. Another may
	// be Docker's auxiliary address or an imported router, which no interface here ever has.
	isContainer := allocation.Namespace.IsKnown() || (hasRebooted && allocation.Kind == container.KindCNI)
	// The host's own namespace, as for a virtual machine, shows nothing until a reboot.
	isOnHost := !hasRebooted && allocation.Namespace.Matches(scan.Host)
	candidate.isGone = isContainer && !isOnHost && !candidate.IsInUse && scan.Restriction == ""
	candidate.IsDetached = candidate.Kind == container.KindDocker && isAlive && len(holders) == 0 && scan.Private[allocation.Offset] == nil &&
		!slices.ContainsFunc(scan.Sandboxes, allocation.Namespace.Matches)
	return candidate, isAlive
}

// ReleaseUnchanged implements Store.
func (s *LocalStore) ReleaseUnchanged(_ context.Context, batch Batch) (Batch, error) {
	if batch.Instance != s.instance {
		return Batch{}, ErrStaleBatch
	}
	allocations := make([]allocator.Allocation, len(batch.Candidates))
	for index, candidate := range batch.Candidates {
		allocations[index] = allocator.Allocation{ID: candidate.ID, Revision: candidate.Revision}
	}
	allocations, err := s.host.ReleaseUnchanged(allocations)
	released := Batch{Instance: s.instance, Candidates: []Candidate{}}
	for _, candidate := range batch.Candidates {
		if len(allocations) > 0 && allocations[0].ID == candidate.ID {
			s.LogRelease(candidate.ID, candidate.Address)
			released.Candidates, allocations = append(released.Candidates, candidate), allocations[1:]
		}
	}
	return released, err
}

// LogRelease logs the release of a leak.
func (s *LocalStore) LogRelease(id string, address netip.Addr) {
	s.logger.Info("released a leaked address", "id", id, "address", address)
}
