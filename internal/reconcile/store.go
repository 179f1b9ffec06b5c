package reconcile

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"sync"

	"ringlet/internal/allocator"
	"ringlet/internal/release"
)

// ErrStaleBatch means that a batch's revisions are those of another allocator.
var ErrStaleBatch = errors.New("the daemon restarted during garbage collection; run it again")

// LocalStore is the Store inside the daemon.
type LocalStore struct {
	host   release.Host
	logger *slog.Logger

	mutex     sync.Mutex
	allocator *allocator.Allocator
	instance  string
}

// NewLocalStore returns a store that logs each release to logger.
func NewLocalStore(host release.Host, logger *slog.Logger) *LocalStore {
	return &LocalStore{host: host, logger: logger}
}

// ListCandidates implements Store.
func (s *LocalStore) ListCandidates() (Batch, error) {
	current, instance := s.getInstance()
	now := s.host.Now()
	allocations, _ := current.ListAllocations()
	addresses := s.host.Block()
	batch := Batch{Instance: instance, Candidates: make([]Candidate, len(allocations))}
	for index, allocation := range allocations {
		batch.Candidates[index] = Candidate{
			ID:       allocation.ID,
			Address:  addresses.ToAddress(allocation.Offset),
			Revision: allocation.Revision,
			Age:      now - allocation.RequestedAt,
		}
	}
	return batch, nil
}

// ReleaseUnchanged implements Store.
func (s *LocalStore) ReleaseUnchanged(batch Batch) (Batch, error) {
	current, instance := s.getInstance()
	if batch.Instance != instance {
		return Batch{}, ErrStaleBatch
	}
	released := Batch{Instance: instance, Candidates: []Candidate{}}
	var sequence uint64
	for _, candidate := range batch.Candidates {
		var isReleased bool
		if sequence, isReleased = current.ReleaseIfUnchanged(candidate.ID, candidate.Revision); isReleased {
			s.logger.Info("released a leaked address", "id", candidate.ID, "address", candidate.Address)
			released.Candidates = append(released.Candidates, candidate)
		}
	}
	return released, s.host.Sync(sequence)
}

// getInstance returns the current allocator and a random name for it. Revisions
// start again in each allocator.
func (s *LocalStore) getInstance() (*allocator.Allocator, string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.host.Allocator(); current != s.allocator {
		s.allocator, s.instance = current, rand.Text()
	}
	return s.allocator, s.instance
}
