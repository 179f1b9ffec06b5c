package gc

import (
	"context"
	"slices"

	"ringlet/internal/api/client"
)

// The API paths of a daemon's LocalStore.
const (
	CandidatesPath = "/v1/gc/candidates"
	ReleasesPath   = "/v1/gc/releases"
	// CollectionPath runs Collector.CollectNow.
	CollectionPath = "/v1/gc/collection"
)

// maxCandidatesPerRequest keeps a request with the longest IDs within the API's body limit.
const maxCandidatesPerRequest = 2000

// RemoteStore is the Store of a daemon, reached through its local API.
type RemoteStore struct {
	Client *client.Client
}

// ListCandidates implements Store.
func (s RemoteStore) ListCandidates(ctx context.Context) (Batch, error) {
	return client.Get[Batch](ctx, s.Client, CandidatesPath)
}

// ReleaseUnchanged implements Store.
func (s RemoteStore) ReleaseUnchanged(ctx context.Context, batch Batch) (Batch, error) {
	released := Batch{Instance: batch.Instance, Candidates: []Candidate{}}
	for candidates := range slices.Chunk(batch.Candidates, maxCandidatesPerRequest) {
		reply, err := client.Post[Batch](ctx, s.Client, ReleasesPath, Batch{Instance: batch.Instance, Candidates: candidates})
		if err != nil {
			return released, err
		}
		released.Candidates = append(released.Candidates, reply.Candidates...)
	}
	return released, nil
}
