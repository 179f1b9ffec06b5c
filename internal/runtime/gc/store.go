package gc

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"

	"ringlet/internal/runtime/release"
)

// ErrStaleBatch means that a batch's revisions are those of another allocator.
var ErrStaleBatch = errors.New("the daemon restarted during garbage collection; run it again")

// LocalStore is the Store inside the daemon.
type LocalStore struct {
	host   release.Host
	logger *slog.Logger
	// instance is random, because revisions start again in each allocator.
	instance string
}

// NewLocalStore returns a store that logs each release to logger.
func NewLocalStore(host release.Host, logger *slog.Logger) *LocalStore {
	return &LocalStore{host: host, logger: logger, instance: rand.Text()}
}

// ListCandidates implements Store.
func (s *LocalStore) ListCandidates(context.Context) (Batch, error) {
	now := s.host.Now()
	allocations, _ := s.host.Allocator().ListAllocations()
	addresses := s.host.Block()
	batch := Batch{Instance: s.instance, Candidates: make([]Candidate, len(allocations))}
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
func (s *LocalStore) ReleaseUnchanged(_ context.Context, batch Batch) (Batch, error) {
	if batch.Instance != s.instance {
		return Batch{}, ErrStaleBatch
	}
	released := Batch{Instance: s.instance, Candidates: []Candidate{}}
	var sequence uint64
	for _, candidate := range batch.Candidates {
		var isReleased bool
		if sequence, isReleased = s.host.Allocator().ReleaseIfUnchanged(candidate.ID, candidate.Revision); isReleased {
			s.logger.Info("released a leaked address", "id", candidate.ID, "address", candidate.Address)
			released.Candidates = append(released.Candidates, candidate)
		}
	}
	return released, s.host.Sync(sequence)
}
