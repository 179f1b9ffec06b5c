package replica

import (
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// Closures returns the cluster's closures. The result is another pointer after each change.
func (r *Replica) Closures() *epoch.Closures { return r.closures }

// IsClosed reports whether a closure has ended domain.
func (r *Replica) IsClosed(domain hostid.Domain) bool { return r.closures.IsClosed(domain) }

// StoreClosures durably merges closures, which may be nil, into those of the replica.
func (r *Replica) StoreClosures(closures *epoch.Closures, source env.LinkID) error {
	if r.genesis == nil {
		return ErrNoGenesis
	}
	previous := r.closures
	if err := r.applyClosures(closures); err != nil || r.closures == previous {
		return err
	}
	r.log.AppendDurable(entryClosures, codec.Encode(r.closures))
	r.notifyObservers(Change{Source: source, Closures: r.closures})
	return nil
}

func (r *Replica) applyClosures(closures *epoch.Closures) error {
	if err := closures.Validate(); err != nil {
		return err
	}
	if merged := r.closures.Merge(closures); merged != r.closures {
		r.closures = merged
		r.selectOpenEpochs()
	}
	return nil
}

func (r *Replica) restoreClosures(payload []byte) error {
	var closures epoch.Closures
	if err := codec.Decode(payload, &closures); err != nil {
		return err
	}
	return r.applyClosures(&closures)
}

func (r *Replica) selectOpenEpochs() {
	r.openEpochsBySite = nil
	r.openEpochs = slices.DeleteFunc(slices.Clone(r.epochs), func(newest *epoch.Epoch) bool { return r.IsClosed(newest.Domain) })
}

// HasUnreleasedClosure is true from the arrival of a closure until the takeover domain
// and every other open domain have been released. Until then, a closed domain's
// survivors may be unknown, and may hold records that no other host has.
func (r *Replica) HasUnreleasedClosure() bool {
	count := r.closures.Count()
	if count == 0 {
		return false
	}
	return r.Epoch(r.closures.FindTakeoverDomain()) == nil ||
		slices.ContainsFunc(r.openEpochs, func(newest *epoch.Epoch) bool { return newest.Closure.ReleasedCount != count })
}

// ListPeerEpochs returns the epochs whose members may be running: while HasUnreleasedClosure,
// those of the closed domains, followed in any case by Epochs. The result is immutable.
func (r *Replica) ListPeerEpochs() []*epoch.Epoch {
	if !r.HasUnreleasedClosure() {
		return r.openEpochs
	}
	closed := slices.DeleteFunc(slices.Clone(r.epochs), func(newest *epoch.Epoch) bool { return !r.IsClosed(newest.Domain) })
	return append(closed, r.openEpochs...)
}

// HasPeer reports whether any of ListPeerEpochs lists an identity of node.
func (r *Replica) HasPeer(node hostid.Node) bool { return hasNodeRow(r.ListPeerEpochs(), node) }

// CountLocked returns the number of locked addresses. It scans the ring of a cluster that has a closure.
func (r *Replica) CountLocked() (count int) {
	if r.closures == nil {
		return 0
	}
	for record := range r.ring.Ranges(r.ring.Span()) {
		if r.closures.IsLocked(record.Register) {
			count += record.Count()
		}
	}
	return count
}
