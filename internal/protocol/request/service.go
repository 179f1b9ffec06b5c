package request

import (
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
)

// Observer learns the outcome of a Service's requests. It must be safe for concurrent use.
type Observer interface {
	RecordAllocation(duration time.Duration, hasWaited bool, err error)
	// RecordRelease reports a release of id, which may have held no address.
	RecordRelease(id string, err error)
}

// QueuedCaller is a Caller that knows how long its request waited before the daemon read it.
type QueuedCaller interface {
	GetQueueTime() time.Duration
}

// Service is a Path with blocking calls. Its Driver must call each callback before
// it returns. The local API and the runtime integrations use nothing else to read
// or change allocations.
type Service struct {
	path     *Path
	observer Observer
}

// NewService returns the blocking form of path.
func NewService(path *Path, observer Observer) *Service {
	return &Service{path: path, observer: observer}
}

// Now returns the time on the clock of allocator.Allocation.RequestedAt.
func (s *Service) Now() time.Duration { return s.path.driver.Now() }

// Plan returns the address plan.
func (s *Service) Plan() *block.Plan { return s.path.node.Allocator.Plan() }

// Allocate is Path.Allocate.
func (s *Service) Allocate(request Allocation) (result Result, err error) {
	arrival := s.Now()
	if queued, isQueued := request.Caller.(QueuedCaller); isQueued {
		arrival -= queued.GetQueueTime()
	}
	s.path.Allocate(request, func(value Result, failure error) { result, err = value, failure })
	result.Delays.Total = s.Now() - arrival
	s.observer.RecordAllocation(result.Delays.Total, result.HasWaited, err)
	return result, err
}

// Release is Path.Release.
func (s *Service) Release(id string, caller Caller) (err error) {
	s.path.Release(id, caller, func(_ bool, failure error) { err = failure })
	s.observer.RecordRelease(id, err)
	return err
}

// ReleaseUnchanged is Path.ReleaseUnchanged.
func (s *Service) ReleaseUnchanged(allocations []allocator.Allocation) (released []allocator.Allocation, err error) {
	s.path.ReleaseUnchanged(allocations, func(value []allocator.Allocation, failure error) { released, err = value, failure })
	for _, allocation := range released {
		s.observer.RecordRelease(allocation.ID, err)
	}
	return released, err
}

// Lookup is Path.Lookup.
func (s *Service) Lookup(selector Selector) (allocations []allocator.Allocation, err error) {
	s.path.Lookup(selector, func(value []allocator.Allocation, failure error) { allocations, err = value, failure })
	return allocations, err
}

// Commit is Path.Commit.
func (s *Service) Commit(change func(*allocator.Allocator) (sequence uint64, err error)) (err error) {
	s.path.Commit(change, func(failure error) { err = failure })
	return err
}
